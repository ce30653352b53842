package sim_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

var operatorSeeds = flag.Uint64("operator-seeds", 2, "how many seeds the random operator plays")

// The operator takes each step at the very moment when all nodes say ready.
func TestARandomOperatorLosesNothing(t *testing.T) {
	needLong(t)
	for seed := range *operatorSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				o := newOperator(t, seed)
				for range 6 {
					o.handIn()
					o.setOutage(anyOf(o, [][]simlog.Quirk{nil, nil, {simlog.Dark}, {simlog.Withhold}})...)
					o.polled.Grow(300)
					anyOf(o, operatorSteps)(o)
					o.awaitReady()
					if o.random.IntN(2) == 0 {
						anyOf(o, disasters)(o)
						o.awaitReady()
					}
					o.offerSecondBranch()
					if o.random.IntN(3) == 0 {
						o.bringCrowds()
					}
				}
				o.checkNothingIsLost()
			})
		})
	}
}

// An operator runs a network of three zones as the docs allow.
type operator struct {
	*world
	random *rand.Rand
	began  time.Time
	// polled has the heads and forks. witnessed has no URL, and so only its cosigned branch.
	polled, witnessed *simlog.Log
	underSecondKey    *simlog.Log
	hasOutage         bool
	// Each acknowledged honest head has a size of its own. A rival of it is provable without the log.
	honest     map[int64]head.Head
	unrivalled []int64
	lastSize   int64
	forks      []simlog.Head
	rekeys     map[string]int
	backups    map[string]*kv.Memory
	// lastRelay has the newest heads, so most faults are aimed at it.
	lastRelay string
	joined    int
}

const cosignedSize = 500

func newOperator(t *testing.T, seed uint64) *operator {
	o := &operator{random: rand.New(rand.NewPCG(seed, 40)), began: time.Now(), rekeys: map[string]int{}, honest: map[int64]head.Head{}}
	o.polled = simlog.New(simlog.Config{Origin: "example.com/log", Size: 1_000_150, API: anyOf(o, []simlog.API{simlog.Tiles, simlog.RFC6962})})
	config := o.polled.Config()
	config.KeyOf = "example.com/second-key"
	o.underSecondKey = simlog.New(config)
	o.witnessed = simlog.New(simlog.Config{Origin: "example.com/witnessed", Size: 1000})
	o.world = newWorld(t, anyOf(o, []int{6, 9, 12}), anyOf(o, []int{3, 6}), directory.Timing{Window: shortWindow, Poll: 10 * time.Second},
		sim.Log{Log: o.polled}, sim.Log{Log: o.witnessed, NoURL: true})
	o.Amend(func(spec *directory.Spec) {
		spec.Placement = directory.Placement{}
		for i := range spec.Nodes {
			spec.Nodes[i].Zone = fmt.Sprint("zone-", i%3)
		}
	})
	o.Prepare = func(env *host.Env) {
		if count := o.rekeys[env.Self]; count > 0 {
			env.Key, env.OldKey = nodeKey(env.Self, count), nodeKey(env.Self, count-1)
		}
	}
	o.BootAll()
	time.Sleep(10 * time.Second)
	o.backups = o.backUp(o.all)
	for _, name := range o.auditors {
		o.mustCosign(name, o.witnessed.Branch, cosignedSize)
		time.Sleep(time.Second)
	}
	o.foldHeads(8)
	return o
}

func anyOf[T any](o *operator, choices []T) T { return choices[o.random.IntN(len(choices))] }

func (o *operator) some(names []string, count int) []string {
	names = slices.Clone(names)
	o.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names[:count]
}

func (o *operator) note(format string, args ...any) {
	o.t.Helper()
	o.t.Logf("%v: %s", time.Since(o.began).Round(time.Second), fmt.Sprintf(format, args...))
}

// nextHonestHead is far from all before it, so that no tile serves two.
func (o *operator) nextHonestHead() head.Head {
	o.lastSize += 9000
	o.honest[o.lastSize] = o.Open(signOld(o.polled.Branch, o.lastSize).Note)
	return o.honest[o.lastSize]
}

func (o *operator) foldHeads(count int) {
	var heads []head.Head
	for range count {
		heads = append(heads, o.nextHonestHead())
		o.unrivalled = append(o.unrivalled, o.lastSize)
	}
	o.acknowledge(heads...)
	o.bringCrowds()
	o.allFound(time.Minute, heads)
	o.Within(3*shortWindow, "the heads are folded", func() bool {
		return !slices.ContainsFunc(heads, func(h head.Head) bool { return o.copies(h) > 0 })
	})
}

// acknowledge tries relays, as a client does, until one has taken all the heads.
func (o *operator) acknowledge(heads ...head.Head) {
	o.Within(2*time.Minute, "a relay acknowledges", func() bool {
		o.lastRelay = anyOf(o, o.relays)
		return !slices.ContainsFunc(o.HandInAll(o.lastRelay, o.NewClient(), heads...), func(r api.Result) bool { return r.Status != api.Durable })
	})
}

func (o *operator) nextFork() head.Head {
	fork := oldFork(o.polled, o.unrivalled[0])
	if o.polled.Config().API == simlog.Tiles {
		_, secondLine, _ := bytes.Cut(oldFork(o.underSecondKey, fork.Size).Note, []byte("\n\n"))
		fork.Note = slices.Concat(fork.Note, secondLine)
	}
	o.unrivalled, o.forks = o.unrivalled[1:], append(o.forks, fork)
	return o.Open(fork.Note)
}

// handIn leaves a fork and an honest head waiting for a crowd, in a small parcel or a large one.
func (o *operator) handIn() {
	heads := []head.Head{o.nextFork(), o.nextHonestHead()}
	if o.random.IntN(2) == 0 {
		heads = append(heads, o.oldHeads(o.polled, o.lastSize+1, 1, 110)...)
	}
	o.unrivalled = append(o.unrivalled, o.lastSize)
	o.acknowledge(heads...)
	o.note("%s takes %d heads, with the fork at %d and the honest head at %d", o.lastRelay, len(heads), heads[0].Size(), o.lastSize)
}

func (o *operator) bringCrowds() {
	o.note("crowds come")
	for range 3 {
		for _, name := range o.relays {
			o.Crowd(name, 60)
		}
		time.Sleep(time.Second)
	}
}

func (o *operator) setOutage(quirks ...simlog.Quirk) {
	o.note("the log's quirks: %v", quirks)
	o.hasOutage = len(quirks) > 0
	o.polled.Set(quirks...)
}

// awaitReady ends the log's outage if that holds readiness up: only the log can link some hashes.
func (o *operator) awaitReady(leavers ...string) {
	o.t.Helper()
	names := slices.Concat(o.all, leavers)
	allReady := sim.Every(names, o.readyUnderLastEdition)
	if o.hasOutage && !comesTrue(2*time.Minute, allReady) {
		o.setOutage()
	}
	if comesTrue(10*time.Minute, allReady) {
		return
	}
	for _, name := range slices.DeleteFunc(names, o.readyUnderLastEdition) {
		status := o.Status(name)
		o.t.Errorf("%s stays unready, with edition %d, the refill %+v and the problem %q", name, status.Directory, status.Refill, status.Problem)
	}
	o.t.FailNow()
}

func (o *operator) offerSecondBranch() {
	for _, name := range o.auditors {
		if o.cosign(name, o.witnessed.Fork("victim", 100), cosignedSize+100) {
			o.t.Fatalf("%s has cosigned a second branch", name)
		}
	}
}

// checkNothingIsLost rivals each honest head that is left. With the log dark, a fork is proven only if both sides were kept.
func (o *operator) checkNothingIsLost() {
	o.setOutage(simlog.Dark)
	for len(o.unrivalled) > 0 {
		o.acknowledge(o.nextFork())
	}
	o.Traffic(o.relays, 60)
	var unproven []string
	comesTrue(10*time.Minute, func() bool {
		time.Sleep(10 * time.Second)
		unproven = nil
		for _, fork := range o.forks {
			h := o.Open(fork.Note)
			if lacking := slices.DeleteFunc(slices.Clone(o.auditors), func(name string) bool { return o.Proves(name, h) }); len(lacking) > 0 {
				unproven = append(unproven, fmt.Sprintf("the fork at %d is not proven by %v: it is %q, and its rival %q",
					fork.Size, lacking, o.Verdict(lacking[0], h), o.Verdict(lacking[0], o.honest[fork.Size])))
			}
		}
		return unproven == nil
	})
	for _, line := range unproven {
		o.t.Error(line)
	}
}
