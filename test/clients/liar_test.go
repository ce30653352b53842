package clients

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// The relay works with the log, so it has valid heads and proofs of the hidden branch.
func TestLyingRelayCannotTakeTheEvidenceFromJavaScript(t *testing.T) {
	keeper, auditorKey, other := nodedir.NewKey(), nodedir.NewKey(), headtest.NewSigner("other.example")
	var signed, answer atomic.Value
	var handIns atomic.Int64
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		if strings.HasSuffix(r.URL.Path, api.PollinatePath) {
			handIns.Add(1)
		}
		if strings.HasSuffix(r.URL.Path, "/v1/directory") {
			w.Write(signed.Load().([]byte))
		} else {
			w.Write(answer.Load().([]byte))
		}
	}))
	defer relay.Close()
	spec := directory.Spec{
		Logs:  []head.LogConfig{signer.Config(), other.Config()},
		Nodes: []directory.Node{{Name: "auditor", Role: directory.Auditor, Key: nodedir.Public(auditorKey), Addr: "auditor:1"}},
	}
	for _, name := range []string{"a", "b", "c"} {
		spec.Nodes = append(spec.Nodes, directory.Node{Name: name, Role: directory.Relay, Key: nodedir.Public(nodedir.NewKey()), Addr: name + ":1", URL: relay.URL + "/" + name})
	}
	signed.Store(must.Get(directory.Sign(spec, keeper)).Bytes())

	fork := history.Fork(3, 20, "fork")
	cosigned := func(h head.Head) string {
		return string(h.Bytes()) + string(head.NewCosigner("auditor", auditorKey).Cosign(h, time.Now()))
	}
	saying := func(common string, proof head.Proof) []byte {
		said := api.Result{Status: api.Durable, Common: common, Proof: proof, Evidence: json.RawMessage(`{"heads": []}`)}
		return must.Get(json.Marshal(api.Answer{Heads: []api.Result{said}, Forked: []string{signer.Config().Origin}}))
	}
	inEachEngine(t, func(t *testing.T, js engine) {
		add := []string{string(signer.Sign(fork.Tree(10)))}
		for i, step := range []struct {
			answer []byte
			cause  string
		}{
			{[]byte("<html>"), "not-taken"},
			{[]byte(`{"heads": [null], "forked": 1}`), "not-taken"},
			{[]byte(`{"heads": [{"status": "durable", "proof": [7]}], "pollen": [{}], "ticket": {}}`), "unknown-key"},
			{[]byte(`{"heads": [{"status": "durable"}], "more": [` + strings.Repeat("{},", 1<<20) + `{}]}`), "not-taken"},
			{saying("", nil), "no-proof"},
			{saying(string(signer.Sign(fork.Tree(20))), fork.Proof(10, 20)), "no-quorum"},
			{saying(cosigned(other.Head(fork.Tree(20))), fork.Proof(10, 20)), "bad-proof"},
			{saying(cosigned(signer.Head(history.Tree(20))), history.Proof(10, 20)), "bad-proof"},
			{saying(cosigned(signer.Head(history.Tree(3))), fork.Proof(3, 10)), "bad-proof"},
			{saying(cosigned(signer.Head(fork.Tree(20))), fork.Proof(10, 20)), ""}, // Only the auditor's word lets it go.
		} {
			answer.Store(step.answer)
			options := map[string]any{"keeper": directory.FormatKey(nodedir.Public(keeper)), "directory": relay.URL}
			round := map[string]any{"options": options, "storage": "victim", "add": add, "undone": step.cause == "not-taken"}
			got := call[struct{ Causes, Evidence []string }](t, js, "round", round)
			if add = nil; !slices.Equal(got.Causes, []string{step.cause}) || len(got.Evidence) > 0 {
				t.Errorf("answer %d: got %+v, want %q", i, got, step.cause)
			}
		}

		// Two heads of one size need nobody's help to be evidence.
		public, hidden := string(signer.Sign(history.Tree(10))), string(signer.Sign(fork.Tree(10)))
		for storage, c := range map[string]struct {
			add    []string
			common string
		}{"both": {[]string{public, hidden}, ""}, "pollen": {[]string{hidden}, public}} {
			answer.Store(saying(c.common, nil))
			options := map[string]any{"keeper": directory.FormatKey(nodedir.Public(keeper)), "directory": relay.URL}
			got := call[struct{ Causes, Evidence []string }](t, js, "round", map[string]any{"options": options, "storage": storage, "add": c.add})
			if len(got.Evidence) == 0 || got.Causes[0] != "conflicts" {
				t.Errorf("%s: got %+v", storage, got)
			}
		}

		// A storage that fails, at whichever step, hides no conflict.
		answer.Store(saying(public, nil))
		for _, fails := range []string{"getItem", "setItem"} {
			for _, after := range []int{0, 2, 5, 7, 9} {
				options := map[string]any{"keeper": directory.FormatKey(nodedir.Public(keeper)), "directory": relay.URL}
				if got := call[string](t, js, "brokenRound", map[string]any{"options": options, "add": []string{hidden}, "fails": fails, "after": after}); got != "conflict" {
					t.Errorf("%s fails after %d calls: the round throws %s", fails, after, got)
				}
			}
		}

		cleared := map[string]any{"keeper": directory.FormatKey(nodedir.Public(keeper)), "directory": relay.URL}
		if !call[bool](t, js, "clearedRound", map[string]any{"options": cleared, "note": hidden}) {
			t.Error("a storage that is cleared during a round hides the conflict, or loses the head")
		}

		// With a full storage the head goes to every relay, though the first acknowledges it.
		answer.Store(saying("", nil))
		options := map[string]any{"keeper": directory.FormatKey(nodedir.Public(keeper)), "directory": relay.URL}
		call[any](t, js, "round", map[string]any{"options": options, "storage": "full", "add": []string{string(signer.Sign(fork.Tree(10)))}})
		handIns.Store(0)
		got := call[struct{ Causes []string }](t, js, "round", map[string]any{"options": options, "storage": "full", "full": true})
		if !slices.Equal(got.Causes, []string{"full"}) || handIns.Load() != 3 {
			t.Errorf("with a full storage: %+v after %d hand-ins", got, handIns.Load())
		}
	})
}
