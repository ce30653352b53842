package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headfile"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
)

func asJSON(value any) string { return string(must.Get(json.Marshal(value))) }

func TestNothingInAnAnswerHidesAForkedHead(t *testing.T) {
	ct, signer := newCTLog("ct.example"), headtest.NewSigner("log.example")
	public, forked := ct.STH(ct.Head()), ct.STH(ct.Fork("victim", 10).Sign(41))
	shouted := strings.NewReplacer("tree_size", "TREE_SIZE", "timestamp", "TIMESTAMP", "sha256_root", "SHA256_ROOT", "tree_head", "TREE_HEAD").Replace(asJSON(forked))
	twoReadings := strings.TrimSuffix(asJSON(public), "}") + "," + shouted[1:]
	note, decoy := string(signer.Sign(head.Tree{N: 41})), string(signer.Sign(head.Tree{N: 42}))
	ctLog, rekor := head.LogConfig{Origin: ct.Origin(), Key: ct.Key(), API: head.APIRFC6962}, signer.Config()
	rekor.API = head.APIRekor
	for _, c := range []struct {
		log    head.LogConfig
		answer string
	}{
		{ctLog, twoReadings},
		{ctLog, asJSON(forked) + "\n— x\n"},
		{rekor, `{"signedTreeHead":` + asJSON(note) + `,"inactiveShards":[{"signedTreeHead":` + asJSON(decoy) + `}]}`},
		{rekor, `{"n":1e999,"signedTreeHead":` + asJSON(note) + `}`},
		{rekor, `{"signedTreeHead":` + asJSON(note) + `}x`},
		{signer.Config(), note + strings.Split(decoy, "\n\n")[1]},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { must.Get(w.Write([]byte(c.answer))) }))
		c.log.URL = server.URL + "/"
		var sizes []int64
		fetchHeads(t.Context(), must.Get(head.NewLogs([]head.LogConfig{c.log})), func(h head.Head, _ error) { sizes = append(sizes, h.Size()) })
		if server.Close(); !slices.Contains(sizes, 41) {
			t.Errorf("%q gives the sizes %v", c.answer, sizes)
		}
	}
	expectRun(t, twoReadings, 1, "several heads", "judge", "--logs", scratchLogsFile(t, ctLog), "-", scratchFile(t, []byte(asJSON(public))))
}

func TestNoLookUpOfAnInputIsSent(t *testing.T) {
	note := string(headtest.NewSigner("log.example").Sign(head.Tree{N: 5}))
	lookup := "7\nsecret.example/m v1.0.0 h1:AAAA=\nsecret.example/m v1.0.0/go.mod h1:AAAA=\n\n" + note
	pieces := must.Get(headfile.Find(nil, []byte(lookup+lookup+lookup)))
	if len(pieces) != 3 || slices.ContainsFunc(pieces, func(piece []byte) bool { return string(piece) != note }) {
		t.Errorf("got %q", pieces)
	}
}

func TestTheKeyOfAnotherLogBlamesNobody(t *testing.T) {
	a, b := headtest.NewSigner("a.example"), headtest.NewSigner("b.example")
	keys := []string{a.Config().Key, b.Config().Key}
	logs := must.Get(head.NewLogs([]head.LogConfig{{Origin: "a.example", Keys: keys}}))
	false5 := b.SignText("a.example\n5\n" + head.Hash{1}.String() + "\n")
	_, e := evidence.Judge(a.Head(head.Tree{N: 5}), must.Get(logs.Open(false5)), evidence.Link{})
	expectRun(t, asJSON(e), 1, "different keys", "verify", "--key", keys[0], "--key", keys[1], "-")

	honest, forking := newCTLog("a.example"), newCTLog("b.example")
	relabelled := must.Get(head.NewLogs([]head.LogConfig{{Origin: "a.example", Key: forking.Key()}}))
	open := func(sth any) head.Head { return must.Get(relabelled.OpenAny([]byte(asJSON(sth)))) }
	_, e = evidence.Judge(open(forking.STH(forking.Head())), open(forking.STH(forking.Fork("victim", 10).Sign(42))), evidence.Link{})
	out := expectRun(t, asJSON(e), 0, forking.Key(), "verify", "--key", honest.Key(), "--key", forking.Key(), "-")
	if strings.Contains(out, `"a.example" signed`) {
		t.Errorf("an honest log is blamed: %s", out)
	}
}
