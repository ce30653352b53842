package sim_test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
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
	for part := range slices.Chunk(heads, 32) {
		for _, outcome := range w.HandInAll(relay, w.NewClient(), part...) {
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

func (w *world) lists(name string, h simlog.Head) bool {
	return slices.Contains(w.public(name), string(w.Open(h.Note).Bytes()))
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

// everyAuditor waits until something holds at each auditor.
func (w *world) everyAuditor(limit time.Duration, what string, holds func(name string) bool) time.Duration {
	w.t.Helper()
	return w.Within(limit, "every auditor "+what, sim.Every(w.auditors, holds))
}

// held waits until every auditor shows h, with any verdict.
func (w *world) held(limit time.Duration, h simlog.Head) time.Duration {
	w.t.Helper()
	opened := w.Open(h.Note)
	return w.everyAuditor(limit, "holds the head", func(name string) bool { return w.Verdict(name, opened) != "" })
}

// mustGive is give for a head that the relay must acknowledge.
func (w *world) mustGive(relay string, h simlog.Head) {
	w.t.Helper()
	if got := w.give(relay, h); got != api.Durable {
		w.t.Fatalf("%s answered %q to a head of size %d", relay, got, h.Size)
	}
}

// notReported fails the test if an auditor blames the log within a time.
func (w *world) notReported(within time.Duration) {
	w.t.Helper()
	for start := time.Now(); time.Since(start) < within; time.Sleep(time.Second) {
		for _, name := range w.auditors {
			if status := w.logStatus(name); status.Withholding || status.OverBudget {
				w.t.Fatalf("after %v, %s reports the log: %+v", time.Since(start), name, status)
			}
		}
	}
}

func (w *world) reportedAsWithholding(limit time.Duration) {
	w.t.Helper()
	w.everyAuditor(limit, "reports the withholding", func(name string) bool { return w.logStatus(name).Withholding })
}

// wipe restarts a node on an empty disk.
func (w *world) wipe(name string) {
	w.SetDisk(name, kv.NewMemory())
	w.Boot(name)
}

func without(names []string, out ...string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(out, name) })
}

// A front stands between one node and the logs. It answers a request itself, or returns nil.
type front func(*http.Request) *http.Response

type fronted struct {
	front front
	next  http.RoundTripper
}

func (f fronted) RoundTrip(r *http.Request) (*http.Response, error) {
	if response := f.front(r); response != nil {
		return response, nil
	}
	return f.next.RoundTrip(r)
}

// behind gives each node that starts from now on a front of its own.
func (w *world) behind(newFront func() front) *world {
	w.Prepare = func(env *host.Env) { env.LogClient.Transport = fronted{newFront(), env.LogClient.Transport} }
	return w
}

// refusing makes fronts that give one answer to the requests that picks chooses.
func refusing(code int, retryAfter string, picks func(*http.Request) bool) func() front {
	return func() front {
		return func(r *http.Request) *http.Response {
			if !picks(r) {
				return nil
			}
			return &http.Response{StatusCode: code, Header: http.Header{"Retry-After": {retryAfter}}, Body: http.NoBody}
		}
	}
}

// firstSize is where the mirrors of an oldWorld begin.
const firstSize = 10_100_000

// oldWorld has a log that grew before the network began, and stands still now.
func oldWorld(t *testing.T, relays, auditors int, kind simlog.API) (*world, *simlog.Log) {
	log := simlog.New(simlog.Config{Origin: "example.com/log", Size: firstSize, API: kind, KeepRequests: 1e6})
	return newWorld(t, relays, auditors, directory.Timing{}, sim.Log{Log: log}), log
}

// signOld gives each size another hour, so that no timestamp puts the log over its budget.
func signOld(b *simlog.Branch, size int64) simlog.Head {
	return b.SignAt(size, time.Now().Add(-day-time.Duration(size%997)*time.Hour))
}

func oldFork(log *simlog.Log, size int64) simlog.Head {
	return signOld(log.Fork(fmt.Sprint("victim", size), min(size, firstSize)-7), size)
}

// oldHeads returns honest heads of the sizes first, first+step, ...
func (w *world) oldHeads(log *simlog.Log, first, step int64, count int) (heads []head.Head) {
	for i := range int64(count) {
		heads = append(heads, w.Open(signOld(log.Branch, first+step*i).Note))
	}
	return heads
}
