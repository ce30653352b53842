package sim_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
)

func (w *world) falseAllClear(name string) error {
	if w.answersReady(name) && w.logStatus(name).Forks == 0 {
		return fmt.Errorf("%s is ready, and reports no fork", name)
	}
	var page api.Forks
	if w.Get(name, "/v1/forks", &page) && len(page.Forks) == 0 {
		return fmt.Errorf("%s lists no fork", name)
	}
	return nil
}

func TestAnAuditorThatReachesOnlyOneRelayGivesNoAllClear(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 4, 3, simlog.Tiles)
		w.BootAll()
		w.Traffic(w.relays, 10)
		island := []string{w.auditors[0], w.relays[0]}
		w.Net.Partition(func(from, to string) bool { return slices.Contains(island, from) != slices.Contains(island, to) })
		time.Sleep(30 * time.Second)
		fork := oldFork(log, 5000)
		w.mustGive(w.relays[1], fork)
		w.Within(time.Minute, "the majority proves the fork", func() bool { return w.Proves(w.auditors[1], w.Open(fork.Note)) })
		time.Sleep(2 * time.Minute)
		if err := w.falseAllClear(w.auditors[0]); err != nil {
			t.Error(err)
		}
		if !w.answersReady(w.auditors[1]) {
			t.Errorf("the majority says %q", w.Status(w.auditors[1]).Problem)
		}
		w.Net.Partition(nil)
		w.Within(time.Minute, "it is ready again", func() bool { return w.answersReady(w.auditors[0]) })
		w.exposed(time.Minute, fork)
	})
}

func TestNewDisksGiveNoAllClearWhileTheNodesWithAForkAreSilent(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 3, simlog.Tiles)
		w.BootAll()
		fork := oldFork(log, 5000)
		w.giveAmongCrowds(fork)
		w.exposed(time.Minute, fork)
		time.Sleep(10 * time.Second)
		for _, name := range w.all {
			w.Crash(name)
		}
		silent := []string{w.auditors[2], w.relays[2]}
		for _, name := range without(w.all, silent...) {
			w.wipe(name)
		}
		time.Sleep(3 * time.Minute)
		if err := w.falseAllClear(w.auditors[0]); err != nil {
			t.Error(err)
		}
		for _, name := range silent {
			w.Boot(name)
		}
		w.exposed(5*time.Minute, fork)
	})
}

func TestALogThatTagsWithOldHeadsIsReported(t *testing.T) {
	for name, kind := range map[string]simlog.API{"undated": simlog.Tiles, "with false times": simlog.StaticCT} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := taggingLog(kind)
				w := watching(t, 3, log)
				then := time.Now().Add(-2 * time.Hour)
				var tags []head.Head
				for i := range int64(2 * defaultBudget) {
					tags = append(tags, w.Open(log.SignAt(log.SizeAt(then)-i, then.Add(-time.Duration(i)*2*time.Hour/defaultBudget)).Note))
				}
				if answers := w.giveAll(w.relays[0], tags); answers[api.Durable] <= defaultBudget {
					t.Fatalf("the answers are %v", answers)
				}
				time.Sleep(time.Minute)
				var symptom error
				if status := w.logStatus(w.auditors[0]); !status.OverBudget {
					w.allFound(0, tags)
					w.wantRate(api.RateUnknown)
					symptom = fmt.Errorf("after %d tags at once, the log's rate is %q", len(tags), status.Rate)
				}
				knownbug.Expect(t, "K30", symptom)
			})
		})
	}
}

func TestARelayThatDropsStaysNamedWhenTheOnlyAuditorRestarts(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _ := oldWorld(t, 4, 1, simlog.Tiles)
		w.BootAll()
		w.Traffic(w.relays, 5)
		d, auditor, liar := w.sendCanaries(), w.auditors[0], w.relays[1]
		d.manners.Store(liar, swallows)
		w.Within(5*time.Minute, "the relay is named", w.allSee(api.Dropping, liar))
		time.Sleep(10 * time.Second)
		d.stop[auditor]()
		w.Boot(auditor)
		d.start(auditor)
		w.Within(time.Minute, "the auditor is ready", func() bool { return w.answersReady(auditor) })
		var symptom error
		if time.Sleep(10 * time.Second); !w.allSee(api.Dropping, liar)() {
			symptom = errors.New("the restart has cleared a relay that still drops")
		}
		if symptom != nil {
			t.Error(symptom)
		}
		w.Within(5*time.Minute, "the relay is named again", w.allSee(api.Dropping, liar))
	})
}
