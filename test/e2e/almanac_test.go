package e2e

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/test/harness"
)

// Only two of the relays have clients, and the head comes too seldom to be bound before the editor's next sweep.
func TestAnOldHeadAndAVictimsEvidenceReachEveryRelayWithinTenMinutes(t *testing.T) {
	if os.Getenv("TREEPOLLEN_TIMING") != "1" {
		t.Skip("set TREEPOLLEN_TIMING=1 to wait minutes for real nodes")
	}
	w := newWorld(t, 8, 3)
	w.traffic(w.Relays[:2]...)
	twice, once := w.log.Sign(w.log.Size()/3), w.log.Sign(w.log.Size()/5)
	victim := w.log.Fork("victim", w.log.Size()/4-1).Sign(w.log.Size() / 4)
	began := time.Now()
	within := func(what string, holds func(*localnet.Node) bool) {
		for slices.ContainsFunc(w.Relays, func(relay *localnet.Node) bool { return !holds(relay) }) {
			if time.Since(began) > 10*time.Minute {
				t.Fatalf("not within ten minutes: %s", what)
			}
			time.Sleep(time.Second)
		}
		t.Logf("after %v: %s", time.Since(began).Round(time.Second), what)
	}
	for _, h := range []simlog.Head{once, twice, victim} {
		w.acknowledged(w.newClient(), w.Relays[0], h)
	}
	w.awaitProof(victim)
	w.acknowledged(w.newClient(), w.Relays[1], twice)
	within("every relay gives the victim its evidence", func(relay *localnet.Node) bool {
		_, body := harness.Do(http.DefaultClient, must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, relay.URL+"/v1/pollinate", bytes.NewReader(victim.Note))))
		var answer api.Answer
		return json.Unmarshal(body, &answer) == nil && len(answer.Heads) == 1 && answer.Heads[0].Evidence != nil
	})
	// To hand the old heads in again would hurry them, so the test looks at the disks first.
	within("every relay has the old heads in a page", func(relay *localnet.Node) bool { return isInAPage(relay, once) && isInAPage(relay, twice) })
	door := upgrade{world: w}
	within("every relay proves them at once", func(relay *localnet.Node) bool { return door.provesAtTheDoor(relay, []simlog.Head{once, twice}) })
}

func isInAPage(relay *localnet.Node, h simlog.Head) bool {
	signature := must.Get(base64.StdEncoding.AppendDecode(nil, h.Note[bytes.LastIndexByte(h.Note, ' ')+1:]))
	return slices.ContainsFunc(must.Get(filepath.Glob(filepath.Join(relay.Dir, "data", "almanac", "*"))), func(path string) bool {
		page, _ := os.ReadFile(path) // Files come and go.
		return bytes.Contains(page, signature)
	})
}
