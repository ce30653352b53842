package headfile_test

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headfile"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
)

func filesAt(size int64) (*head.Logs, map[string]string) {
	signer := headtest.NewSigner("log.example")
	config := signer.Config()
	config.API = head.APISigsum
	logs := must.Get(head.NewLogs([]head.LogConfig{config}))
	return logs, headtest.Files(must.Get(logs.Open(signer.Sign(head.Tree{N: size}))))
}

func expectNothingPrivate(t *testing.T, file string) {
	t.Helper()
	if pieces, _ := headfile.Find(nil, []byte(file)); bytes.Contains(slices.Concat(pieces...), []byte(headtest.Private)) {
		t.Errorf("of %q, this would be sent: %q", file, pieces)
	}
}

func TestAnyTwoFilesMayBeJoined(t *testing.T) {
	logs, firsts := filesAt(5)
	_, seconds := filesAt(6)
	for a, first := range firsts {
		for b, second := range seconds {
			if heads, err := headfile.Open(logs, []byte(first+second)); err != nil || len(heads) != 2 {
				t.Errorf("%s and %s give %v, %v", a, b, heads, err)
			}
			expectNothingPrivate(t, first+second)
		}
	}
}

func TestAHeadBehindOneWithoutItsBlankLineIsRead(t *testing.T) {
	logs, firsts := filesAt(5)
	_, seconds := filesAt(6)
	text, signature, _ := strings.Cut(firsts["checkpoint"], "\n\n")
	for _, damaged := range []string{text + "\n", text + "\n" + signature} {
		if heads, err := headfile.Open(logs, []byte(damaged+seconds["checkpoint"])); err == nil || len(heads) != 1 || heads[0].Size() != 6 {
			t.Errorf("behind %q: %v, %v", damaged, heads, err)
		}
	}
}

func TestADamagedProofStaysPrivate(t *testing.T) {
	_, files := filesAt(5)
	for _, format := range []string{"tlog-proof", "Sigsum proof", "go look-up"} {
		lines := slices.Collect(strings.Lines(files[format] + files["checkpoint"]))
		for from := range lines {
			for to := from; to < len(lines); to++ {
				expectNothingPrivate(t, strings.Join(slices.Concat(lines[:from], lines[to:]), ""))
			}
		}
	}
}

func TestAFileWithoutAHeadIsRefusedByItsCause(t *testing.T) {
	logs, files := filesAt(5)
	for file, cause := range map[string]string{
		"c2sp.org/tlog-proof@v1\nindex 3\n":                             "lacks its checkpoint",
		"version=2\nlog=00\nleaf=00 00\n":                               "lacks its checkpoint or tree head",
		strings.Replace(files["tlog-proof"], "\n5\n", "\n6\n", 1):       "does not verify",
		strings.Replace(files["Sigsum proof"], "size=5", "size=6", 1):   "no known Sigsum log",
		strings.Replace(files["Sigsum proof"], "_hash=00", "_hash=", 1): "root_hash",
		`log.example\n5\n` + head.Hash{}.String() + `\n`:                "signature line",
		`{"24296fb2": {"integratedTime": 1}}`:                           "Rekor entry has no inclusion proof",
		`{"verified_sth": null}`:                                        "no checkpoint and no tree_head_signature",
	} {
		if heads, err := headfile.Open(logs, []byte(file)); len(heads) > 0 || err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gives %v, %v; want %q", file, heads, err, cause)
		}
	}
}

func FuzzOpen(f *testing.F) {
	logs, files := filesAt(5)
	for _, file := range files {
		f.Add([]byte(file))
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		heads, err := headfile.Open(logs, file)
		if len(heads) == 0 && err == nil || len(heads) > 1 || len(heads) == 1 && string(heads[0].Bytes()) != files["checkpoint"] {
			t.Errorf("got %v, %v", heads, err)
		}
	})
}

func TestARootHashWithoutASignatureIsNoHead(t *testing.T) {
	logs, files := filesAt(5)
	verity := `{"verity": "root_hash=` + strings.Repeat("ab", 32) + `,salt=00"}`
	if heads, err := headfile.Open(logs, []byte("["+verity+","+strconv.Quote(files["checkpoint"])+"]")); err != nil || len(heads) != 1 {
		t.Errorf("got %v, %v", heads, err)
	}
}

func TestAJoinedHeadUnderAnUnknownKeyIsAnError(t *testing.T) {
	logs, files := filesAt(5)
	unknown := headtest.NewSigner("next").SignText("log.example\n6\n" + head.Hash{1}.String() + "\n")
	if _, err := headfile.Find(logs, []byte(files["checkpoint"]+"["+strconv.Quote(string(unknown))+"]")); err == nil {
		t.Error("it is dropped in silence")
	}
}

func TestAHeadBehindATornLineIsRead(t *testing.T) {
	logs, files := filesAt(6)
	for _, torn := range []string{`{"mediaType": "application/vnd`, `{"a": 1}` + "\n" + `{"b": [1`, "==> file <=="} {
		for kind, file := range files {
			if heads, err := headfile.Open(logs, []byte(torn+"\n"+file)); err == nil || len(heads) != 1 {
				t.Errorf("a %s behind %q: %v, %v", kind, torn, heads, err)
			}
		}
	}
}

func TestACheckpointMayFollowAnUnpaddedSignatureOnItsLine(t *testing.T) {
	logs, firsts := filesAt(5)
	_, seconds := filesAt(6)
	heads, err := headfile.Open(logs, []byte(firsts["checkpoint"]+"— witness AAAAAAAAAAAA"+seconds["checkpoint"]))
	if len(heads) != 2 || err != nil {
		t.Errorf("got %v, %v", heads, err)
	}
}

// In quadratic time this would take hours.
func TestAFileOfOddBlankLinesIsReadToItsEnd(t *testing.T) {
	logs, files := filesAt(6)
	if heads, err := headfile.Open(logs, []byte("x\n"+strings.Repeat("\f\n", 1<<20)+files["Sigstore bundle"])); err == nil || len(heads) != 1 {
		t.Errorf("got %v, %v", heads, err)
	}
}
