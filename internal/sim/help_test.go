package sim_test

import (
	"bytes"
	"os"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/bubble"
	"keelstone.example/treepollen/internal/budget"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/sim"
	"keelstone.example/treepollen/internal/simlog"
)

const day = 24 * time.Hour

func long() bool { return os.Getenv("TREEPOLLEN_LONG") == "1" && !bubble.UnderRaceDetector }

func needLong(t *testing.T) {
	t.Helper()
	if !long() {
		t.Skip("set TREEPOLLEN_LONG=1, without -race, to run this")
	}
}

// simulate runs a test under the simulated clock, beside other tests.
func simulate(t *testing.T, test func(*testing.T)) {
	t.Helper()
	t.Parallel()
	bubble.Test(t, test)
}

// world is a network with the names of its nodes at hand.
type world struct {
	*sim.Network
	t                     *testing.T
	relays, auditors, all []string
}

func newWorld(t *testing.T, relays, auditors int, timing directory.Timing, logs ...sim.Log) *world {
	w := &world{Network: sim.New(t, relays, auditors, logs...), t: t}
	w.Amend(func(spec *directory.Spec) { spec.Timing = timing })
	w.relays, w.auditors = w.Names(directory.Relay), w.Names(directory.Auditor)
	w.all = slices.Concat(w.relays, w.auditors)
	return w
}

// startBusy boots every node, and gives each relay a crowd a second.
func (w *world) startBusy() *world {
	w.BootAll()
	w.Traffic(w.relays, 60)
	return w
}

// give hands a head to a relay from a new client.
func (w *world) give(relay string, h simlog.Head) string {
	return w.HandIn(relay, w.NewClient(), w.Open(h.Note)).Status
}

// giveAll hands many heads to a relay at once, from as many clients as it takes, and counts the answers.
func (w *world) giveAll(relay string, heads []head.Head) map[string]int {
	answers := map[string]int{}
	for part := range slices.Chunk(heads, budget.FewOld) {
		for _, outcome := range w.Node(relay).Relay.Admit(w.t.Context(), w.NewClient(), part, 0) {
			answers[outcome.Status]++
		}
	}
	return answers
}

// exposed waits until every auditor proves that h is part of a fork.
func (w *world) exposed(limit time.Duration, h simlog.Head) time.Duration {
	w.t.Helper()
	opened := w.Open(h.Note)
	return w.Within(limit, "every auditor proves the fork", sim.Every(w.auditors, func(name string) bool { return w.Proves(name, opened) }))
}

// public lists the heads on a node's feed.
func (w *world) public(name string) (heads []string) {
	for after := ""; ; {
		var page api.Heads
		if w.Get(name, "/v1/feed?after="+after, &page); page.Next == after || page.Next == "" {
			return heads
		}
		for _, held := range page.Heads {
			heads = append(heads, held.Checkpoint)
		}
		after = page.Next
	}
}

// diskHas reports whether a node's disk holds one of the texts in the clear.
func (w *world) diskHas(name string, texts ...[]byte) (found bool) {
	w.Disk(name).Scan([]byte{0}, []byte{0xff}, func(_, value []byte) bool {
		found = containsAny(value, texts)
		return !found
	})
	return found
}

func containsAny(data []byte, texts [][]byte) bool {
	return slices.ContainsFunc(texts, func(text []byte) bool { return bytes.Contains(data, text) })
}

func (w *world) logStatus(name string) api.LogStatus { return w.Status(name).Logs[0] }
