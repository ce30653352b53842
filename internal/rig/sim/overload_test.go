package sim_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// overload is a network whose auditors are so slow that few heads overload it.
type overload struct {
	*world
	log, forking *simlog.Log
	processors   sim.Processors
	random       *rand.Rand
	honest       []string
	size         int64
	calm         float64 // heads a second

	watching     sync.WaitGroup
	handing      sync.WaitGroup
	mu           sync.Mutex
	acknowledged []head.Head
}

// newOverload has one liar among twenty relays.
func newOverload(t *testing.T, relays, auditors int, verification time.Duration) *overload {
	o := &overload{
		log:        simlog.New(simlog.Config{Origin: "example.com/log", Size: firstSize, KeepRequests: -1}),
		forking:    simlog.New(simlog.Config{Origin: "example.com/forking", Size: firstSize, KeepRequests: -1}),
		processors: sim.Processors{}, random: rand.New(rand.NewPCG(1, 2)), size: 2_000_000, calm: float64(auditors) / verification.Seconds() / 16,
	}
	// A call that outlives its node, as a pledge's may, still sleeps in a processor's queue once all have stopped.
	t.Cleanup(func() { time.Sleep(time.Hour) })
	o.world = newWorld(t, relays, auditors, directory.Timing{}, sim.Log{Log: o.log}, sim.Log{Log: o.forking})
	o.processors.Add(o.auditors, sim.Costs{Verification: verification, Message: 20 * time.Microsecond})
	o.Prepare = o.processors.Prepare
	o.BootAll()
	for i, name := range o.relays {
		if i%20 == 19 {
			o.TwoFaced(name)
		} else {
			o.honest = append(o.honest, name)
		}
	}
	o.Traffic(o.honest[:relays/10+2], 60)
	time.Sleep(3 * time.Second)
	return o
}

// load hands in new old heads, at relays of Zipf's popularity.
func (o *overload) load(perSecond float64, length time.Duration) {
	const headsOfClient = 4
	popularity := rand.NewZipf(o.random, 1.01, 1, uint64(len(o.honest)-1))
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(time.Duration(headsOfClient / perSecond * float64(time.Second))) {
		relay, heads := o.honest[popularity.Uint64()], o.oldHeads(o.log, o.size, 131, headsOfClient)
		o.size += 131 * headsOfClient
		o.handing.Go(func() {
			results := o.HandInAll(relay, o.NewClient(), heads...)
			o.mu.Lock()
			defer o.mu.Unlock()
			for i, result := range results {
				if result.Status == api.Durable {
					o.acknowledged = append(o.acknowledged, heads[i])
				}
			}
		})
	}
	o.handing.Wait()
}

// progress counts the acknowledged heads that auditors keep, and the seconds of work that all auditors have had.
func (o *overload) progress() (kept, work float64) {
	for _, h := range o.acknowledged {
		if o.copies(h) >= 3 {
			kept++
		}
	}
	for _, p := range o.processors {
		work += p.Busy().Seconds()
	}
	return kept, work
}

// capacity is how many heads a second the auditors could take, at what one costs in calm.
func (o *overload) capacity() float64 {
	_, before := o.progress()
	o.load(o.calm, 4*time.Second)
	time.Sleep(3 * time.Second)
	kept, after := o.progress()
	return float64(len(o.auditors)) * kept / (after - before)
}

// wantNoBlame fails if an auditor takes its own slowness for the honest log's, or for a peer's forgery.
func (o *overload) wantNoBlame() {
	o.t.Helper()
	for _, name := range o.auditors {
		status := o.Status(name)
		log := status.Logs[slices.IndexFunc(status.Logs, func(l api.LogStatus) bool { return l.Origin == o.log.Origin() })]
		if log.Unresolved > 0 || log.Withholding || len(status.Forgers) > 0 {
			o.t.Fatalf("%s has %+v, and names %v", name, log, status.Forgers)
		}
	}
}

// mustGetOut hands some forks of a kind to the busiest relay, and wants each out within a limit. For all but
// the first, a known bug excuses up to so much more.
func (o *overload) mustGetOut(what string, limit, excused time.Duration, fork func(i int64) simlog.Head) {
	const count = 5
	var forks []head.Head
	for i := range int64(count) {
		forks = append(forks, o.Open(fork(i).Note))
	}
	o.watching.Go(func() {
		began := time.Now()
		o.HandInAll(o.honest[0], o.NewClient(), forks...)
		var late error
		for ; len(forks) > 0; forks = slices.DeleteFunc(forks, o.isProven) {
			waited := time.Since(began)
			if waited >= limit {
				late = fmt.Errorf("%s is not out in %v, in %d of %d cases", what, waited, len(forks), count)
			}
			if waited >= limit+excused || late != nil && len(forks) == count {
				o.t.Error(late)
				return
			}
			time.Sleep(500 * time.Millisecond)
		}
		knownbug.Allow(o.t, "K331", late)
		o.t.Logf("%s is out in %v at worst", what, time.Since(began))
	})
}

func (o *overload) isProven(h head.Head) bool {
	return sim.Every(o.auditors, func(name string) bool { return o.Proves(name, h) })()
}

// burst loads the network with some times its capacity, and then with half. It returns the work that is left.
func (o *overload) burst(times float64, seconds int) (backlog time.Duration) {
	const warmUp = 3 * time.Second
	capacity := o.capacity()
	o.load(times*capacity, warmUp)
	keptBefore, workBefore := o.progress()
	began := time.Now()
	o.mustGetOut("a fork that the mirror refutes", 10*time.Second, 0, func(i int64) simlog.Head {
		return o.forking.Fork(fmt.Sprint("refuted", i), firstSize-3).Sign(firstSize)
	})
	o.mustGetOut("an old fork", 20*time.Second, time.Minute, func(i int64) simlog.Head { return oldFork(o.forking, 1_000_001+1000*i) })
	for range seconds {
		o.load(times*capacity, time.Second)
		o.wantNoBlame()
	}
	o.load(capacity/2, 6*time.Second)
	o.wantNoBlame()
	kept, work := o.progress()
	rate := (kept - keptBefore) / time.Since(began).Seconds() / capacity
	cost := (work - workBefore) / (kept - keptBefore) * capacity / float64(len(o.auditors))
	backlog = time.Duration((float64(len(o.acknowledged)) - kept) / capacity * float64(time.Second))
	o.t.Logf("%.2f of a capacity of %.0f heads/s, at %.2f times a head's cost in calm, with a backlog of %v", rate, capacity, cost, backlog)
	if rate < 0.8 || cost > 1.2 {
		o.t.Error("overload makes work")
	}
	return backlog
}

// mustDrain wants three copies of every acknowledged head, in little more than the backlog's time.
// A known bug excuses up to a share of them.
func (o *overload) mustDrain(backlog time.Duration, excused float64) {
	began, all := time.Now(), len(o.acknowledged)
	for limit := backlog*5/4 + time.Minute; len(o.acknowledged) > 0 && time.Since(began) < limit; {
		time.Sleep(time.Second)
		o.wantNoBlame()
		o.acknowledged = slices.DeleteFunc(o.acknowledged, func(h head.Head) bool { return o.copies(h) >= 3 })
	}
	late := fmt.Errorf("after %v, %d of %d acknowledged heads lack their copies", time.Since(began), len(o.acknowledged), all)
	switch {
	case len(o.acknowledged) == 0:
		o.t.Log("drained in", time.Since(began))
	case float64(len(o.acknowledged)) <= excused*float64(all):
		knownbug.Allow(o.t, "K332", late)
	default:
		o.t.Error(late)
	}
}

func (o *overload) mustWithstand(times float64, seconds int, excused float64) {
	defer o.watching.Wait()
	o.mustDrain(o.burst(times, seconds), excused)
}

func TestOverloadMakesNoWorkAndHidesNoFork(t *testing.T) {
	simulate(t, func(t *testing.T) { newOverload(t, 20, 4, 10*time.Millisecond).mustWithstand(5, 5, 0) })
}

func TestOverloadOf480NodesMakesNoWorkAndHidesNoFork(t *testing.T) {
	needLong(t)
	simulate(t, func(t *testing.T) { newOverload(t, 400, 80, 20*time.Millisecond).mustWithstand(4, 2, 0.001) })
}
