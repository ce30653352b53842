package sim_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

func (w *world) tipsStayAt(size int64, auditors ...string) {
	w.t.Helper()
	for range 60 {
		time.Sleep(3 * time.Second)
		for _, name := range auditors {
			if got := w.logStatus(name).Size; got != size {
				w.t.Fatalf("%s has moved to size %d", name, got)
			}
		}
	}
}

func TestAnOutvotedAuditorJudgesByTheTrueBranchAndNeverCosignsIt(t *testing.T) {
	for _, kind := range withAndWithoutTiles {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := logOfSize(kind, 1000)
				w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
				w.BootAll()
				w.pollenReaches(time.Minute, 1000)
				misled, shared, branch := w.auditors[0], log.Head(), log.Fork("victim", 1000)
				forked := branch.Sign(1100)
				w.mustCosign(misled, branch, 1100)
				log.Grow(200)
				for _, step := range []func(string){func(string) {}, func(name string) { w.Boot(name) }, w.wipe} {
					step(misled)
					time.Sleep(5 * time.Second)
					next := log.Grow(100)
					time.Sleep(time.Minute)
					w.allFind(0, next, api.Consistent)
					w.allFind(0, shared, api.Consistent)
					w.allFind(0, forked, api.Conflicting)
					w.pollenReaches(0, next.Size)
					if w.cosign(misled, log.Branch, next.Size) || strings.Contains(w.pollenNote(w.relays[0]), "— "+misled) {
						t.Fatal("one key has cosigned both branches")
					}
					if s := w.Status(misled); !s.Ready || !strings.Contains(s.Problem, "new key") || w.logStatus(misled).Unresolved != 0 {
						t.Fatalf("its status is %+v", s)
					}
				}
			})
		})
	}
}

func (w *world) pollenNote(relay string) string {
	grain, _ := w.Node(relay).Relay.Pollen().Of(w.Directory().Logs().All()[0].ID())
	return string(grain.Note)
}

func TestAuditorsThatTookAForkOnAnothersWordCosignTheTrueBranch(t *testing.T) {
	for _, kind := range withAndWithoutTiles {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log := misledWorld(t, kind)
				log.Set(simlog.Dark)
				w.everyAuditor(2*time.Minute, "has the fork", func(name string) bool { return w.logStatus(name).Size == 1100 })
				w.BootAll()
				time.Sleep(time.Minute)
				log.Set()
				next := log.Grow(200)
				w.allFind(3*time.Minute, next, api.Consistent)
				w.pollenReaches(time.Minute, next.Size)
				time.Sleep(time.Minute)
				for _, name := range w.auditors[1:] {
					if problem := w.Status(name).Problem; problem != "" {
						t.Errorf("%s has the problem %q", name, problem)
					}
				}
			})
		})
	}
}

func TestALogThatShowsEveryAuditorANewBranchMovesNone(t *testing.T) {
	for _, auditors := range []int{1, 2, 3} {
		t.Run(fmt.Sprint(auditors), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := logOfSize(simlog.Tiles, 1000)
				w := newWorld(t, 3, auditors, directory.Timing{}, sim.Log{Log: log})
				w.BootAll()
				w.pollenReaches(time.Minute, 1000)
				log.Show(log.Fork("rewritten", 900).Lead(100))
				w.BootAll()
				w.tipsStayAt(1000, w.auditors...)
			})
		})
	}
}

// The four others have polled only what both branches share.
func TestNoAuditorLeavesABranchThatAQuorumHasCosignedOnRequest(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := logOfSize(simlog.Tiles, 1000)
		w := newWorld(t, 3, 7, directory.Timing{}, sim.Log{Log: log})
		w.BootAll()
		w.pollenReaches(time.Minute, 1000)
		called := w.auditors[:w.Directory().Quorum()]
		for _, name := range called {
			w.mustCosign(name, log.Fork("witnessed", 1000), 1100)
		}
		log.Show(log.Fork("served", 1000).Lead(200), called...)
		w.tipsStayAt(1100, called...)
	})
}

func TestAnAuditorThatIsCutOffLeavesNoBranch(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := misledWorld(t, simlog.Tiles)
		misled := w.auditors[0]
		w.Net.Partition(func(from, to string) bool { return (from == misled) != (to == misled) })
		next := log.Grow(200)
		w.tipsStayAt(1100, misled)
		w.Net.Partition(nil)
		w.allFind(2*time.Minute, next, api.Consistent)
	})
}

func TestConfirmationsThatARetiredLogGivesDifferentAuditorsAreCompared(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := logOfSize(simlog.Tiles, 1000)
		w := newWorld(t, 3, 5, directory.Timing{}, sim.Log{Log: log})
		w.BootAll()
		w.pollenReaches(time.Minute, 1000)
		first := w.auditors[0]
		log.Show(log.Fork("the true history", 1e6).Lead(100), first)
		w.Within(time.Minute, "one auditor has the last head", func() bool { return w.logStatus(first).Size == 1100 })
		log.Set(simlog.Dark)
		w.amend(w.relays[0], func(spec *directory.Spec) { spec.Logs[0].Retired = true })
		w.everyAuditor(2*time.Minute, "has the last head", func(name string) bool { return w.logStatus(name).Size == 1100 })
		log.Show(log.Fork("one", 1100).Lead(150), w.auditors[:3]...)
		log.Show(log.Fork("other", 1100).Lead(150), w.auditors[3:]...)
		log.Set()
		w.everyAuditor(5*time.Minute, "reports the fork", func(name string) bool { return w.logStatus(name).Forks > 0 })
	})
}

func TestALogThatMisleadsAnAuditorAgainAndAgainFillsNoDisk(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := misledWorld(t, simlog.Tiles)
		misled := w.auditors[0]
		for i := range 40 {
			log.Grow(200)
			time.Sleep(15 * time.Second)
			log.Show(log.Fork(fmt.Sprint("fork ", i), log.Size()).Lead(100), misled)
			time.Sleep(3 * time.Second)
			log.Show(log.Branch, misled)
		}
		w.allFind(30*time.Minute, log.Grow(200), api.Consistent)
		m := w.Node(misled).Auditor.Judge.Mirrors.Of(w.Directory().Logs().All()[0].ID())
		if left := m.BranchesLeft(); left < 4 || left > 12 {
			t.Errorf("it keeps %d branches", left)
		}
	})
}
