package cli

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headfile"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
)

func TestEveryHeadOfJoinedFilesIsRead(t *testing.T) {
	ct, signer := newCTLog("ct.example"), headtest.NewSigner("log.example")
	logs := must.Get(head.NewLogs([]head.LogConfig{{Origin: ct.Origin(), Key: ct.Key()}, signer.Config()}))
	note := func(size int64) string { return string(signer.Sign(head.Tree{N: size, Hash: head.Hash{1}})) }
	sth := func(size int64) string { return asJSON(ct.STH(ct.Fork("victim", 10).Sign(size))) }
	likeLookup := func(size string) string {
		return string(signer.SignText("log.example\n" + size + "\n" + head.Hash{1}.String() + "\n7\nm v h1:x\n"))
	}
	const record = "7\nsecret.example/m v1.0.0 h1:AAAA=\n\n"
	files := map[int64]string{
		11: sth(11), 12: sth(12) + "\r\n", 13: string(must.Get(logs.OpenAny([]byte(sth(13)))).Bytes()),
		14: note(14), 15: record + note(15), 16: likeLookup("16"), 17: record + likeLookup("17"),
		18: "{\n\"signedTreeHead\": " + asJSON(note(18)) + "\n}\n", 19: "[" + asJSON(note(19)) + "]\n",
	}
	for a := range files {
		for b := range files {
			joined := []byte(files[a] + files[b] + files[a])
			heads, err := headfile.Open(logs, joined)
			for _, size := range []int64{a, b} {
				if err != nil || !slices.ContainsFunc(heads, func(h head.Head) bool { return h.Size() == size }) {
					t.Errorf("files %d, %d and %d give %v, %v", a, b, a, heads, err)
				}
			}
			if pieces, _ := headfile.Find(nil, joined); strings.Contains(string(slices.Concat(pieces...)), "secret") {
				t.Errorf("a look-up is sent: %q", pieces)
			}
		}
	}
}

func TestJudgeCallsNoFileConsistentThatItReadInPart(t *testing.T) {
	signer := headtest.NewSigner("log.example")
	logs := scratchLogsFile(t, signer.Config())
	honest, forked := string(signer.Sign(head.Tree{N: 5})), string(signer.Sign(head.Tree{N: 5, Hash: head.Hash{1}}))
	other := scratchFile(t, []byte(honest))
	for _, more := range []string{forked, forked[:len(forked)-9], asJSON([]string{forked}), `{"tree_head_signature": 1}`} {
		if out := expectRun(t, honest+more, 1, "", "judge", "--logs", logs, "-", other); strings.Contains(out, "consistent:") {
			t.Errorf("with %q: %s", more, out)
		}
		expectRun(t, forked+"\n"+more, 0, "fork:", "judge", "--logs", logs, "-", other)
	}
	expectRun(t, honest+honest, 0, "consistent:", "judge", "--logs", logs, "-", other)
}

func TestAnUnreadableAnswerIsAskedForAgain(t *testing.T) {
	signer := headtest.NewSigner("log.example")
	var asked atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		answer := []byte("<html>busy</html>")
		if asked.Swap(true) {
			answer = signer.Sign(head.Tree{N: 5})
		}
		must.Get(w.Write(answer))
	}))
	defer server.Close()
	log := signer.Config()
	log.URL = server.URL + "/"
	logs := must.Get(head.NewLogs([]head.LogConfig{log}))
	if heads, err := fetchHeadsOf(t.Context(), logs, logs.All()[0]); len(heads) != 1 || err != nil {
		t.Errorf("got %v, %v", heads, err)
	}
}

func TestOfSeveralKeysVerifyBlamesOnlyTheSigner(t *testing.T) {
	a, b := headtest.NewSigner("a.example"), headtest.NewSigner("b.example")
	logs := must.Get(head.NewLogs([]head.LogConfig{{Origin: "a.example", Key: b.Config().Key}}))
	byB := func(root byte) head.Head {
		return must.Get(logs.Open(b.SignText("a.example\n5\n" + head.Hash{root}.String() + "\n")))
	}
	_, e := evidence.Judge(byB(1), byB(2), evidence.Link{})
	out := expectRun(t, asJSON(e), 0, b.Config().Key, "verify", "--key", a.Config().Key, "--key", b.Config().Key, "-")
	if strings.Contains(out, `"a.example" signed`) {
		t.Errorf("an honest log is blamed: %s", out)
	}

	config := simlog.Config{Origin: "rekor.example - 1", API: simlog.Rekor, Size: 42, Seed: 1}
	honest := simlog.New(config)
	config.Seed++
	other := simlog.New(config)
	logs = must.Get(head.NewLogs([]head.LogConfig{{Origin: config.Origin, Keys: []string{honest.Key(), other.Key()}}}))
	_, e = evidence.Judge(must.Get(logs.Open(honest.Head().Note)), must.Get(logs.Open(other.Fork("victim", 10).Sign(42).Note)), evidence.Link{})
	expectRun(t, asJSON(e), 1, "different keys", "verify", "--key", honest.Key(), "--key", other.Key(), "-")
}

func TestTextBesideAHeadIsNotSent(t *testing.T) {
	note := string(headtest.NewSigner("log.example").Sign(head.Tree{N: 5}))
	for _, file := range []string{note + "secret\n", "secret\n" + note, asJSON([]string{note}) + "secret"} {
		pieces := must.Get(headfile.Find(nil, []byte(file)))
		if all := string(slices.Concat(pieces...)); len(pieces) != 2 || strings.Contains(all, "secret") || !strings.Contains(all, note) {
			t.Errorf("%q gives %q", file, pieces)
		}
	}
}

func TestJSONAfterACheckpointWithoutItsLastNewlineIsRead(t *testing.T) {
	ct, signer := newCTLog("ct.example"), headtest.NewSigner("log.example")
	logs := must.Get(head.NewLogs([]head.LogConfig{{Origin: ct.Origin(), Key: ct.Key()}, signer.Config()}))
	first := strings.TrimSuffix(string(signer.Sign(head.Tree{N: 5})), "\n")
	bundle := `{"certificate":"secret","checkpoint":` + asJSON(string(signer.Sign(head.Tree{N: 11}))) + "}"
	for _, second := range []string{asJSON(ct.STH(ct.Fork("victim", 10).Sign(11))), bundle, "[" + bundle + "]\n"} {
		if heads, err := headfile.Open(logs, []byte(first+second)); err != nil || len(heads) != 2 {
			t.Errorf("with %s: %v, %v", second, heads, err)
		}
		if pieces, _ := headfile.Find(nil, []byte(first+second)); strings.Contains(string(slices.Concat(pieces...)), "secret") {
			t.Errorf("a bundle is sent: %q", pieces)
		}
	}
}

func TestJoinedFilesAreReadHoweverEachWasSaved(t *testing.T) {
	ct, signer := newCTLog("ct.example"), headtest.NewSigner("log.example")
	logs := must.Get(head.NewLogs([]head.LogConfig{{Origin: ct.Origin(), Key: ct.Key()}, signer.Config()}))
	savings := func(size int64) (files []string) {
		note, sth := string(signer.Sign(head.Tree{N: size})), asJSON(ct.STH(ct.Fork("victim", 10).Sign(size)))
		for _, text := range []string{note, "7\nm v1 h1:AAAA=\n\n" + note, sth + "\n", "[" + sth + "]\n", `{"sths":[` + sth + "]}\n", "[" + asJSON(note) + "]\n"} {
			bare, windows := strings.TrimSuffix(text, "\n"), strings.ReplaceAll(text, "\n", "\r\n")
			files = append(files, text, bare, bare+" ", windows, "\ufeff"+bare, "\ufeff"+windows)
		}
		return files
	}
	seconds := savings(12)
	for _, first := range savings(11) {
		for _, second := range seconds {
			if heads, err := headfile.Open(logs, []byte(first+second)); err != nil || len(heads) != 2 {
				t.Errorf("%q and %q give %v, %v", first, second, heads, err)
			}
		}
	}
}

func TestJudgeReadsAListOfLogsInJSON(t *testing.T) {
	ct := newCTLog("ct.example")
	root := scratchFile(t, []byte(`{"mediaType":"application/vnd.dev.sigstore.trustedroot+json;version=0.1",
		"ctlogs":[{"baseUrl":"https://ct.example","publicKey":{"rawBytes":`+asJSON(ct.Key())+`}}]}`))
	sth := asJSON(ct.STH(ct.Fork("victim", 10).Sign(11)))
	expectRun(t, sth, 0, "consistent:", "judge", "--logs", root, "-", scratchFile(t, []byte(sth)))
}

func TestWhatLooksLikeAHeadIsNotPassedOverInSilence(t *testing.T) {
	ct, signer := newCTLog("ct.example"), headtest.NewSigner("log.example")
	logs := must.Get(head.NewLogs([]head.LogConfig{{Origin: ct.Origin(), Key: ct.Key()}, signer.Config()}))
	note, sth := string(signer.Sign(head.Tree{N: 5})), asJSON(ct.STH(ct.Fork("victim", 10).Sign(11)))
	fork := string(signer.Sign(head.Tree{N: 6}))
	for _, file := range []string{
		note + "\xff\xfe" + strings.Join(strings.Split(sth, ""), "\x00"),
		note + "==> b.json <== " + sth,
		note + "— witness.example AAAAAAAA" + strings.ReplaceAll(fork, "\n", "\r\n"),
		note + "size=6\nroot_hash=00\nsignature=00\n",
		asJSON(ct.STH(ct.Head())) + `{"sth":` + sth + "}",
		asJSON(ct.STH(ct.Head())) + asJSON(sth),
	} {
		if heads, err := rawHeadsIn(logs, "file", []byte(file)); err == nil && len(heads) < 2 || len(heads) == 0 {
			t.Errorf("%q gives %d heads, %v", file, len(heads), err)
		}
	}
}

func TestBothHeadsOfASigsumAnswerAreKept(t *testing.T) {
	log := simlog.New(simlog.Config{Origin: "log.example", API: simlog.Sigsum, Size: 42})
	logs := must.Get(head.NewLogs([]head.LogConfig{{Origin: log.Origin(), Key: log.Key(), API: head.APISigsum, URL: "https://log.example"}}))
	answer := func() string {
		recorder := httptest.NewRecorder()
		log.ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/get-tree-head", nil))
		return recorder.Body.String()
	}
	first := answer()
	log.Grow(1)
	if heads, err := headsInAnswer(logs, logs.All()[0], []byte(first+answer())); err != nil || len(heads) != 2 {
		t.Errorf("%v, %v", heads, err)
	}
}
