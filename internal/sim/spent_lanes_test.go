package sim_test

import (
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/budget"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/must"
	"keelstone.example/treepollen/internal/sim"
	"keelstone.example/treepollen/internal/simlog"
)

// Auditors have a log's tiles from auditedFrom, and relays from mirroredFrom.
const auditedFrom, mirroredFrom = 10_000_000, 10_100_000

// withOlderAuditors returns a network whose log has stood still for a day.
func withOlderAuditors(t *testing.T, relays, auditors int, logAPI simlog.API) (*world, *simlog.Log) {
	log := simlog.New(simlog.Config{Origin: "example.com/log", Size: auditedFrom, API: logAPI})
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

// signOld gives each size another hour, so that no timestamp puts the log over its budget.
func signOld(b *simlog.Branch, size int64) simlog.Head {
	return b.SignAt(size, time.Now().Add(-day-time.Duration(size%997)*time.Hour))
}

func oldFork(log *simlog.Log, size int64) simlog.Head {
	return signOld(log.Fork(fmt.Sprint("victim", size), min(size, mirroredFrom)-7), size)
}

func (w *world) stampedByAnAuditor(h simlog.Head) bool {
	for _, name := range w.auditors {
		if record, held := w.Node(name).Auditor.Ledger.Feed.Get(entry.HeadKey(w.Open(h.Note))); held {
			if publisher, _ := w.Directory().Node(must.Get(entry.Decode(record.Body)).Stamp.Publisher); publisher.Role == directory.Auditor {
				return true
			}
		}
	}
	return false
}

// Each relay is given nearly all the old heads that it takes, at once and then as its throttle
// refills. Together that is more than all lanes hold.
func TestReplaysAtEveryRelayDelayNoAcknowledgedFork(t *testing.T) {
	needLong(t)
	for _, logAPI := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		t.Run(string(logAPI), func(t *testing.T) {
			simulate(t, func(t *testing.T) { forksInAFlood(t, 16, 3, logAPI) })
		})
	}
}

func forksInAFlood(t *testing.T, relays, auditors int, logAPI simlog.API) {
	w, log := withOlderAuditors(t, relays, auditors, logAPI)
	perHour, size := budget.OldPerHour(w.Directory()), int64(0)
	flood := func(each int, pause time.Duration) {
		for _, relay := range w.relays {
			var heads []head.Head
			for range each {
				size += 37
				heads = append(heads, w.Open(signOld(log.Branch, size).Note))
			}
			w.giveAll(relay, heads)
		}
		time.Sleep(pause)
	}
	for range 18 {
		flood(perHour/20, 10*time.Second)
	}
	// These need no question to the log, so the flood's questions may not delay them.
	if logAPI == simlog.Tiles {
		for _, size := range []int64{auditedFrom + 10_000, auditedFrom + 30_000, auditedFrom + 50_000} {
			mirrored := oldFork(log, size)
			if status := w.give(w.relays[0], mirrored); status != api.Durable {
				t.Fatalf("a fork within the auditors' tiles was answered %q", status)
			}
			w.exposed(time.Minute, mirrored)
		}
	}
	current := log.Fork("current victim", mirroredFrom-7).Sign(mirroredFrom)
	w.give(w.relays[0], current)
	w.exposed(10*time.Second, current)

	type fork struct {
		simlog.Head
		given time.Time
	}
	var waiting []fork
	referred, given := 0, 0
	for round := int64(0); round < 20 || len(waiting) > 0; round++ {
		// From before the auditors, within their tiles, and past the tip.
		if from := []int64{auditedFrom / 2, auditedFrom, auditedFrom / 3, mirroredFrom}[round%4]; round < 20 {
			h := oldFork(log, from+1001*(round+1))
			if status := w.give(w.relays[int(round)%relays], h); status != api.Durable {
				t.Fatalf("the fork was answered %q, so it waits for the throttle and not for the lanes", status)
			}
			waiting, given = append(waiting, fork{h, time.Now()}), given+1
		}
		flood(max(perHour/360, 1), 10*time.Second)
		var left []fork
		for _, f := range waiting {
			h := w.Open(f.Note)
			switch out := sim.Every(w.auditors, func(name string) bool {
				return w.Proves(name, h) || h.Size() > mirroredFrom && w.Verdict(name, h) != ""
			}); {
			case out():
				t.Log("size", h.Size(), "was out within", time.Since(f.given))
				if w.stampedByAnAuditor(f.Head) {
					referred++
				}
			case time.Since(f.given) >= 10*time.Minute:
				t.Error("size", h.Size(), "is not out after ten minutes")
			default:
				left = append(left, f)
			}
		}
		waiting = left
	}
	if referred < given/2 {
		t.Errorf("%d of %d forks got out by referral", referred, given)
	}
}
