package head_test

import (
	"crypto/ed25519"
	"encoding/json"
	"go/build"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
)

// forked is the text of a head that conflicts with good.
var forked = origin + "\n42\n" + head.Hash{1}.String() + "\n"

func withSpareBits(text string) string {
	b := []byte(text)
	b[strings.Index(text, "=\n")-1]++
	return string(b)
}

// wantEvidence takes h all the way to a file that verifies.
func wantEvidence(t *testing.T, logs *head.Logs, h head.Head) {
	t.Helper()
	verdict, e := evidence.Judge(h, must.Get(logs.Open([]byte(good))), evidence.Link{})
	if verdict != evidence.Fork {
		t.Fatalf("%.200q: %s", h.Bytes(), verdict)
	}
	if _, err := evidence.Parse(logs, must.Get(json.Marshal(e))); err != nil {
		t.Fatalf("%.200q: %v", h.Bytes(), err)
	}
}

func TestWhatOtherParsersTakeBecomesEvidence(t *testing.T) {
	for name, text := range map[string]string{
		"spare bits in the root":   withSpareBits(forked),
		"leading zeros":            strings.Replace(forked, "\n42\n", "\n"+strings.Repeat("0", 30)+"42\n", 1),
		"blank line in extensions": forked + "a\n\nb\n",
		"blank lines at the end":   forked + "\n \n\n",
		"dash after other text":    forked + "\na\n— b AAAAAAAA\n",
		"8,200 bytes":              forked + strings.Repeat("x", 8200) + "\n",
		"the most, for JSON":       forked + strings.Repeat("<", head.MaxSize-len(good)-1) + "\n",
	} {
		raw := string(signer.SignText(text))
		if got := split(good + raw + "\n" + good); !slices.Equal(got, []string{good, raw, good}) {
			t.Errorf("%s: split into %.200q", name, got)
		}
		h, err := logs.Open([]byte(raw))
		if err != nil || string(h.Bytes()) != raw {
			t.Fatalf("%s: got %.200q, %v", name, h.Bytes(), err)
		}
		wantEvidence(t, logs, h)
		if _, e := evidence.Judge(h, signer.Head(head.Tree{N: 42}, strings.Repeat("<", head.MaxSize-len(good)-1)), evidence.Link{}); len(must.Get(json.Marshal(e))) > evidence.MaxSize {
			t.Errorf("%s: the evidence is too large", name)
		}
	}
}

// wantCarried holds Open to package note, and checks that the head survives a hand-in.
func wantCarried(t *testing.T, extensions string) {
	t.Helper()
	raw := signer.SignText(forked + extensions + "\n")
	n, err := note.Open(raw, note.VerifierList(must.Get(note.NewVerifier(signer.Config().Key))))
	if err != nil || len(raw) > head.MaxSize {
		return
	}
	h, err := logs.Open(raw)
	if err != nil || string(h.Text()) != n.Text {
		t.Fatalf("%q: got %q, %v", raw, h.Text(), err)
	}
	pieces := split(good + strings.ReplaceAll(string(head.InSeries(h.Bytes())), "\n", "\r\n") + good)
	if len(pieces) != 3 {
		t.Fatalf("%q: split into %q", raw, pieces)
	}
	if again, err := logs.Open([]byte(pieces[1])); err != nil || again.ID() != h.ID() || string(again.Bytes()) != string(raw) {
		t.Fatalf("%q came back as %q, %v", raw, again.Bytes(), err)
	}
}

func TestNoExtensionsKeepAHeadOut(t *testing.T) {
	parts := []string{"\n", "\n", " \n", "\ufeff\n", "a\n", "— a AAAAAAAA\n", lastLine(good), good, forked}
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		var extensions strings.Builder
		for range random.IntN(8) {
			extensions.WriteString(parts[random.IntN(len(parts))])
		}
		wantCarried(t, strings.TrimSuffix(extensions.String(), "\n"))
	}
}

func FuzzExtensions(f *testing.F) {
	f.Add("\n— a AAAAAAAA\n" + good)
	f.Fuzz(wantCarried)
}

func TestAHolderDropsLinesThatOthersSkip(t *testing.T) {
	raw := string(signer.SignText(forked))
	bad := lastLine(editSignature(raw, flipLastBit))
	for name, spoiled := range map[string]string{
		"a bad line after the good": raw + bad,
		"a megabyte of lines":       raw + "— other " + strings.Repeat("A", 1<<20) + "\n",
	} {
		if _, err := logs.Open([]byte(spoiled)); err == nil {
			t.Errorf("%s: a node took it", name)
		}
		if h, err := logs.OpenHeld([]byte(spoiled)); err != nil || string(h.Bytes()) != raw {
			t.Errorf("%s: got %q, %v", name, h.Bytes(), err)
		}
	}
	if _, err := logs.OpenHeld([]byte(forked + "\n" + bad)); reasonOf(err) != head.BadSignature {
		t.Errorf("with no good line: %v", err)
	}
}

func TestTheGoCommandsLargestHeadIsEvidence(t *testing.T) {
	text := forked + strings.Repeat("<", 1e6-len(forked)-1) + "\n"
	if _, err := tlog.ParseTree([]byte(strings.Replace(text, origin, "go.sum database tree", 1))); err == nil {
		t.Fatal("the go command takes more than a million bytes")
	}
	raw := signer.SignText(text)
	if _, err := logs.OpenHeld(raw); reasonOf(err) != head.Malformed {
		t.Errorf("a head that no relay takes: %v", err)
	}
	wantEvidence(t, logs, must.Get(logs.WithOutsized().Open(raw)))
}

// An RFC 6962 signature does not cover the text, so its spelling must not travel.
func TestOddSpellingsOfACTHeadLeaveNoMark(t *testing.T) {
	logs, sth := ctLog(ctKey, 3)
	raw := string(must.Get(logs.OpenSTH(sth)).Bytes())
	want := must.Get(logs.Open([]byte(raw)))
	for _, odd := range []string{withSpareBits(raw), strings.Replace(raw, "\n42\n", "\n042\n", 1)} {
		if h, err := logs.Open([]byte(odd)); err != nil || h.ID() != want.ID() || string(h.Bytes()) != string(want.Bytes()) {
			t.Errorf("got %q, %v", h.Bytes(), err)
		}
	}
}

// The IDs of stored heads are keys on every node's disk.
func TestHeadIDsDoNotChange(t *testing.T) {
	if got := signer.Head(history.Tree(42), "extension").ID().String(); got != "f1a05f93e749c02f48990381d30811359e251ea68cab8be99a289fa1b8deec60" {
		t.Error(got)
	}
}

func TestEvidenceDoesNotRestOnAnotherVerifier(t *testing.T) {
	gullible := logs.WithVerifier(func(ed25519.PublicKey) func(_, _ []byte) bool {
		return func(_, _ []byte) bool { return true }
	})
	honest := must.Get(gullible.Open([]byte(good)))
	forged := must.Get(gullible.Open([]byte(forked + "\n" + lastLine(good))))
	if verdict, _ := evidence.Judge(honest, forged, evidence.Link{}); verdict != evidence.Unproven {
		t.Errorf("a forged head gave the verdict %s", verdict)
	}
	wantEvidence(t, gullible, must.Get(gullible.Open(signer.SignText(forked))))
}

func TestPublicPackagesUseNoOtherCryptography(t *testing.T) {
	allowed := []string{"keelstone.example/", "golang.org/x/mod/", "github.com/pelletier/go-toml/", "github.com/gofrs/flock"}
	allowed = append(allowed, "github.com/cloudflare/circl/sign/mldsa/mldsa44") // Go 1.26 exports no ML-DSA.
	for _, dir := range []string{".", "headfile", "../evidence", "../client"} {
		for _, path := range must.Get(build.ImportDir(dir, 0)).Imports {
			host, _, _ := strings.Cut(path, "/")
			if strings.Contains(host, ".") && !slices.ContainsFunc(allowed, func(p string) bool { return strings.HasPrefix(path, p) }) {
				t.Errorf("%s imports %s", dir, path)
			}
		}
	}
}

func TestAMissingMemberOfACTHeadIsNamed(t *testing.T) {
	logs, sth := ctLog(ctKey, 3)
	for _, member := range []string{"tree_size", "timestamp", "sha256_root_hash", "tree_head_signature"} {
		data := strings.Replace(string(must.Get(json.Marshal(sth))), member, "other", 1)
		if _, err := logs.OpenAny([]byte(data)); reasonOf(err) != head.Malformed || !strings.Contains(err.Error(), member+" is missing") {
			t.Errorf("without %s: %v", member, err)
		}
	}
}

func TestSigstoreKeysAreTakenAsTheyAre(t *testing.T) {
	const v1 = "MFkwEwYHKoZIzj0CAQYIKoZIzj0DAQcDQgAE2G2Y+2tabdTV5BcGiBIx0a9fAFwrkBbmLSGtks4L3qX6yYY0zufBnhC8Ur/iy55GhWP/9A/bY2LhC30M9+RYtw=="
	logs := must.Get(head.NewLogs([]head.LogConfig{
		{Origin: "rekor.sigstore.dev - 1193050959916656506", Key: v1},
		{Origin: "rekor.sigstore.dev - 2605736670972794746", Key: "-----BEGIN PUBLIC KEY-----\n" + v1 + "\n-----END PUBLIC KEY-----\n"},
		{Origin: "log2025-1.rekor.sigstore.dev", Key: "MCowBQYDK2VwAyEAt8rlp1knGwjfbcXAYPYAkn0XiLz1x8O4t0YkEhie244="},
	}))
	headtest.OpenReal(t, logs, "rekor-v1/rekor-1193-649584076.checkpoint")
	headtest.OpenReal(t, logs, "rekor-v1/rekor-2605-7745120.checkpoint")
	headtest.OpenReal(t, logs, "rekor-v2/log2025-1-rekor-sigstore-dev-412115.checkpoint")
}
