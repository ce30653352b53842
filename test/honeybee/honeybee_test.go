// Package honeybee tests a real network with the JSON that CT gossip clients speak.
package honeybee

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

var timing = directory.Timing{Tick: 100 * time.Millisecond, Poll: 200 * time.Millisecond, Grace: 500 * time.Millisecond}

// sthJSON writes a head as Python's json.dumps does, with more members at the end.
func sthJSON(sth simlog.STH, more string) string {
	encode := base64.StdEncoding.EncodeToString
	return fmt.Sprintf(`{"tree_size": %d, "timestamp": %d, "sha256_root_hash": %q, "tree_head_signature": %q%s}`,
		sth.Size, sth.Timestamp, encode(sth.Root), encode(sth.Signature), more)
}

// Each dialect is a client's address, its array's name, and how it writes a head.
var dialects = map[string]struct {
	path, member string
	write        func(simlog.STH) string
}{
	"ct-honeybee": {"/.well-known/ct/v1/sth-pollination", "sths", func(sth simlog.STH) string {
		return sthJSON(sth, fmt.Sprintf(`, "sth_version": 0, "log_id": %q`, base64.StdEncoding.EncodeToString(sth.LogID)))
	}},
	"gossip-05": {"/.well-known/ct-gossip/v1/sth-pollination", "v1", func(sth simlog.STH) string { return sthJSON(sth, "") }},
}

// pollinate returns the heads that come back under member.
func pollinate(t *testing.T, url, member string, client int, sths ...string) []map[string]any {
	t.Helper()
	body := fmt.Sprintf(`{%q: [%s]}`, member, strings.Join(sths, ", "))
	request, err := http.NewRequest(http.MethodPost, url, strings.NewReader(body))
	must.Do(err)
	request.Header.Set("X-Forwarded-For", fmt.Sprintf("192.0.2.%d", client))
	status, text := harness.Do(http.DefaultClient, request)
	var answer map[string][]map[string]any
	if err := json.Unmarshal(text, &answer); err != nil || status != http.StatusOK || answer[member] == nil {
		t.Fatalf("got %d %s", status, text)
	}
	return answer[member]
}

func TestCTClientsExposeAForkAndGetPollen(t *testing.T) {
	for name, dialect := range dialects {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log := simlog.New(simlog.Config{Origin: "ct.example/2027", Size: 5000, API: simlog.RFC6962})
			unlisted := simlog.New(simlog.Config{Origin: "ct.example/unlisted", Size: 9, API: simlog.RFC6962})
			server := httptest.NewServer(log)
			t.Cleanup(server.Close)
			network := harness.Start(t, localnet.Config{
				Relays: 3, Auditors: 1, Timing: timing,
				Logs: []head.LogConfig{{Origin: log.Origin(), Key: log.Key(), URL: server.URL + "/", API: log.API()}},
			})
			handIn := func(client int, h simlog.Head) []map[string]any {
				return pollinate(t, network.Relays[0].URL+dialect.path, dialect.member, client,
					dialect.write(unlisted.STH(unlisted.Head())), dialect.write(log.STH(h)))
			}

			handIn(0, log.Fork("victim", 4000).Sign(5000))
			for client := 1; client < 50; client++ {
				handIn(client, log.Head())
			}
			harness.Await(t, "the auditor proves the fork", func() bool {
				var page api.Forks
				must.Do(network.Auditors[0].Get(t.Context(), "/v1/forks?origin="+log.Origin(), &page))
				return len(page.Forks) > 0
			})

			var pollen []map[string]any
			harness.Await(t, "pollen comes back", func() bool {
				pollen = handIn(1, log.Head())
				return len(pollen) > 0
			})
			// ct-honeybee ignores a head that lacks any of these.
			needed := []string{"sth_version", "tree_size", "timestamp", "sha256_root_hash", "tree_head_signature", "log_id"}
			if slices.ContainsFunc(needed, func(key string) bool { return pollen[0][key] == nil }) ||
				pollen[0]["sha256_root_hash"] != log.Head().Root.String() {
				t.Errorf("the pollen is %v, want the public head", pollen)
			}
		})
	}
}
