package clients

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestJavaScriptAccusesNoHeadForWantOfAWait(t *testing.T) {
	side, public := signer.Head(history.Tree(10)), signer.Head(history.Tree(15))
	_, e := evidence.Judge(signer.Head(history.Fork(3, 20, "fork").Tree(10)), side, evidence.Link{})
	common := string(public.Bytes()) + string(head.NewCosigner("auditor", scriptedAuditor).Cosign(public, time.Unix(1e9, 0)))
	answers := map[string]any{
		api.PollinatePath: api.Answer{Heads: []api.Result{{Status: api.Durable}}, Forked: []string{e.Origin()}, Ticket: "ticket"},
		"/v1/forks":       api.Forks{Forks: []json.RawMessage{must.Get(e.MarshalJSON())}},
		api.CollectPath:   api.Collection{Heads: []api.Collected{{State: api.Consistent, Common: common, Proof: history.Proof(10, 15)}}},
	}
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		if answer, ok := answers[r.URL.Path]; ok {
			w.Write(must.Get(json.Marshal(answer)))
		} else {
			http.NotFound(w, r)
		}
	}))
	t.Cleanup(relay.Close)
	options := scriptedEdition(t, nodedir.NewKey(), 1, signer.Config(), nil)
	options["relays"], options["wait"] = []string{relay.URL}, 0
	steps := []visit{{Options: options, Note: string(side.Bytes())}, {Options: options}}
	inEachEngine(t, func(t *testing.T, js engine) {
		if got := strings.Join(call[[]string](t, js, "visits", steps), ","); got != ",forked" {
			t.Errorf("got %q", got)
		}
	})
}
