package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/sim"
	"keelstone.example/treepollen/internal/simlog"
)

// Auditors have a log's hashes from auditedFrom, and relays from mirroredFrom.
const auditedFrom, mirroredFrom = 10_000_000, 10_100_000

func withOlderAuditors(t *testing.T, relays, auditors int) (*world, *simlog.Log) {
	log := simlog.New(simlog.Config{Origin: "example.com/log", Size: auditedFrom})
	w := newWorld(t, relays, auditors, directory.Timing{}, sim.Log{Log: log, HeadsPerHour: 3600})
	for _, name := range w.auditors {
		w.Boot(name)
	}
	time.Sleep(5 * time.Second)
	log.Grow(mirroredFrom - auditedFrom)
	time.Sleep(time.Minute)
	for _, name := range w.auditors {
		w.Crash(name)
	}
	time.Sleep(day)
	w.startBusy()
	time.Sleep(time.Minute)
	return w, log
}

// Each relay stays within its throttle, and together they take more old heads than all lanes hold.
func TestReplaysAtEveryRelayDelayOnlyForksFromBeforeTheAuditors(t *testing.T) {
	needLong(t)
	simulate(t, func(t *testing.T) {
		w, log := withOlderAuditors(t, 16, 3)
		forkAt := func(size int64) simlog.Head { return log.Fork(fmt.Sprint("victim", size), size-7).Sign(size) }
		var oldest []simlog.Head
		for step, size := int64(0), int64(0); step < 42; step++ {
			for _, relay := range w.relays {
				var heads []head.Head
				for range 18 {
					size += 37
					heads = append(heads, w.Open(log.Sign(size).Note))
				}
				w.giveAll(relay, heads)
			}
			time.Sleep(5 * time.Second)
			if fork := forkAt(auditedFrom/2 + 1000*step); w.give(w.relays[0], fork) == api.Durable {
				oldest = append(oldest, fork)
			}
			time.Sleep(5 * time.Second)
		}
		for _, size := range []int64{auditedFrom + 10_000, auditedFrom + 30_000, auditedFrom + 50_000} {
			fork := forkAt(size)
			if status := w.give(w.relays[0], fork); status != api.Durable {
				t.Fatalf("the fork was answered %q, so it waits for the throttle and not for the lanes", status)
			}
			t.Log("size", size, "was exposed after", w.exposed(time.Minute, fork))
		}
		current := forkAt(mirroredFrom)
		w.give(w.relays[0], current)
		w.exposed(10*time.Second, current)
		if !slices.ContainsFunc(oldest, func(h simlog.Head) bool { return !w.Proves(w.auditors[0], w.Open(h.Note)) }) {
			t.Error("the flood did not fill the lanes")
		}
		ended := time.Now()
		for _, fork := range oldest {
			w.exposed(6*time.Hour-time.Since(ended), fork)
		}
		t.Log(len(oldest), "forks from before the auditors were out after", time.Since(ended))
	})
}
