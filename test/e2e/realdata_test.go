package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
)

// post hands in a body that has one head, as a new client, until it is durable.
func (w *world) post(relay *localnet.Node, path string, body []byte) {
	w.t.Helper()
	client := w.As(w.newClient(), relay)
	w.await(relay.Name+" takes the head at "+path, func() bool {
		request := must.Get(http.NewRequestWithContext(w.t.Context(), http.MethodPost, relay.URL+path, bytes.NewReader(body)))
		request.Header = client.Header
		response, err := client.HTTP.Do(request)
		must.Do(err)
		defer response.Body.Close()
		var answer struct{ Heads []api.Result }
		must.Do(json.NewDecoder(response.Body).Decode(&answer))
		if len(answer.Heads) != 1 || answer.Heads[0].Status == api.Refused {
			w.t.Fatalf("%s answers %s %+v to\n%s", path, response.Status, answer, body)
		}
		return response.StatusCode == http.StatusOK && answer.Heads[0].Status == api.Durable
	})
}

// copiesHeld counts how often an auditor lists h.
func (w *world) copiesHeld(auditor *localnet.Node, h head.Head) int {
	var page api.Heads
	_ = auditor.Get(w.t.Context(), fmt.Sprintf("/v1/heads?origin=%s&size=%d", url.QueryEscape(h.Origin()), h.Size()), &page)
	return len(slices.DeleteFunc(page.Heads, func(held api.HeldHead) bool {
		return must.Get(w.Directory.Logs().Open([]byte(held.Checkpoint))).ID() != h.ID()
	}))
}

func TestRealHeadsReachTheAuditors(t *testing.T) {
	t.Parallel()
	logs := headtest.RealLogs(t) // They have no url, so no real log is contacted.
	w := worldOf(t, 3, 2, nil, logs.Configs()...)
	heads := map[string]head.Head{}
	for _, listed := range headtest.RealList[headtest.RealHead](t, "index.json") {
		raw, h := headtest.RealFile(t, listed.File), headtest.OpenReal(t, logs, listed.File)
		heads[listed.File] = h
		if sth, isCT := h.STH(); isCT {
			w.post(w.Relays[0], "/.well-known/ct/v1/sth-pollination", fmt.Appendf(nil, `{"sths": [%s]}`, must.Get(json.Marshal(sth))))
			sth.LogID = nil
			asServed := must.Get(json.Marshal(sth))
			if head.IsSTH(raw) {
				asServed, raw = raw, h.Bytes()
			}
			w.post(w.Relays[1], "/.well-known/ct-gossip/v1/sth-pollination", fmt.Appendf(nil, `{"v1": [%s]}`, asServed))
		}
		w.post(w.Relays[2], api.PollinatePath, raw)
	}
	for _, relay := range w.Relays {
		for range 50 {
			w.post(relay, api.PollinatePath, heads["lvfs/lvfs-2650.checkpoint"].Bytes())
		}
	}

	for _, auditor := range w.Auditors {
		for file, h := range heads {
			w.await(auditor.Name+" lists "+file+" once", func() bool { return w.copiesHeld(auditor, h) == 1 })
		}
		// Without a log to ask, only forks at one size can be proven.
		forked := map[string]bool{}
		for _, pair := range headtest.RealList[headtest.RealPair](t, "pairs.json") {
			if old := heads[pair.Old]; pair.Verdict == "fork" && old.Size() == heads[pair.New].Size() {
				forked[old.Origin()] = true
				w.await(auditor.Name+" proves the fork of "+old.Origin(), func() bool {
					_, err := auditor.EvidenceAgainst(t.Context(), logs, old)
					return err == nil
				})
			}
		}
		var status api.Status
		must.Do(auditor.Get(t.Context(), "/v1/status", &status))
		for _, log := range status.Logs {
			if len(forked) == 0 || log.Forks > 0 != forked[log.Origin] || log.OverBudget {
				t.Errorf("%s reports %+v; the forked logs are %v", auditor.Name, log, forked)
			}
		}
	}
}
