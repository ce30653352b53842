package custody

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
)

// zipfRate is the part of a network's hand-ins that the relay of a rank gets, from 0.
func zipfRate(total float64, rank, relays int) float64 {
	var sum float64
	for i := range relays {
		sum += 1 / float64(i+1)
	}
	return total / sum / float64(rank+1)
}

// arrivals calls handIn at seeded random times, and returns how long the calls took, sorted.
func arrivals(seed uint64, rate float64, span time.Duration, handIn func(n int)) (took []time.Duration) {
	var mu sync.Mutex
	var clients sync.WaitGroup
	gaps, due, end := rand.New(rand.NewPCG(seed, 1)), time.Now(), time.Now().Add(span)
	for n := 0; rate > 0; n++ {
		if due = due.Add(time.Duration(gaps.ExpFloat64() / rate * float64(time.Second))); due.After(end) {
			break
		}
		time.Sleep(time.Until(due))
		began := due
		clients.Go(func() {
			handIn(n)
			mu.Lock()
			defer mu.Unlock()
			took = append(took, time.Since(began))
		})
	}
	time.Sleep(time.Until(end))
	clients.Wait()
	slices.Sort(took)
	return took
}

// sealing returns a function that has a relay acknowledge one of the heads.
func (w *world) sealing(name string, heads []head.Head) func(n int) {
	return func(n int) {
		if err := w.handIn(w.relay(name), heads[n%len(heads):][:1]); err != nil {
			w.t.Error(err)
		}
	}
}

type countingDisk struct {
	kv.Store
	syncs *atomic.Int64
}

func (d countingDisk) WriteSync(batch *kv.Batch) {
	d.syncs.Add(1)
	d.Store.WriteSync(batch)
}

func TestSixtyRelaysStayWithinTheBudgetOfFramesAndSyncs(t *testing.T) {
	const relays, rate, warmUp, span = 60, 2000, 6 * time.Second, 6 * time.Second
	simulateLease(t, relays, shortLease, func(w *world) {
		var syncs atomic.Int64
		w.configure = func(env *host.Env) { env.Store = countingDisk{env.Store, &syncs} }
		names, heads := namesOf(w.Directory().Relays()), w.newHeads(4)
		w.start(names...)
		var loads sync.WaitGroup
		for rank, name := range names {
			loads.Go(func() {
				took := arrivals(uint64(rank), zipfRate(rate, rank, relays), warmUp+span, w.sealing(name, heads))
				if worst := slices.Max(took); worst > beat+linger+roundTrip+maxPause {
					t.Errorf("a hand-in took %v at %s", worst, name)
				}
			})
		}
		time.Sleep(warmUp)
		w.calls.Store(0)
		syncs.Store(0)
		time.Sleep(span)
		frames, synced := 2*float64(w.calls.Load())/rate/span.Seconds(), float64(syncs.Load())/rate/span.Seconds()
		if t.Logf("%.2f frames and %.2f syncs a hand-in", frames, synced); frames >= 3 || synced >= 0.5 {
			t.Error("the budget is 3 frames and 0.5 syncs")
		}
		loads.Wait()
	})
}

func TestClientsThatWaitForTheirAnswersWaitForNoBeat(t *testing.T) {
	for _, c := range []struct {
		clients int
		think   time.Duration
	}{{1, 0}, {1, 100 * time.Millisecond}, {2, 0}, {2, 20 * time.Millisecond}, {8, time.Millisecond}, {40, time.Millisecond}, {64, time.Millisecond}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			simulate(t, 3, func(w *world) {
				handIn, began := w.sealing(first, w.newHeads(1)), time.Now()
				var bySpan [4]atomic.Int64 // No parcel is held in the first.
				var clients sync.WaitGroup
				for range c.clients {
					clients.Go(func() {
						for ; time.Since(began) < 4*trafficSpan; time.Sleep(c.think) {
							bySpan[time.Since(began)/trafficSpan].Add(1)
							handIn(0)
						}
					})
				}
				clients.Wait()
				free, last := bySpan[0].Load(), bySpan[3].Load()
				if t.Log(free, bySpan[1].Load(), bySpan[2].Load(), last); last < free*9/10 {
					t.Error("the clients have slowed down")
				}
			})
		})
	}
}

func TestAQuietRelayWaitsForNoBeat(t *testing.T) {
	simulate(t, 3, func(w *world) {
		if worst := slices.Max(arrivals(1, 1, time.Minute, w.sealing(first, w.newHeads(1)))); worst > roundTrip+maxPause {
			t.Errorf("a hand-in took %v", worst)
		}
	})
}

func TestABusyRelaySendsFullParcelsAtOnce(t *testing.T) {
	for _, rate := range []float64{3300, 10_000} {
		simulate(t, 3, func(w *world) {
			handIn, sealed := w.sealing(first, w.newHeads(4)), &w.relay(first).owner.sealed
			arrivals(1, rate, trafficSpan, handIn)
			before := sealed.Load()
			took := arrivals(2, rate, time.Second, handIn)
			if parcels, worst := int(sealed.Load()-before), slices.Max(took); parcels > len(took)/40 || worst > 30*time.Millisecond {
				t.Errorf("%d hand-ins took %d parcels, and up to %v", len(took), parcels, worst)
			}
		})
	}
}

func TestParcelsOnABeatGetTheirSparesWhenCustodiansFail(t *testing.T) {
	for name, fault := range map[string]func(*world, ...string){"dead": (*world).crash, "silent": (*world).isolate} {
		for _, relays := range []int{5, 9} {
			t.Run(fmt.Sprint(name, relays), func(t *testing.T) {
				simulate(t, relays, func(w *world) {
					heads, failing := w.newHeads(400), w.ring(first)[:2]
					time.AfterFunc(2*trafficSpan, func() { fault(w, failing...) })
					took := arrivals(1, 40, 4*trafficSpan, func(n int) {
						if w.sealing(first, heads)(n); n%8 == 0 && len(w.copies(first, heads[n])) <= w.sizes().Copies {
							t.Errorf("head %d is acknowledged with too few copies", n)
						}
					})
					if worst := slices.Max(took); worst > beat+3*spareAfter || took[len(took)/2] < beat/4 {
						t.Errorf("hand-ins took %v at the median, and %v at worst", took[len(took)/2], worst)
					}
				})
			})
		}
	}
}

func TestAWaitIsTheSameWhetherOrNotOthersBringThatHead(t *testing.T) {
	var took [2][]time.Duration
	for i, distinct := range []int{1, 512} {
		simulateSome(t, 3, 0, lease, func(w *world) {
			heads, g := w.newHeads(distinct, bulky[:1000]), grouper{wake: make(chan struct{}, 1)}
			time.Sleep(clock.UntilBeat(beat))
			go g.run(w.t.Context(), func() time.Duration { return 2 * minGather }, func(*load) error { return nil })
			took[i] = arrivals(1, 500, 2*trafficSpan, func(n int) { _ = g.seal(w.t.Context(), heads[n%distinct:][:1]) })
		})
	}
	if !slices.Equal(took[0], took[1]) {
		t.Error("the waits differ")
	}
}

func TestFullParcelsFollowEachOtherWithoutAPause(t *testing.T) {
	simulate(t, 3, func(w *world) {
		if took := timed(func() { w.acknowledged(first, 600, bulky) }); took > roundTrip+basePause {
			t.Errorf("ten parcels took %v", took)
		}
	})
}

func TestShortBreaksInSteadyTrafficDoNotEndTheBeat(t *testing.T) {
	simulate(t, 3, func(w *world) {
		const rate, spells = 150, 40
		handIn, sealed := w.sealing(first, w.newHeads(1)), &w.relay(first).owner.sealed
		arrivals(0, rate, 2*trafficSpan, handIn)
		before := sealed.Load()
		took := timed(func() {
			for seed := range uint64(spells) {
				arrivals(seed, rate, time.Second, handIn)
				time.Sleep(time.Duration(100+3*seed) * time.Millisecond)
			}
		})
		parcels := sealed.Load() - before
		if t.Log(parcels, "parcels"); parcels > 2*int64(took/beat) {
			t.Errorf("%d parcels in %d beats", parcels, took/beat)
		}
	})
}
