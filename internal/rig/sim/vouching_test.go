package sim_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
)

// Such a log signs between the auditors' polls, so no two of them have the same tips.
func TestAuditorsOfABusyLogWithoutTilesTakeEachOthersProofs(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const count = 1200
		log := simlog.New(simlog.Config{Origin: "example.com/log", API: simlog.RFC6962, Size: 50_000_000, Rate: 100, Interval: 600 * time.Millisecond, KeepRequests: 100_000})
		w := newWorld(t, 4, 8, directory.Timing{}, sim.Log{Log: log, HeadsPerHour: 7200}).startBusy()
		time.Sleep(30 * time.Second)
		log.Set(simlog.Quota)
		before := len(log.Requests())
		heads := w.oldHeads(log, 1001, 40_009, count)
		w.giveAll(w.relays[0], heads)
		// The log's status would count other auditors' latest polls too.
		open := func(name string) (open int) {
			for _, h := range heads {
				if w.Node(name).Auditor.Judge.IsOpen(entry.HeadKey(h)) {
					open++
				}
			}
			return open
		}
		w.everyAuditor(time.Minute, "holds the heads that the log has yet to prove", func(name string) bool { return open(name) > count/2 })
		took := w.everyAuditor(10*time.Minute, "has resolved them", func(name string) bool { return open(name) == 0 })
		asked := questionsAbout(heads, log.Requests()[before:])
		t.Logf("resolved after %v, with %d questions among %d requests", took, asked, len(log.Requests())-before)
		if took > 2*time.Minute || asked > 2*count {
			t.Errorf("%d heads took %v and %d questions", count, took, asked)
		}
		for _, name := range w.auditors {
			if shown := w.countVerdicts(name, heads[:count/10]); shown[api.Consistent] != count/10 {
				t.Errorf("%s has the verdicts %v", name, shown)
			}
		}
	})
}

func questionsAbout(heads []head.Head, requests []simlog.Request) (count int) {
	for _, h := range heads {
		about := fmt.Sprintf("first=%d&", h.Size())
		for _, r := range requests {
			if strings.Contains(r.URI, about) {
				count++
			}
		}
	}
	return count
}

func (w *world) countVerdicts(auditor string, heads []head.Head) map[string]int {
	shown := map[string]int{}
	for _, h := range heads {
		shown[w.Verdict(auditor, h)]++
	}
	return shown
}
