package sim_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

// rekeyedWorld has one standing history, which two keys sign.
type rekeyedWorld struct {
	*world
	before, after *simlog.Log
	signer        atomic.Pointer[simlog.Log]
}

func newRekeyedWorld(t *testing.T) *rekeyedWorld {
	w := unstartedRekeyedWorld(t, 3, sim.Log{})
	w.startBusy()
	time.Sleep(20 * time.Second)
	return w
}

func unstartedRekeyedWorld(t *testing.T, auditors int, log sim.Log) *rekeyedWorld {
	const origin = "example.com/log"
	w := &rekeyedWorld{
		before: simlog.New(simlog.Config{Origin: origin, Size: firstSize, KeyOf: "example.com/old-key"}),
		after:  simlog.New(simlog.Config{Origin: origin, Size: firstSize}),
	}
	w.signer.Store(w.before)
	log.Log = w.before
	w.world = newWorld(t, 3, auditors, directory.Timing{}, log)
	w.behind(func() front { return servingHead(func() []byte { return w.signer.Load().Head().Note }) })
	return w
}

func (w *rekeyedWorld) listNewKey(beside ...string) {
	w.amend(w.relays[0], func(spec *directory.Spec) { spec.Logs[0].Key, spec.Logs[0].Keys = w.after.Key(), beside })
	time.Sleep(20 * time.Second)
}

func (w *rekeyedWorld) restartAll() {
	for _, name := range w.all {
		w.Crash(name)
		w.Boot(name)
		time.Sleep(10 * time.Second)
	}
}

// provenEverywhere also fails if a node shows evidence that does not verify.
func (w *rekeyedWorld) provenEverywhere(fork simlog.Head) {
	w.t.Helper()
	for range 2 {
		w.Within(5*time.Minute, "every node proves the fork", sim.Every(w.all, func(name string) bool { return w.Proves(name, w.Open(fork.Note)) }))
		w.restartAll()
	}
}

func TestAForkUnderANewKeyIsSetAgainstAHeadUnderThatKey(t *testing.T) {
	for _, order := range []string{"the log signs anew first", "the fork comes first", "both keys are listed for a while"} {
		t.Run(order, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w := newRekeyedWorld(t)
				fork := oldFork(w.after, 234_567)
				if order == "the log signs anew first" {
					w.signer.Store(w.after)
				}
				if order == "both keys are listed for a while" {
					w.listNewKey(w.before.Key())
					w.mustGive(w.relays[0], fork)
					w.exposed(5*time.Minute, fork)
					w.listNewKey()
				} else {
					w.listNewKey()
					w.mustGive(w.relays[0], fork)
					w.held(5*time.Minute, fork)
				}
				w.signer.Store(w.after)
				w.provenEverywhere(fork)
			})
		})
	}
}

func TestAHeadUnderARemovedKeyHidesNoForkUnderTheListedOne(t *testing.T) {
	for _, proven := range []bool{true, false} {
		for _, restart := range []bool{true, false} {
			t.Run(fmt.Sprintf("proven=%v,restart=%v", proven, restart), func(t *testing.T) {
				simulate(t, func(t *testing.T) {
					w := newRekeyedWorld(t)
					first := oldFork(w.before, 234_567)
					if !proven {
						w.before.Set(simlog.Dark)
					}
					w.mustGive(w.relays[0], first)
					if w.held(5*time.Minute, first); proven {
						w.exposed(5*time.Minute, first)
					}
					w.signer.Store(w.after)
					if w.listNewKey(); restart {
						w.restartAll()
					}
					w.before.Set()
					fork := oldFork(w.after, 234_567)
					w.mustGive(w.relays[0], fork)
					w.provenEverywhere(fork)
					for _, name := range w.auditors {
						if open := w.logStatus(name).Unresolved; open != 0 {
							t.Errorf("%s counts %d unresolved heads", name, open)
						}
					}
				})
			})
		}
	}
}

func TestAForkHandedInUnderTwoListedKeysOutlivesTheFirst(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newRekeyedWorld(t)
		first, second := oldFork(w.before, 234_567), oldFork(w.after, 234_567)
		w.listNewKey(w.before.Key())
		w.mustGive(w.relays[0], first)
		w.exposed(5*time.Minute, first)
		w.mustGive(w.relays[0], second)
		time.Sleep(time.Minute)
		w.signer.Store(w.after)
		w.listNewKey()
		time.Sleep(5 * time.Minute)
		if !w.Proves(w.auditors[0], w.Open(second.Note)) {
			t.Error("only the signature under the removed key was kept")
		}
		w.mustGive(w.relays[0], second)
		w.provenEverywhere(second)
	})
}

func TestAnUnresolvedForkUnderTwoListedKeysOutlivesEither(t *testing.T) {
	for _, dropped := range []string{"old", "new"} {
		for _, wiped := range []bool{false, true} {
			t.Run(fmt.Sprintf("dropped=%s,wiped=%v", dropped, wiped), func(t *testing.T) {
				simulate(t, func(t *testing.T) {
					w := newRekeyedWorld(t)
					w.listNewKey(w.before.Key())
					w.before.Set(simlog.Dark)
					for _, signer := range []*simlog.Log{w.before, w.after} {
						fork := oldFork(signer, 234_567)
						w.mustGive(w.relays[0], fork)
						w.held(5*time.Minute, fork)
						time.Sleep(time.Minute)
					}
					if wiped { // Only the safes have it then.
						for _, name := range w.auditors {
							w.Crash(name)
						}
						for _, name := range w.auditors {
							w.wipe(name)
						}
						time.Sleep(2 * time.Minute)
					}
					kept := map[string]*simlog.Log{"old": w.after, "new": w.before}[dropped]
					w.signer.Store(kept)
					w.amend(w.relays[0], func(spec *directory.Spec) { spec.Logs[0].Key, spec.Logs[0].Keys = kept.Key(), nil })
					w.before.Set()
					w.provenEverywhere(oldFork(kept, 234_567))
				})
			})
		}
	}
}

func TestEvidenceSetsAForkAgainstARegularHeadIfThereIsOne(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: firstSize})
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
		var served atomic.Pointer[[]byte]
		w.behind(func() front {
			return servingHead(func() []byte {
				if note := served.Load(); note != nil {
					return *note
				}
				return nil
			})
		}).startBusy()
		time.Sleep(20 * time.Second)
		served.Store(new(log.Sign(log.Grow(5).Size, "a\ttab").Note))
		w.Within(time.Minute, "the irregular head is the newest", sim.Every(w.all, func(name string) bool { return w.logStatus(name).Size == firstSize+5 }))
		fork := oldFork(log, 234_567)
		w.mustGive(w.relays[0], fork)
		w.exposed(time.Minute, fork)
		for _, name := range w.auditors {
			if w.Forks(name)[0].Heads()[1].IsIrregular() {
				t.Errorf("the evidence of %s has the irregular head", name)
			}
		}
	})
}

func TestAForkAboveTheTipOutlivesTheKeyOfItsOpponent(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const origin = "example.com/log"
		before := simlog.New(simlog.Config{Origin: origin, Size: 3000, KeyOf: "example.com/old-key"})
		w := &rekeyedWorld{before: before, after: simlog.New(simlog.Config{Origin: origin, Size: 3000})}
		w.world = newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: before, NoURL: true}).startBusy()
		time.Sleep(10 * time.Second)
		w.mustCosign(w.auditors[0], before.Branch, 3000)
		w.listNewKey(before.Key())
		hidden := w.after.Fork("victim", 50)
		w.call(w.auditors[0], hidden, 3000, 5000)
		w.exposed(time.Minute, hidden.Sign(5000))
		w.listNewKey()
		w.mustCosign(w.auditors[0], w.after.Branch, 3100)
		w.provenEverywhere(hidden.Sign(5000))
	})
}

func TestAHistoryThatIsRewrittenUnderANewKeyIsNotPassedOverInSilence(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const origin = "example.com/log"
		before := simlog.New(simlog.Config{Origin: origin, Size: 3000, KeyOf: "example.com/old-key"})
		w := &rekeyedWorld{before: before, after: simlog.New(simlog.Config{Origin: origin, Size: 3000})}
		var served atomic.Value
		served.Store(before.Head().Note)
		w.world = newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: before})
		w.behind(func() front { return servingHead(func() []byte { note, _ := served.Load().([]byte); return note }) }).BootAll()
		time.Sleep(20 * time.Second)
		w.listNewKey()
		before.Grow(1000)
		before.Show(before.Fork("rewritten", 50))
		fork := w.after.Fork("rewritten", 50).Sign(4000)
		served.Store(fork.Note)
		w.everyAuditor(time.Minute, "tells of the conflict", func(name string) bool { return strings.Contains(w.Status(name).Problem, origin) })
		served.Store(w.after.Sign(3000).Note)
		before.Show(before.Branch)
		w.exposed(5*time.Minute, fork)
		w.everyAuditor(time.Minute, "has no problem", func(name string) bool { return w.Status(name).Problem == "" })
	})
}

func TestEachLogThatCallsWithARewrittenHistoryUnderANewKeyIsNamed(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var before []sim.Log
		after := map[string]*simlog.Log{}
		for _, origin := range []string{"example.com/a", "example.com/b"} {
			before = append(before, sim.Log{Log: simlog.New(simlog.Config{Origin: origin, Size: 3000, KeyOf: origin + "/old-key"}), NoURL: true})
			after[origin] = simlog.New(simlog.Config{Origin: origin, Size: 3000})
		}
		w := newWorld(t, 3, 3, directory.Timing{}, before...)
		w.BootAll()
		time.Sleep(10 * time.Second)
		for _, log := range before {
			w.mustCosign(w.auditors[0], log.Branch, 3000)
		}
		time.Sleep(10 * time.Second)
		w.amend(w.relays[0], func(spec *directory.Spec) {
			for i, log := range spec.Logs {
				spec.Logs[i].Key = after[log.Origin].Key()
			}
		})
		time.Sleep(20 * time.Second)
		for origin, log := range after {
			w.call(w.auditors[0], log.Fork("rewritten", 50), 3000, 4000)
			w.everyAuditor(time.Minute, "names "+origin+" in what starts an alert's episode", func(name string) bool {
				cause, _, _ := strings.Cut(w.Status(name).Problem, ":")
				return strings.Contains(cause, origin)
			})
		}
	})
}
