package sim_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// cutFromSuccessors stops some calls between the leavers and the nodes that start from now on, for a while.
func (w *world) cutFromSuccessors(leavers []string, methods string, length time.Duration) {
	until := time.Now().Add(10*time.Second + length)
	parts := func(a, b string) bool { return slices.Contains(leavers, a) && strings.HasPrefix(b, "new-") }
	w.Prepare = func(env *host.Env) {
		env.Net = walled{env.Net, func(to, method string) bool {
			return (parts(env.Self, to) || parts(to, env.Self)) && strings.HasPrefix(method, methods) && time.Now().Before(until)
		}}
	}
	for _, name := range leavers {
		w.Boot(name)
	}
	time.Sleep(10 * time.Second)
}

func TestSuccessorsOfAllNodesKeepTheCosignedBranch(t *testing.T) {
	for _, silence := range []time.Duration{0, 20 * time.Second} {
		t.Run(fmt.Sprint("the leavers are silent for ", silence), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log := unpolledWorld(t, 5, 3)
				fork, leavers := w.cosignThenFork(w.auditors[0], log), w.all
				w.cutFromSuccessors(leavers, "", silence)
				w.succeed(leavers, true)
				for until := time.Now().Add(30 * time.Second); time.Now().Before(until); time.Sleep(time.Second) {
					if w.cosign(w.auditors[0], log.Fork("victim", 100), 600) {
						t.Fatal("the fork is cosigned")
					}
				}
				w.dismiss(leavers)
				w.awaitEdition()
				w.followsTheCosignedBranch(w.auditors[0], log, fork)
			})
		})
	}
}

func TestSuccessorsTakeTheHashesThoughNoHeadWasFolded(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 10})
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
		w.BootAll()
		time.Sleep(10 * time.Second)
		log.Grow(2000)
		time.Sleep(time.Minute)
		leavers := w.auditors
		w.succeed(leavers, true)
		w.dismiss(leavers)
		w.mustHaveRootsOnceReady([]head.Head{w.Open(log.Sign(1234).Note)})
	})
}

func TestLeaversWaitUntilTheLogLinksTheirBranchToTheSuccessors(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, heads := foldedWorld(t, 3, simlog.RFC6962)
		var withholds atomic.Bool
		withholds.Store(true)
		w.behind(refusing(http.StatusInternalServerError, "", func(r *http.Request) bool { return withholds.Load() && isQuestion(r) })).BootAll()
		log.Grow(100)
		w.awaitEdition()
		leavers := w.auditors
		w.succeed(leavers, true)
		time.Sleep(time.Minute)
		for _, name := range slices.Concat(leavers, w.auditors) {
			if status := w.Status(name); status.Ready || !strings.Contains(status.Problem, "hashes") {
				t.Fatalf("%s says ready: %v, with the problem %q", name, status.Ready, status.Problem)
			}
		}
		withholds.Store(false)
		w.dismiss(leavers)
		w.mustHaveRootsOnceReady(heads)
	})
}

func TestSuccessorsTakeTheHashesOfADarkLogWithAPin(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, heads := foldedWorld(t, 3, simlog.Tiles)
		w.amend(w.relays[0], pinning(log.Tree(3000)))
		time.Sleep(time.Minute)
		log.Set(simlog.Dark)
		leavers := w.auditors
		w.succeed(leavers, true)
		w.dismiss(leavers)
		w.mustHaveRootsOnceReady(heads)
	})
}

func TestASoleAuditorThatLeavesRestartsAndWaitsForASuccessor(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _ := unpolledWorld(t, 4, 1)
		w.awaitEdition()
		leaver := w.auditors[0]
		w.step(leaver, func(spec *directory.Spec) {
			spec.Quorum = 0
			for i, node := range spec.Nodes {
				spec.Nodes[i].Leaving = node.Name == leaver
			}
		})
		w.Boot(leaver)
		time.Sleep(time.Minute)
		if status := w.Status(leaver); status.Ready || !strings.Contains(status.Problem, "no auditor") {
			t.Errorf("it says ready: %v, with the problem %q", status.Ready, status.Problem)
		}
	})
}

func TestLeaversWaitUntilTheirPublicHeadsAreCopied(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := unpolledWorldAtRest(t)
		w.mustCosign(w.auditors[0], log.Branch, 500)
		const heads = 40
		for size := range int64(heads) {
			w.call(w.auditors[0], log.Branch, 0, 1000+size)
		}
		hasAll := func(name string) bool { return w.logStatus(name).Unresolved == heads }
		w.everyAuditor(time.Minute, "holds the heads", hasAll)
		leavers := w.auditors
		w.cutFromSuccessors(leavers, "feed.", 45*time.Second)
		w.succeed(leavers, true)
		time.Sleep(40 * time.Second)
		if status := w.Status(leavers[0]); status.Ready || !strings.Contains(status.Problem, "public records") {
			t.Errorf("a leaver says ready: %v, with the problem %q", status.Ready, status.Problem)
		}
		w.dismiss(leavers)
		w.everyAuditor(0, "holds the heads", hasAll)
	})
}

func TestSuccessorsAreReadyOnlyWithTheLeaversPledges(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := unpolledWorldAtRest(t)
		w.mustCosign(w.auditors[0], log.Branch, 500)
		leavers := w.all
		w.cutFromSuccessors(leavers, "pledge.", 30*time.Second)
		w.succeed(leavers, true)
		time.Sleep(20 * time.Second)
		if ready := slices.IndexFunc(w.relays, w.answersReady); ready >= 0 {
			t.Errorf("%s is ready", w.relays[ready])
		}
		w.dismiss(leavers)
	})
}

func TestTheRollHasNodesThatAreLeaving(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _ := unpolledWorldAtRest(t)
		leavers := []string{w.relays[0], w.auditors[0]}
		w.succeed(leavers, true)
		time.Sleep(time.Minute)
		for _, name := range leavers {
			isWell := func(n api.NodeStatus) bool { return n.Name == name && n.Problem == "" }
			if roll := w.Status(w.auditors[0]).Nodes; !slices.ContainsFunc(roll, isWell) {
				t.Errorf("%s is not well in %+v", name, roll)
			}
		}
	})
}

func TestSuccessorsGetReadyWhileALogGrowsFast(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log, heads := foldedWorld(t, 3, kind)
				w.behind(func() front {
					return func(*http.Request) *http.Response {
						log.Grow(37)
						return nil
					}
				}).BootAll()
				time.Sleep(time.Minute)
				leavers := w.auditors
				w.succeed(leavers, true)
				w.dismiss(leavers)
				w.mustHaveRootsOnceReady(heads)
			})
		})
	}
}

func TestAReplacementWaitsForUnlinkedHashesThoughNoHeadWasFolded(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 3, simlog.RFC6962)
		var withholds atomic.Bool
		w.behind(refusing(http.StatusInternalServerError, "", func(r *http.Request) bool { return withholds.Load() && isQuestion(r) })).BootAll()
		time.Sleep(time.Minute)
		polled := w.Open(log.Head().Note)
		log.Grow(1000)
		time.Sleep(time.Minute)
		withholds.Store(true)
		log.Grow(1000)
		replaced := w.auditors[0]
		w.succeed([]string{replaced}, false)
		if time.Sleep(time.Minute); w.answersReady("new-" + replaced) {
			t.Fatal("it is ready without the hashes")
		}
		withholds.Store(false)
		w.mustHaveRootsOnceReady([]head.Head{polled})
	})
}
