package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
)

type answer struct {
	status           int
	retryAfter, body string
}

// get gives the status 0 if the node does not answer.
func (w *world) get(target string) answer {
	response, err := http.DefaultClient.Do(must.Get(http.NewRequestWithContext(w.t.Context(), http.MethodGet, target, nil)))
	if err != nil {
		return answer{}
	}
	defer response.Body.Close()
	return answer{response.StatusCode, response.Header.Get("Retry-After"), string(must.Get(io.ReadAll(response.Body)))}
}

func (a answer) namesACause() bool {
	var refusal struct{ Error string }
	return json.Unmarshal([]byte(a.body), &refusal) == nil && refusal.Error != ""
}

// fork has a client hand in a conflicting head of the log's present size.
func (w *world) fork(name string, relay *localnet.Node) simlog.Head {
	victim := w.log.Fork(name, w.log.Size()-1).Sign(w.log.Size())
	w.acknowledged(w.newClient(), relay, victim)
	return victim
}

func kill(nodes ...*localnet.Node) {
	for _, node := range nodes {
		node.Kill()
	}
}

func TestAuditorsOnEmptyDisksGiveNoAllClear(t *testing.T) {
	w := newWorld(t, 4, 2)
	w.traffic(w.Relays...)
	victim := w.fork("victim", w.Relays[0])
	w.awaitProof(victim)
	kill(w.Nodes()...)
	for _, auditor := range w.Auditors {
		wipe(auditor)
		must.Do(auditor.Start())
	}
	origin := "?origin=" + url.QueryEscape(w.log.Origin())
	lists := []string{
		"/readyz", "/v1/forks", "/v1/feed", "/v1/heads" + origin + "&size=1", "/v1/unresolved" + origin, "/v1/rate" + origin,
		fmt.Sprintf("/%x/checkpoint", sha256.Sum256([]byte(w.log.Origin()))),
	}
	for _, auditor := range w.Auditors {
		w.await(auditor.Name+" listens", func() bool { return w.get(auditor.URL+"/v1/status").status == http.StatusOK })
	}
	// They reach each other and the log, but no disk that has the fork.
	for start := time.Now(); time.Since(start) < quiet && !t.Failed(); time.Sleep(timing.Tick) {
		for _, auditor := range w.Auditors {
			for _, route := range lists {
				if got := w.get(auditor.URL + route); got.status != http.StatusServiceUnavailable || got.retryAfter == "" {
					t.Errorf("%s, %s: %+v", auditor.Name, route, got)
				}
			}
			for _, route := range []string{"/v1/status", "/v1/directory", "/v1/logs"} {
				if got := w.get(auditor.URL + route); got.status != http.StatusOK || strings.Contains(got.body, `"ready":true`) {
					t.Errorf("%s, %s: %+v", auditor.Name, route, got)
				}
			}
		}
	}

	w.restart(w.Relays...)
	for _, auditor := range w.Auditors {
		w.await(auditor.Name+" lists forks", func() bool { return w.get(auditor.URL+"/v1/forks").status == http.StatusOK })
		if _, err := auditor.EvidenceAgainst(t.Context(), w.Directory.Logs(), w.open(victim)); err != nil {
			t.Errorf("%s: %v", auditor.Name, err)
		}
	}
}

func TestARelayWithNoPeerAcknowledgesNothing(t *testing.T) {
	w := newWorld(t, 3, 1)
	relay := w.Relays[0]
	kill(w.Nodes()...)
	must.Do(relay.Start())
	w.await("the relay listens", func() bool { return w.get(relay.URL+"/v1/status").status == http.StatusOK })
	for start := time.Now(); time.Since(start) < quiet; time.Sleep(timing.Tick) {
		ready, handIn := w.get(relay.URL+"/readyz").status, w.handInAs(w.newClient(), relay, w.log.Sign(w.log.Size()-1))
		if ready != http.StatusServiceUnavailable || handIn != client.Retry {
			t.Fatalf("alone, the relay answers %d for /readyz and %q for a new head", ready, handIn)
		}
	}
	// Being ready never depends on a log.
	w.log.Set(simlog.Dark)
	w.restart(w.Nodes()[1:]...)
	w.acknowledged(w.newClient(), relay, w.log.Sign(w.log.Size()-1))
}

func TestAnAuditorNamesWhatIsWrongWithAQuestion(t *testing.T) {
	w := newWorld(t, 3, 1)
	origin := "?origin=" + url.QueryEscape(w.log.Origin())
	for question, want := range map[string]int{
		"/v1/heads" + origin:                                http.StatusBadRequest,
		"/v1/heads" + origin + "&size=-1":                   http.StatusBadRequest,
		"/v1/heads" + origin + "&size=ten":                  http.StatusBadRequest,
		"/v1/heads" + origin + "&size=99999999999999999999": http.StatusBadRequest,
		"/v1/heads" + origin + "&size=1&after=%21":          http.StatusBadRequest,
		"/v1/unresolved" + origin + "&after=%21":            http.StatusBadRequest,
		"/v1/forks?after=%21":                               http.StatusBadRequest,
		"/v1/feed?after=%21":                                http.StatusBadRequest,
		"/v1/heads?origin=nobody&size=1":                    http.StatusNotFound,
		"/v1/unresolved?origin=nobody":                      http.StatusNotFound,
		"/v1/rate?origin=nobody":                            http.StatusNotFound,
		"/v1/forks?origin=nobody":                           http.StatusNotFound,
	} {
		if got := w.get(w.Auditors[0].URL + question); got.status != want || !got.namesACause() {
			t.Errorf("%s: got %+v, want %d with a cause", question, got, want)
		}
	}
	for question, want := range map[string]string{
		"/v1/heads" + origin + "&size=1": `"heads":[]`,
		"/v1/unresolved" + origin:        `"heads":[]`,
		"/v1/rate" + origin:              `"heads":[]`,
		"/v1/forks":                      `"forks":[]`,
	} {
		if got := w.get(w.Auditors[0].URL + question); got.status != http.StatusOK || !strings.Contains(got.body, want) {
			t.Errorf("%s: got %+v, want %s", question, got, want)
		}
	}
}

// monitor follows one node's feed, as docs/auditor-api.md tells a reader to.
type monitor struct {
	after string
	seen  map[string]bool
}

func (m *monitor) await(w *world, node *localnet.Node, heads []simlog.Head) {
	w.t.Helper()
	for _, h := range heads {
		w.await("the monitor sees every head", func() bool {
			var page api.Heads
			if node.Get(w.t.Context(), "/v1/feed?after="+url.QueryEscape(m.after), &page) == nil {
				m.after = page.Next
			}
			for _, held := range page.Heads {
				m.seen[held.Checkpoint] = true
			}
			return m.seen[string(h.Note)]
		})
	}
}

func TestAMonitorMissesNoHeadOfARestoredOrWipedAuditor(t *testing.T) {
	w := newWorld(t, 4, 2)
	w.traffic(w.Relays...)
	auditor, m := w.Auditors[0], monitor{seen: map[string]bool{}}
	publish := func() (heads []simlog.Head) {
		for range 5 {
			heads = append(heads, w.log.Grow(1))
			w.acknowledged(w.newClient(), w.Relays[0], heads[len(heads)-1])
		}
		for _, h := range heads {
			w.await("the head is public", func() bool { return w.lists(w.Auditors[1], h) })
		}
		return heads
	}
	wiped := func(*localnet.Node) func() { return func() { wipe(auditor) } }
	for _, prepare := range []func(*localnet.Node) func(){w.backUp, w.snapshot, wiped} {
		lose := prepare(auditor)
		m.await(w, auditor, publish())
		auditor.Kill()
		lose()
		// These can take positions that the monitor has already passed.
		missed := publish()
		w.restart(auditor)
		m.await(w, auditor, missed)
	}
}
