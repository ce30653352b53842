package clients

import (
	"encoding/base64"
	"fmt"
	"maps"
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

func TestBothClientsFindTheSameHeadsInFiles(t *testing.T) {
	var configs []head.LogConfig
	var files, notes []string
	for _, api := range []simlog.API{simlog.RFC6962, simlog.Sigsum} {
		log := simlog.New(simlog.Config{Origin: string(api) + ".example", API: api, Size: 42})
		configs = append(configs, head.LogConfig{Origin: log.Origin(), Key: log.Key(), API: string(api)})
		h := must.Get(must.Get(head.NewLogs(configs)).Open(log.Head().Note))
		for _, file := range slices.Sorted(maps.Values(headtest.Files(h))) {
			files, notes = append(files, file), append(notes, string(h.Bytes()))
		}
	}
	var cases []string
	var wanted [][]string
	for i, file := range files {
		other := len(files) - 1 - i
		cases = append(cases, file, "\ufeff"+strings.ReplaceAll(file, "\n", "\r\n"), file+files[other], file[:40])
		wanted = append(wanted, notes[i:i+1], notes[i:i+1], []string{notes[i], notes[other]}, nil)
	}
	type result struct {
		Heads []string
		Error string
	}
	check := func(t *testing.T, i int, got result) {
		if !slices.Equal(slices.Sorted(slices.Values(got.Heads)), slices.Sorted(slices.Values(wanted[i]))) || (got.Error == "") != (wanted[i] != nil) {
			t.Errorf("%q gives %q", cases[i], got)
		}
	}
	logs := must.Get(head.NewLogs(configs))
	for i, file := range cases {
		var got result
		heads, err := headfile.Open(logs, []byte(file))
		if err != nil {
			got.Error = err.Error()
		}
		for _, h := range heads {
			got.Heads = append(got.Heads, string(h.Bytes()))
		}
		check(t, i, got)
	}
	inEachEngine(t, func(t *testing.T, js engine) {
		for i, got := range call[[]result](t, js, "files", map[string]any{"logs": configs, "cases": cases}) {
			check(t, i, got)
		}
	})
}

func TestJavaScriptStoresOnlyTheHeadsOfAFile(t *testing.T) {
	signer := headtest.NewSigner("log.example")
	_, options := twoEditions(t, signer)
	foreign := headtest.Files(headtest.NewSigner("unknown.example").Head(history.Tree(5)))["tlog-proof"]
	text := foreign + headtest.Files(signer.Head(history.Tree(5)))["tlog-proof"]
	inEachEngine(t, func(t *testing.T, js engine) {
		got := call[[]string](t, js, "addedFile", map[string]any{"options": options, "text": text})
		if failure, stored := got[0], got[1]; !strings.Contains(failure, "no known log") || !strings.Contains(stored, `log.example\n5\n`) || strings.Contains(stored, headtest.Private) {
			t.Errorf("got %q", got)
		}
	})
}

func TestJavaScriptReadsACheckpointBehindAnUnpaddedSignature(t *testing.T) {
	file := string(signer.Sign(history.Tree(5))) + "— witness AAAAAAAAAAAA" + string(signer.Sign(history.Tree(6)))
	inEachEngine(t, func(t *testing.T, js engine) {
		got := call[[]struct {
			Heads []string
			Error string
		}](t, js, "files", map[string]any{"logs": []head.LogConfig{signer.Config()}, "cases": []string{file}})[0]
		if len(got.Heads) != 2 || got.Error != "" {
			t.Errorf("got %q", got)
		}
	})
}

func TestAHeadBehindAnyPrefixIsNotLostInSilence(t *testing.T) {
	sigsum := simlog.New(simlog.Config{Origin: "sigsum.example", API: simlog.Sigsum, Size: 42})
	configs := []head.LogConfig{signer.Config(), {Origin: sigsum.Origin(), Key: sigsum.Key(), API: head.APISigsum}}
	logs, good := must.Get(head.NewLogs(configs)), string(signer.Sign(history.Tree(5)))
	var cases, roots []string
	hide := func(h head.Head, text string, layouts ...string) {
		for _, layout := range layouts {
			file := good
			for line := range strings.Lines(text) {
				file += fmt.Sprintf(layout, strings.TrimSuffix(line, "\n")) + "\n"
			}
			cases, roots = append(cases, file), append(roots, h.Root().String())
		}
	}
	prefixes := []string{"// %s", "2027-01-09T22:21:59Z updater[41]: %s", "head.txt:%s"}
	later, sameRoot := signer.Head(history.Tree(6)), signer.Head(head.Tree{N: 6, Hash: history.Tree(5).Hash})
	hide(later, string(later.Bytes()), append(prefixes, "//%s", "+%s", `{"log": "%s", "stream": "stdout"}`, "<p>%s</p>")...)
	hide(later, headtest.Files(later)["tlog-proof"], prefixes...)
	hide(sameRoot, string(sameRoot.Bytes()), prefixes...)
	for _, columns := range []string{"64", "70", "75"} {
		hide(later, regexp.MustCompile(".{1,"+columns+"}").ReplaceAllString(base64.StdEncoding.EncodeToString(later.Bytes()), "$0\n"), append(prefixes, "%s", "> %s")...)
	}
	detached := must.Get(logs.Open(sigsum.Head().Note))
	hide(detached, headtest.Files(detached)["Sigsum proof"], prefixes...)

	check := func(t *testing.T, i, heads int, failure string) {
		if heads != 1 || !strings.Contains(failure, roots[i]) {
			t.Errorf("%q gives %d heads, and the error %q", cases[i][len(good):], heads, failure)
		}
	}
	for i, file := range cases {
		heads, err := headfile.Open(logs, []byte(file))
		check(t, i, len(heads), fmt.Sprint(err))
	}
	inEachEngine(t, func(t *testing.T, js engine) {
		for i, got := range call[[]struct {
			Heads []string
			Error string
		}](t, js, "files", map[string]any{"logs": configs, "cases": cases}) {
			check(t, i, len(got.Heads), got.Error)
		}
	})
}
