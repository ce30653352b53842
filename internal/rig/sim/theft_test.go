package sim_test

import (
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// theft is a log whose key is stolen at size 2000, and which is back with a new one at 2200.
type theft struct {
	*world
	stolen, log *simlog.Log
	isBack      atomic.Bool
}

func forEachTheft(t *testing.T, test func(*testing.T, *theft)) {
	const origin = "example.com/log"
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w := &theft{
					stolen: simlog.New(simlog.Config{Origin: origin, API: kind, Size: 2000, KeyOf: "example.com/stolen-key"}),
					log:    simlog.New(simlog.Config{Origin: origin, API: kind, Size: 2200}),
				}
				w.world = newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: w.stolen})
				w.behind(func() front {
					return func(r *http.Request) *http.Response {
						if !w.isBack.Load() {
							return nil
						}
						return answerTo(w.log, "auditor", r)
					}
				})
				w.BootAll()
				time.Sleep(10 * time.Second)
				test(t, w)
			})
		})
	}
}

func (w *theft) mirrorOf(name string) *mirror.Mirror {
	return w.Node(name).Auditor.Judge.Mirrors.Of(w.Directory().Logs().All()[0].ID())
}

// learn gives each auditor the hashes of some trees, which is all that stays of a folded head.
func (w *theft) learn(trees ...head.Tree) {
	for _, name := range w.auditors {
		for _, tree := range trees {
			must.Do(w.mirrorOf(name).Fetch(w.t.Context(), tree))
		}
	}
}

// mislead has the auditors follow the thief, and learn its roots of some sizes. Then the keeper lists the new key and pins the true tree.
func (w *theft) mislead(tip int64, learned ...int64) {
	thief := w.stolen.Fork("thief", 2000).Lead(tip - 2000)
	for _, name := range w.auditors {
		w.stolen.Show(thief, name)
	}
	w.everyAuditor(time.Minute, "follows the thief", func(name string) bool { return w.logStatus(name).Size == tip })
	time.Sleep(5 * time.Second)
	for _, size := range learned {
		w.learn(thief.Tree(size))
	}
	w.stolen.Set(simlog.Dark)
	w.amend(w.relays[0], func(spec *directory.Spec) {
		spec.Logs[0].Key, spec.Logs[0].Keys = w.log.Key(), nil
		pinning(w.log.Tree(2200))(spec)
	})
	w.awaitEdition()
}

func (w *theft) restartAtThePin() {
	for _, name := range w.auditors {
		w.Boot(name)
	}
	time.Sleep(10 * time.Second)
	w.log.Grow(100)
	w.isBack.Store(true)
	w.everyAuditor(2*time.Minute, "follows the log", func(name string) bool { return w.logStatus(name).Size == 2300 })
}

func TestAForkThatWasConsistentWithAThiefsBranchIsProvenAfterThePin(t *testing.T) {
	forEachTheft(t, func(_ *testing.T, w *theft) {
		w.mislead(2100, 2080, 2090)
		fork := w.log.Fork("thief", 2000).Sign(2080)
		w.giveAmongCrowds(fork)
		w.allFind(time.Minute, fork, api.Consistent)
		w.restartAtThePin()
		w.exposed(time.Minute, fork)
		w.allFind(time.Minute, fork, api.Conflicting)
	})
}

func TestAForkThatOnlyItsHomesKeepIsProvenAfterThePin(t *testing.T) {
	forEachTheft(t, func(_ *testing.T, w *theft) {
		w.mislead(2100, 2080, 2090)
		fork := w.log.Fork("thief", 2000).Sign(2080)
		w.keepAtHomes(fork)
		w.allFind(time.Minute, fork, api.Consistent)
		w.restartAtThePin()
		w.exposed(time.Minute, fork)
	})
}

func TestATrueHeadThatConflictedWithAThiefsBranchIsConsistentAfterThePin(t *testing.T) {
	forEachTheft(t, func(_ *testing.T, w *theft) {
		w.mislead(2100, 2080, 2090)
		fork, honest := w.log.Fork("thief", 2000).Sign(2090), w.log.Sign(2080)
		w.giveAmongCrowds(fork)
		w.allFind(time.Minute, fork, api.Consistent)
		w.giveAmongCrowds(honest)
		w.allFind(time.Minute, honest, api.Conflicting)
		w.restartAtThePin()
		w.allFind(time.Minute, honest, api.Consistent)
		w.allFind(time.Minute, fork, api.Conflicting)
	})
}

func TestTrueHashesOutliveAThiefsBranch(t *testing.T) {
	for _, size := range []int64{2010, 2100, 70_000} {
		t.Run(fmt.Sprint("thief at ", size), func(t *testing.T) {
			forEachTheft(t, func(t *testing.T, w *theft) {
				trees := []head.Tree{w.log.Tree(1200), w.log.Tree(1700), w.log.Tree(1900), w.log.Tree(1999)}
				w.learn(trees...)
				w.mislead(size)
				w.restartAtThePin()
				w.everyAuditor(time.Minute, "has the true roots", func(name string) bool {
					return !slices.ContainsFunc(trees, func(tree head.Tree) bool {
						root, _ := w.mirrorOf(name).RootAt(tree.N)
						return root != tree.Hash
					})
				})
			})
		})
	}
}

func TestTrueHashesOfALogWithNoURLOutliveAThiefsBranch(t *testing.T) {
	for _, tip := range []int64{2010, 2100, 70_000} {
		t.Run(fmt.Sprint("thief at ", tip), func(t *testing.T) {
			simulate(t, func(t *testing.T) { recoverWithNoURL(t, tip) })
		})
	}
}

func recoverWithNoURL(t *testing.T, thiefsTip int64) {
	const origin = "example.com/log"
	stolen := simlog.New(simlog.Config{Origin: origin, KeyOf: "example.com/stolen-key"})
	log := simlog.New(simlog.Config{Origin: origin, Size: 2200})
	w := &theft{world: newWorld(t, 3, 1, directory.Timing{}, sim.Log{Log: stolen, NoURL: true})}
	w.BootAll()
	auditor, sizes := w.auditors[0], []int64{700, 1200, 1900, 1999}
	for _, size := range sizes {
		w.mustCosign(auditor, stolen.Branch, size)
	}
	w.mustCosign(auditor, stolen.Fork("thief", 2000), thiefsTip)
	w.Amend(func(spec *directory.Spec) {
		spec.Logs[0].Key = log.Key()
		pinning(log.Tree(2200))(spec)
		at := slices.IndexFunc(spec.Nodes, func(n directory.Node) bool { return n.Name == auditor })
		spec.Nodes[at].Key = hosttest.Node("new "+auditor, directory.Auditor).Key
	})
	w.Prepare = func(env *host.Env) {
		if env.Self == auditor { // Its old key is pledged to the thief.
			env.Key, env.KeyIsNew = hosttest.Key("new "+auditor), true
		}
	}
	for _, name := range w.all {
		w.Boot(name)
	}
	time.Sleep(10 * time.Second)
	w.giveAmongCrowds(log.Head())
	w.Within(time.Minute, "the branch begins at the pin", func() bool { return w.logStatus(auditor).Size == 2200 })
	for range 20 {
		time.Sleep(30 * time.Second)
		w.mustCosign(auditor, log.Branch, log.Grow(1).Size)
	}
	for _, size := range sizes {
		if root, _ := w.mirrorOf(auditor).RootAt(size); root != log.Root(size) {
			t.Errorf("the auditor lacks the root of the true head that it cosigned at %d", size)
		}
	}
}

func TestRunningAuditorsFollowThePinPastAThief(t *testing.T) {
	for _, size := range []int64{2100, 70_000} {
		t.Run(fmt.Sprint("thief at ", size), func(t *testing.T) {
			forEachTheft(t, func(t *testing.T, w *theft) {
				w.learn(w.log.Tree(1700))
				w.mislead(size, 2080)
				fork := w.log.Fork("thief", 2000).Sign(2080)
				w.giveAmongCrowds(fork)
				w.allFind(time.Minute, fork, api.Consistent)
				next := w.log.Grow(100)
				w.isBack.Store(true)
				w.allFind(2*time.Minute, next, api.Consistent)
				w.allFind(time.Minute, fork, api.Conflicting)
				for _, name := range w.auditors {
					if root, _ := w.mirrorOf(name).RootAt(1700); root != w.log.Root(1700) {
						t.Errorf("%s has lost a true root", name)
					}
				}
			})
		})
	}
}

func TestAForkThatWasFoldedOnAThiefsBranchIsProvenAfterThePin(t *testing.T) {
	t.Run("public", func(t *testing.T) { foldOnAThiefsBranch(t, (*theft).giveAmongCrowds) })
	t.Run("only at its homes", func(t *testing.T) { foldOnAThiefsBranch(t, (*theft).keepAtHomes) })
}

func (w *theft) keepAtHomes(fork simlog.Head) {
	node := w.Node(w.auditors[0])
	h, judge := must.Get(node.Env.Directory.Get().Logs().Open(fork.Note)), node.Auditor.Judge
	judge.Homes.Keep(w.t.Context(), []home.Judged{{Head: h, Bridge: judge.BridgeOf(h)}})
}

func foldOnAThiefsBranch(t *testing.T, bring func(*theft, simlog.Head)) {
	forEachTheft(t, func(_ *testing.T, w *theft) {
		w.Amend(func(spec *directory.Spec) {
			spec.Timing.Window, spec.Logs[0].Keys = time.Minute, []string{w.log.Key()}
		})
		w.BootAll()
		thief, fork := w.stolen.Fork("thief", 2000).Lead(50), w.log.Fork("thief", 2000).Sign(2020)
		w.stolen.Show(thief, w.auditors...)
		time.Sleep(10 * time.Second)
		w.learn(thief.Tree(fork.Size))
		bring(w, fork)
		w.allFind(time.Minute, fork, api.Consistent)
		for lead := range int64(20) { // The latest heads are never folded.
			thief.Lead(51 + lead)
			time.Sleep(3 * time.Second)
		}
		w.allFind(5*time.Minute, fork, "")
		w.mislead(2100)
		w.restartAtThePin()
		w.exposed(2*time.Minute, fork)
	})
}
