package sim_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

// cutFromAuditors leaves an auditor only the relays.
func (w *world) cutFromAuditors(name string) {
	w.Net.Partition(func(from, to string) bool {
		return slices.Contains(w.auditors, from) && slices.Contains(w.auditors, to) && (from == name) != (to == name)
	})
}

// beginUnasked gives an auditor a branch without a vote, as a store of an earlier release may have it.
func (w *world) beginUnasked(auditor string, first simlog.Head) {
	h := w.Open(first.Note)
	w.Node(auditor).Auditor.Judge.Mirrors.Of(h.LogID()).Adopt(h)
}

// beginApart leaves two auditors on two branches. The keys say whether a side is the forked one.
func (w *world) beginApart(called map[bool]string, branches map[bool]*simlog.Branch, first map[bool]int64) bool {
	for side, auditor := range called {
		w.beginUnasked(auditor, branches[side].Sign(first[side]))
	}
	return w.callApart(called, branches, first)
}

// callApart calls two auditors at one moment, so that neither can have heard of the other. It
// reports whether each has begun at its call.
func (w *world) callApart(called map[bool]string, branches map[bool]*simlog.Branch, first map[bool]int64) bool {
	var calling sync.WaitGroup
	for side, auditor := range called {
		calling.Go(func() { w.call(auditor, branches[side], 0, first[side]) })
	}
	calling.Wait()
	return w.logStatus(called[false]).Size == first[false] && w.logStatus(called[true]).Size == first[true]
}

// holdRivals checks that every auditor has both heads, never both as consistent, and evidence only if there can be any.
func (w *world) holdRivals(honest, forked simlog.Head, provable bool) {
	for _, auditor := range w.auditors {
		verdicts := []string{w.Verdict(auditor, w.Open(honest.Note)), w.Verdict(auditor, w.Open(forked.Note))}
		if slices.Contains(verdicts, "") || isForIt(verdicts[0]) && isForIt(verdicts[1]) {
			w.t.Errorf("%s has the verdicts %q", auditor, verdicts)
		}
		if pieces := len(w.Forks(auditor)); (pieces > 0) != provable {
			w.t.Errorf("%s has %d pieces of evidence", auditor, pieces)
		}
	}
}

// laterCall is a witness call of one side's history. It goes to that side's auditor, or else is refused by the other's.
type laterCall struct {
	forked, crosses bool
	old, size       int64
}

// The histories part at entry 100, and the honest one begins at size 500. Every proof from a size
// above 512 gives the root at 512, and so does one from 500 to above it.
func TestTwoBranchesThatBeganApartAreAForkOnceTheirHashesShowIt(t *testing.T) {
	for name, c := range map[string]struct {
		forkSize int64
		calls    []laterCall
		provable bool
	}{
		"one size":                    {500, nil, true},
		"two sizes and no proof":      {600, nil, false},
		"proofs that share no size":   {600, []laterCall{{old: 500, size: 503}, {forked: true, old: 600, size: 800}}, false},
		"a proof through the other":   {504, []laterCall{{old: 500, size: 700}}, true},
		"a proof through the first":   {498, []laterCall{{forked: true, old: 498, size: 510}}, true},
		"honest proof first":          {600, []laterCall{{old: 500, size: 700}, {forked: true, old: 600, size: 800}}, true},
		"forked proof first":          {600, []laterCall{{forked: true, old: 600, size: 800}, {old: 500, size: 700}}, true},
		"refused proof last":          {600, []laterCall{{forked: true, old: 600, size: 800}, {crosses: true, old: 500, size: 700}}, true},
		"refused proof first":         {600, []laterCall{{crosses: true, old: 500, size: 700}, {forked: true, old: 600, size: 800}}, true},
		"refused proof of a high one": {600, []laterCall{{crosses: true, old: 520, size: 530}, {forked: true, old: 600, size: 800}}, true},
		"both proofs refused":         {600, []laterCall{{crosses: true, old: 520, size: 530}, {forked: true, crosses: true, old: 610, size: 800}}, true},
	} {
		for when, heals := range map[string]time.Duration{"after the heal": 0, "before the heal": time.Minute, "long before the heal": 15 * time.Minute} {
			t.Run(name+", "+when, func(t *testing.T) {
				simulate(t, func(t *testing.T) {
					w, log := unpolledWorldAtRest(t)
					branches := map[bool]*simlog.Branch{false: log.Branch, true: log.Fork("fork", 100)}
					called := map[bool]string{false: w.auditors[0], true: w.auditors[1]}
					first := map[bool]int64{false: 500, true: c.forkSize}
					w.cutFromAuditors(called[true])
					time.Sleep(20 * time.Second)
					if !w.beginApart(called, branches, first) {
						t.Fatal("the auditors have not begun at their first calls")
					}
					if heals == 0 {
						w.Net.Partition(nil)
						time.Sleep(30 * time.Second)
					}
					for _, call := range c.calls {
						w.call(called[call.forked != call.crosses], branches[call.forked], call.old, call.size)
						time.Sleep(5 * time.Second)
					}
					time.Sleep(heals)
					w.Net.Partition(nil)
					time.Sleep(30 * time.Second)
					w.holdRivals(log.Sign(500), branches[true].Sign(c.forkSize), c.provable)
				})
			})
		}
	}
}

func unpolledWorldAtRest(t *testing.T) (*world, *simlog.Log) {
	log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 500})
	w := newWorld(t, 4, 3, directory.Timing{}, sim.Log{Log: log, NoURL: true})
	w.BootAll()
	time.Sleep(10 * time.Second)
	return w, log
}

func TestAnAuditorThatReachesOnlyRelaysTakesNoForkForItsBranch(t *testing.T) {
	for _, before := range []time.Duration{0, 20 * time.Second} {
		for _, after := range []time.Duration{100 * time.Millisecond, 3 * time.Second, time.Minute} {
			t.Run(fmt.Sprint(before, " cut off, called ", after, " later"), func(t *testing.T) {
				simulate(t, func(t *testing.T) {
					w, log := unpolledWorldAtRest(t)
					subject, fork := w.auditors[1], log.Fork("fork", 100)
					w.cutFromAuditors(subject)
					time.Sleep(before)
					w.Within(time.Minute, "size 500 is cosigned", func() bool { return w.cosign(w.auditors[0], log.Branch, 500) })
					time.Sleep(after)
					for range 5 {
						if w.cosign(subject, fork, 600) {
							t.Fatal("the fork is cosigned")
						}
					}
					w.Net.Partition(nil)
					time.Sleep(30 * time.Second)
					w.followsTheCosignedBranch(subject, log, fork.Sign(600))
				})
			})
		}
	}
}

func TestAuditorsThatReplaceAllOthersTakeNoForkForTheirBranch(t *testing.T) {
	for _, count := range []int{1, 3} {
		t.Run(fmt.Sprint(count, " auditors"), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 500})
				w := newWorld(t, 4, 2*count, directory.Timing{}, sim.Log{Log: log, NoURL: true})
				nodes, former, later := w.Directory().Spec().Nodes, w.auditors[:count], w.auditors[count:]
				leaveOut := func(names []string) *directory.Directory {
					return w.Amend(func(spec *directory.Spec) {
						spec.Quorum = 1
						spec.Nodes = slices.DeleteFunc(slices.Clone(nodes), func(n directory.Node) bool { return slices.Contains(names, n.Name) })
					})
				}
				leaveOut(later)
				w.BootAll()
				w.Traffic(w.relays[:2], 60)
				fork := w.cosignThenFork(former[0], log)
				for _, name := range former {
					w.Crash(name)
				}
				d := leaveOut(former)
				for _, name := range w.relays {
					_ = w.Node(name).Env.Directory.Offer(d.Bytes()) // Another node may have been faster.
				}
				for _, name := range later {
					w.Boot(name)
				}
				time.Sleep(20 * time.Second)
				w.mustGive(w.relays[0], log.Fork("second victim", 100).Sign(650))
				time.Sleep(time.Minute)
				for _, name := range later {
					if size := w.logStatus(name).Size; size != 500 {
						t.Fatalf("%s has begun at size %d", name, size)
					}
				}
				w.followsTheCosignedBranch(later[0], log, fork)
			})
		})
	}
}

func TestFirstCallsAtOneMomentBeginOneBranch(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := unpolledWorldAtRest(t)
		w.cutFromAuditors(w.auditors[1])
		if w.callApart(map[bool]string{false: w.auditors[0], true: w.auditors[1]},
			map[bool]*simlog.Branch{false: log.Branch, true: log.Fork("fork", 100)}, map[bool]int64{false: 500, true: 600}) {
			t.Error("two auditors follow two branches")
		}
	})
}
