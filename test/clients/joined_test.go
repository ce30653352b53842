package clients

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headfile"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
)

type saving func(string) string

func replacing(pairs ...string) saving { return strings.NewReplacer(pairs...).Replace }

// plainSavings are how people save a file. It must then work like a clean one.
var plainSavings = map[string]saving{
	"clean":           replacing(),
	"no last newline": func(file string) string { return strings.TrimSuffix(file, "\n") },
	"padded":          replacing("\n", "  \n"),
	"Windows":         func(file string) string { return "\ufeff" + strings.ReplaceAll(file, "\n", "\r\n") },
	"by jq": func(file string) string {
		var indented bytes.Buffer
		if json.Indent(&indented, []byte(file), "", "  ") != nil {
			return file
		}
		return indented.String()
	},
}

// oddSavings may make a file unreadable, which must then be said.
var oddSavings = map[string]saving{
	"indented": replacing("\n", "\n  "),
	"CR":       replacing("\n", "\r"),
	"escaped":  replacing("=", `\u003d`, "/", `\/`),
	"labelled": func(file string) string { return "leaf=" + file },
	"UTF-16":   func(file string) string { return strings.Join(strings.Split(file, ""), "\x00") },
	"in JSON":  func(file string) string { return string(must.Get(json.Marshal([]string{file}))) },
	"quoted":   func(file string) string { return "> " + strings.ReplaceAll(file, "\n", "\n> ") },
	"in wrapped base64": func(file string) string {
		lines := regexp.MustCompile(".{1,76}").ReplaceAllString(base64.StdEncoding.EncodeToString([]byte(file)), `$0\n`)
		return `{"checkpoint": "` + lines + `"}`
	},
	"in base64": func(file string) string { return "log=" + base64.StdEncoding.EncodeToString([]byte(file)) + "\n" },
}

type joinedFile struct {
	text, recipe string
	heads        []string
	isPlain      bool
}

func pick[V any](random *rand.Rand, from map[string]V) (string, V) {
	name := slices.Sorted(maps.Keys(from))[random.IntN(len(from))]
	return name, from[name]
}

func joinedFiles(count int) (configs []head.LogConfig, files []joinedFile) {
	var heads []head.Head
	for _, api := range []simlog.API{simlog.RFC6962, simlog.Sigsum} {
		log := simlog.New(simlog.Config{Origin: string(api) + ".example", API: api, Size: 42})
		configs = append(configs, head.LogConfig{Origin: log.Origin(), Key: log.Key(), API: string(api)})
		for size := int64(20); len(heads) < 3*len(configs); size++ {
			// Without base64's padding, nothing shows where a signature ends and an origin starts.
			if h := must.Get(must.Get(head.NewLogs(configs)).Open(log.Fork("fork", 10).Sign(size).Note)); bytes.HasSuffix(h.Bytes(), []byte("=\n")) {
				heads = append(heads, h)
			}
		}
	}
	random := rand.New(rand.NewPCG(263, 0))
	for i := range count {
		file := joinedFile{isPlain: i%2 == 0}
		for _, at := range random.Perm(len(heads))[:2+random.IntN(2)] {
			format, text := pick(random, headtest.Files(heads[at]))
			how, save := pick(random, plainSavings)
			if !file.isPlain && random.IntN(2) == 0 {
				how, save = pick(random, oddSavings)
			}
			file.text, file.recipe, file.heads = file.text+save(text), file.recipe+format+" ("+how+") ", append(file.heads, string(heads[at].Bytes()))
		}
		files = append(files, file)
	}
	return configs, files
}

func TestNoHeadOfJoinedFilesIsLostInSilence(t *testing.T) {
	configs, files := joinedFiles(600)
	type result struct {
		Heads []string
		Error string
	}
	check := func(t *testing.T, file joinedFile, got result) {
		isWhole := slices.Equal(slices.Sorted(slices.Values(got.Heads)), slices.Sorted(slices.Values(file.heads)))
		if got.Error == "" && !isWhole || got.Error != "" && file.isPlain {
			t.Errorf("%s: %d heads, and the error %q", file.recipe, len(got.Heads), got.Error)
		}
	}
	var texts []string
	logs := must.Get(head.NewLogs(configs))
	for _, file := range files {
		var got result
		heads, err := headfile.Open(logs, []byte(file.text))
		if err != nil {
			got.Error = err.Error()
		}
		for _, h := range heads {
			got.Heads = append(got.Heads, string(h.Bytes()))
		}
		check(t, file, got)
		texts = append(texts, file.text)

		got = result{}
		pieces, err := headfile.Find(logs, []byte(file.text))
		if err != nil {
			got.Error = "Find: " + err.Error()
		}
		for _, piece := range pieces {
			if h, err := logs.OpenAny(piece); err != nil {
				got.Error = "Find: " + err.Error()
			} else {
				got.Heads = append(got.Heads, string(h.Bytes()))
			}
		}
		check(t, file, got)
	}
	inEachEngine(t, func(t *testing.T, js engine) {
		for i, got := range call[[]result](t, js, "files", map[string]any{"logs": configs, "cases": texts}) {
			check(t, files[i], got)
		}
	})
}

func TestProseWithADashBesideADigestIsNoHead(t *testing.T) {
	configs, h := []head.LogConfig{signer.Config()}, signer.Head(history.Tree(5))
	prose := `{"digest": "h1:` + history.Tree(9).Hash.String() + `", "description": "libfoo — a small library"}`
	var cases []string
	for _, padding := range []string{"", " ", "  "} {
		payload := base64.StdEncoding.EncodeToString([]byte(padding + prose))
		cases = append(cases, strings.Replace(headtest.Files(h)["Sigstore bundle"], "{", `{"dsseEnvelope": {"payload": "`+payload+`"}, `, 1))
	}
	wantOneHeadInEach(t, configs, cases)
}

// Sunlight puts two signature lines of 5 to 104 random bytes before its own.
func TestShortSignatureLinesOfStrangersAreNoHead(t *testing.T) {
	text, own, _ := strings.Cut(string(signer.Sign(history.Tree(5))), "\n\n")
	grease := func(length int) string { // Without padding, it ends in a digit.
		return "— grease.invalid " + base64.StdEncoding.EncodeToString(bytes.Repeat([]byte{0x35}, length)) + "\n"
	}
	var cases []string
	for _, first := range []int{6, 32, 70} {
		for second := 5; second <= 104; second++ {
			cases = append(cases, text+"\n\n"+grease(first)+grease(second)+own)
		}
	}
	wantOneHeadInEach(t, []head.LogConfig{signer.Config()}, cases)
}

func wantOneHeadInEach(t *testing.T, configs []head.LogConfig, cases []string) {
	t.Helper()
	for _, file := range cases {
		if heads, err := headfile.Open(must.Get(head.NewLogs(configs)), []byte(file)); len(heads) != 1 || err != nil {
			t.Errorf("%d heads, and the error %v", len(heads), err)
		}
	}
	inEachEngine(t, func(t *testing.T, js engine) {
		for _, got := range call[[]struct {
			Heads []string
			Error string
		}](t, js, "files", map[string]any{"logs": configs, "cases": cases}) {
			if len(got.Heads) != 1 || got.Error != "" {
				t.Errorf("%d heads, and the error %q", len(got.Heads), got.Error)
			}
		}
	})
}
