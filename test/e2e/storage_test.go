package e2e

import (
	"fmt"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/test/harness"
)

// busyWorld has a log with a large budget, and nodes that fold after the given window.
func busyWorld(t *testing.T, auditors int, window time.Duration) *world {
	t.Helper()
	t.Parallel()
	w := &world{t: t, dir: t.TempDir(), log: simlog.New(simlog.Config{Origin: "example.com/log", Size: 1_000_000_100})}
	server := httptest.NewServer(w.log)
	t.Cleanup(server.Close)
	logs := []head.LogConfig{{Origin: w.log.Origin(), Key: w.log.Key(), URL: server.URL + "/", HeadsPerHour: 10_000}}
	must.Do(os.WriteFile(filepath.Join(w.dir, "logs.toml"), must.Get(head.FormatLogs(logs)), 0o600))
	config := localnet.Config{Relays: 3, Auditors: auditors, Logs: logs, Timing: timing}
	config.Timing.Window = window
	w.Network = harness.Start(t, config)
	w.awaitMirrors()
	return w
}

func TestAForkOfAFoldedHeadIsProvenWithoutTheLog(t *testing.T) {
	w := busyWorld(t, 3, quiet)
	w.traffic(w.Relays...)
	early := w.fork("early", w.Relays[0])
	w.awaitProof(early)
	folded := w.log.Grow(700)
	w.awaitMirrors()
	w.log.Grow(700)
	w.awaitMirrors()
	for _, node := range w.Nodes() {
		w.await(node.Name+" folds the covered head", func() bool { return !w.lists(node, folded) })
	}

	w.log.Set(simlog.Dark)
	kill(w.Nodes()...)
	wipe(w.Relays[0])
	w.restart(w.Nodes()...)
	late := w.log.Fork("late", folded.Size-1).Sign(folded.Size)
	w.acknowledged(w.newClient(), w.Relays[0], late)
	w.awaitProofs([]simlog.Head{early, late})
}

func TestPagesListEveryHeadOnce(t *testing.T) {
	w := busyWorld(t, 1, 0)
	w.traffic(w.Relays...)
	// Heads beyond the log's tree stay unresolved, and their extension lines tell them apart.
	size, want := w.log.Size()+1, map[string]bool{}
	for batch := range 5 {
		var notes [][]byte
		for i := range 220 {
			notes = append(notes, w.log.Sign(size, fmt.Sprint("line ", batch, " ", i)).Note)
			want[string(notes[i])] = true
		}
		w.await("a relay takes the heads", func() bool {
			_, err := w.As(w.newClient(), w.Relays[batch%3]).Submit(t.Context(), notes)
			return err == nil
		})
	}
	auditor := w.Auditors[0]
	w.await("the auditor has them all", func() bool {
		var status api.Status
		return auditor.Get(t.Context(), "/v1/status", &status) == nil && status.Logs[0].Unresolved == len(want)
	})
	origin := "?origin=" + url.QueryEscape(w.log.Origin())
	for _, list := range []string{fmt.Sprint("/v1/heads", origin, "&size=", size), "/v1/unresolved" + origin} {
		pages, seen := 0, map[string]bool{}
		for after := ""; pages == 0 || after != ""; pages++ {
			var page api.Heads
			must.Do(auditor.Get(t.Context(), list+"&after="+url.QueryEscape(after), &page))
			for _, held := range page.Heads {
				if seen[held.Checkpoint] || !want[held.Checkpoint] {
					t.Fatalf("%s repeats or invents %q", list, held.Checkpoint)
				}
				seen[held.Checkpoint] = true
			}
			after = page.Next
		}
		if len(seen) != len(want) || pages < 2 {
			t.Errorf("%s has %d of %d heads, on %d pages", list, len(seen), len(want), pages)
		}
	}
}
