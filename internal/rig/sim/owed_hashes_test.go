package sim_test

import (
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestAnOldForkEndsNoWaitForALeaversHashes(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, heads := foldedWorld(t, 3, simlog.RFC6962)
		fork := log.Fork("fork", log.Size()-5).Head()
		w.mustGive(w.relays[0], fork)
		w.Crowd(w.relays[0], 200)
		w.exposed(time.Minute, fork)
		log.Set(simlog.Dark)
		w.amend(w.relays[0], pinning(log.Tree(701)))
		leavers := w.auditors
		w.succeed(leavers, true)
		time.Sleep(time.Minute)
		for _, name := range leavers {
			if w.answersReady("new-" + name) {
				t.Fatalf("the successor of %s is ready at %d", name, w.logStatus("new-"+name).Size)
			}
		}
		log.Set()
		time.Sleep(2 * time.Minute)
		w.dismiss(leavers)
		w.mustHaveRootsOnceReady(heads)
	})
}

func TestASuccessorBehindAStaleCheckpointWaitsForItsLeaversTip(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := logOfSize(simlog.Tiles, 1000)
		w := newWorld(t, 3, 1, directory.Timing{}, sim.Log{Log: log})
		w.BootAll()
		w.pollenReaches(time.Minute, 1000)
		w.pollenReaches(time.Minute, log.Grow(500).Size)
		log.Show(log.Fork("the true history", 1e6).Lead(-500))
		successor := "new-" + w.auditors[0]
		w.succeed(w.auditors, true)
		time.Sleep(time.Minute)
		if size := w.logStatus(successor).Size; w.answersReady(successor) && size < 1500 {
			t.Errorf("it is ready at %d", size)
		}
		log.Show(log.Branch)
		w.Within(time.Minute, "it is ready", func() bool { return w.answersReady(successor) && w.logStatus(successor).Size == 1500 })
	})
}

func TestANewPinLetsNoSuccessorCosignAFork(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := logOfSize(simlog.Tiles, 4000)
		w := newWorld(t, 5, 3, directory.Timing{}, sim.Log{Log: log, NoURL: true})
		w.BootAll()
		leavers := w.auditors
		for _, name := range leavers {
			w.Within(time.Minute, "the log is cosigned", func() bool { return w.cosign(name, log.Branch, 4000) })
		}
		w.amend(w.relays[0], pinning(log.Tree(700)))
		w.succeed(leavers, true)
		time.Sleep(time.Minute)
		fork := log.Fork("fork", 800)
		for _, name := range leavers {
			if w.cosign("new-"+name, fork, 4000) || !w.cosign("new-"+name, log.Branch, 4000) {
				t.Errorf("the successor of %s cosigns the fork, or not the log", name)
			}
		}
	})
}

func TestASoleAuditorsNewDiskRegainsRootsThatWereWitnessedUnderARemovedKey(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 2500})
		rekeyed := simlog.New(simlog.Config{Origin: log.Origin(), Size: 2500, KeyOf: "example.com/new-key"})
		w := newWorld(t, 5, 1, directory.Timing{}, sim.Log{Log: log, NoURL: true})
		w.BootAll()
		auditor, id, sizes := w.auditors[0], w.Open(log.Head().Note).LogID(), []int64{1000, 1200, 1500, 1800, 2000}
		for _, size := range sizes {
			w.Within(time.Minute, "the log is cosigned", func() bool { return w.cosign(auditor, log.Branch, size) })
			w.pollenReaches(3*time.Minute, size)
		}
		w.amend(w.relays[0], func(spec *directory.Spec) { spec.Logs[0].Key = rekeyed.Key() })
		w.awaitEdition()
		w.wipe(auditor)
		time.Sleep(2 * time.Minute)
		w.Within(time.Minute, "the new key is cosigned", func() bool { return w.cosign(auditor, rekeyed.Branch, 2300) })
		time.Sleep(time.Minute)
		for _, size := range sizes {
			rival := rekeyed.Fork(fmt.Sprint("victim", size), size-7).Sign(size)
			w.giveAmongCrowds(rival)
			w.exposed(time.Minute, rival)
			if _, known := w.Node(auditor).Auditor.Judge.Mirrors.Of(id).RootAt(size); !known {
				t.Errorf("the root at %d is lost", size)
			}
		}
	})
}

func TestAnOldForkEndsNoWaitOfASuccessorWhoseOlderTipNobodyCanPlace(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, heads := foldedWorld(t, 3, simlog.RFC6962)
		fork, stale := log.Fork("fork", log.Size()-5).Head(), logOfSize(simlog.RFC6962, 900_001)
		w.mustGive(w.relays[0], fork)
		w.Crowd(w.relays[0], 200)
		w.exposed(time.Minute, fork)
		var isBack atomic.Bool
		leavers := w.auditors
		w.Prepare = func(env *host.Env) {
			env.LogClient.Transport = fronted{func(r *http.Request) *http.Response {
				switch {
				case isBack.Load(), asksForHead(r) && slices.Contains(leavers, env.Self):
					return nil
				case asksForHead(r):
					return answerTo(stale, "cache", r)
				}
				return &http.Response{StatusCode: http.StatusBadGateway, Body: http.NoBody}
			}, env.LogClient.Transport}
		}
		w.BootAll()
		w.succeed(leavers, true)
		time.Sleep(3 * time.Minute)
		for _, name := range leavers {
			if w.answersReady("new-" + name) {
				t.Fatalf("the successor of %s is ready at %d", name, w.logStatus("new-"+name).Size)
			}
		}
		isBack.Store(true)
		time.Sleep(5 * time.Minute)
		w.dismiss(leavers)
		w.mustHaveRootsOnceReady(heads)
	})
}

func TestANewAuditorThatRestartsAfterItsFirstPollTakesTheHashesThatALogNoLongerShows(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const joiner = "auditor-new"
		log := logOfSize(simlog.Tiles, 1000)
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
		w.BootAll()
		w.pollenReaches(time.Minute, log.Grow(500).Size)
		log.Show(log.Fork("the true history", 1e6).Lead(-500))
		w.addNodes(directory.Auditor, []string{joiner}, true)
		for began := time.Now(); w.logStatus(joiner).Size == 0 && time.Since(began) < time.Minute; {
			time.Sleep(100 * time.Microsecond)
		}
		if size := w.logStatus(joiner).Size; size != 1000 {
			t.Fatalf("its first tip has size %d", size)
		}
		w.Boot(joiner)
		w.Within(time.Minute, "it is ready", func() bool { return w.answersReady(joiner) })
		if size := w.logStatus(joiner).Size; size != 1500 {
			t.Errorf("it is ready at %d", size)
		}
	})
}

func TestAuditorsThatReplaceTwoDeadOnesAreReadyOnlyWithTheSurvivorsHashes(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := logOfSize(simlog.Tiles, 1000)
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
		w.BootAll()
		w.pollenReaches(time.Minute, log.Grow(500).Size)
		log.Show(log.Fork("the true history", 1e6).Lead(-500))
		dead := w.auditors[:2]
		w.succeed(dead, false)
		time.Sleep(2 * time.Minute)
		mustWait := func() {
			for _, name := range dead {
				if size := w.logStatus("new-" + name).Size; w.answersReady("new-"+name) && size < 1500 {
					t.Fatalf("the successor of %s is ready at %d", name, size)
				}
			}
		}
		mustWait()
		for _, name := range w.auditors {
			w.Boot(name)
		}
		time.Sleep(2 * time.Minute)
		mustWait()
		log.Show(log.Branch)
		w.everyAuditor(2*time.Minute, "is ready", func(name string) bool { return w.answersReady(name) && w.logStatus(name).Size == 1500 })
	})
}

func TestAuditorsOnTwoBranchesOfARetiredLogGetReadyOnNewDisks(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := logOfSize(simlog.Tiles, 1200)
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
		w.BootAll()
		w.pollenReaches(time.Minute, 1200)
		w.pollenReaches(time.Minute, log.Grow(1000).Size)
		restored := log.Fork("restored", 1500)
		log.Show(restored.Lead(400))
		w.exposed(time.Minute, restored.Sign(2600))
		leavers, successor := w.auditors[:1], "new-"+w.auditors[0]
		w.succeed(leavers, true)
		w.dismiss(leavers)
		time.Sleep(30 * time.Second)
		if size := w.logStatus(successor).Size; size != 2600 {
			t.Fatalf("the successor's tip has size %d", size)
		}
		log.Set(simlog.Dark)
		w.amend(w.relays[0], func(spec *directory.Spec) { spec.Logs[0].Retired = true })
		w.awaitEdition()
		w.wipeInTurn(w.auditors)
		w.awaitEdition()
	})
}
