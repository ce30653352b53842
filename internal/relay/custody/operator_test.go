package custody

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
)

var operatorSeeds = flag.Int("operator-seeds", 8, "how many seeds TestRandomStepsAsSoonAsAllAreReadyLoseNoParcel tries")

// operator takes steps that the docs allow.
type operator struct {
	*world
	random *rand.Rand
	heads  []head.Head
	names  int
}

func (o *operator) some(count int) []string {
	names := o.running()
	o.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return firstOf(names, count)
}

func (o *operator) fresh(count int) []string {
	o.names += count
	return newNames(o.names)[o.names-count:]
}

func (o *operator) dawdle() {
	time.Sleep(time.Duration(o.random.IntN(2)*o.random.IntN(20_000)) * time.Millisecond)
}

func (o *operator) handInSome() {
	for _, name := range o.some(2) {
		if heads := o.newHeads(1+5*o.random.IntN(2), bulky); o.handIn(o.relay(name), heads) == nil {
			o.heads = append(o.heads, heads[0])
		}
	}
}

// edition changes the relays, while those that are away get new disks.
func (o *operator) edition(c change, away ...string) {
	o.t.Logf("%+v, with %v away", c, away)
	o.sign(c)
	o.dawdle()
	o.start(c.joining...)
	o.dawdle()
	o.start(away...)
	if len(c.leaving) > 0 {
		o.awaitAll()
		o.sign(change{removed: c.leaving})
	}
}

// newDisks asks only the last relay and the next.
func (o *operator) newDisks(count int) {
	names := o.some(count)
	for i, name := range names {
		o.handInSome()
		o.await(names[max(i-1, 0) : i+1])
		o.t.Log("a new disk for", name)
		o.lose(name)
		o.dawdle()
		o.start(name)
	}
}

func (o *operator) lose(names ...string) {
	if len(names) > 0 && o.random.IntN(2) == 0 {
		o.stopCleanly(names[0])
	}
	o.wipe(names...)
}

func (o *operator) step() {
	switch o.random.IntN(4) {
	case 0:
		o.newDisks(4)
	case 1:
		o.edition(change{removed: o.some(2), joining: o.fresh(2)})
	case 2:
		dead := o.some(1)
		o.t.Log(dead, "is lost")
		o.lose(dead...)
		o.newDisks(2)
		o.awaitAll()
		o.edition(change{removed: slices.Concat(dead, o.some(o.random.IntN(2))), joining: o.fresh(2)})
	case 3:
		away := o.some(o.random.IntN(2))
		o.lose(away...)
		leaving := o.some(o.random.IntN(8))
		o.edition(change{leaving: leaving, joining: o.fresh(len(leaving) + o.random.IntN(3))}, away...)
	}
}

func TestRandomStepsAsSoonAsAllAreReadyLoseNoParcel(t *testing.T) {
	for seed := range *operatorSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			simulateLease(t, []int{3, 4, 7, 9}[seed%4], shortLease, func(w *world) {
				o := operator{world: w, random: rand.New(rand.NewPCG(uint64(seed), 0))}
				for range 3 {
					o.handInSome()
					o.awaitAll()
					o.step()
				}
				o.awaitAll()
				o.wipe(o.some(2)...)
				o.start(o.running()...) // What was only in a mix is gone.
				time.Sleep(8 * shortLease)
				o.checkNotLost(o.heads)
			})
		})
	}
}
