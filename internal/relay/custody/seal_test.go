package custody

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
)

// roundTrip is that of the simulated network.
const roundTrip = 4 * time.Millisecond

// bulky is an extension line that makes a head take about 4 KiB.
var bulky = strings.Repeat("x", 4000)

func eachSize(t *testing.T, story func(*world)) {
	t.Helper()
	for _, relays := range []int{4, 9, 40} {
		t.Run(fmt.Sprint(relays, " relays"), func(t *testing.T) { simulate(t, relays, story) })
	}
}

func timed(do func()) time.Duration {
	began := time.Now()
	do()
	return time.Since(began)
}

// slowDisk takes a while to sync.
type slowDisk struct {
	kv.Store
	delay time.Duration
}

func (d slowDisk) WriteSync(batch *kv.Batch) {
	time.Sleep(d.delay)
	d.Store.WriteSync(batch)
}

func TestAcknowledgementWaitsForTheSyncs(t *testing.T) {
	for _, ownDelay := range []time.Duration{0, 200 * time.Millisecond} {
		eachSize(t, func(w *world) {
			ring := w.ring(first)
			w.configure = func(env *host.Env) {
				delay := ownDelay
				if i := slices.Index(ring, env.Self); i >= 0 {
					delay = time.Duration(i+1) * 10 * time.Millisecond
				}
				env.Store = slowDisk{env.Store, delay}
			}
			w.start(append(ring, first)...)
			time.Sleep(3 * time.Second)
			copies := w.copies(first, w.acknowledged(first, 1)[0])
			if !slices.Contains(copies, first) || len(copies) < 1+w.sizes().Copies {
				w.t.Errorf("acknowledged with synced copies at %v", copies)
			}
		})
	}
}

func TestConcurrentHandInsShareParcels(t *testing.T) {
	for backlog, most := range map[int]int64{0: 20, 1000: 10} {
		simulate(t, 4, func(w *world) {
			r := w.relay(first)
			r.Backlog(backlog)
			before := r.owner.sealed.Load()
			var clients sync.WaitGroup
			for _, h := range w.newHeads(600) {
				clients.Go(func() {
					var err error
					if took := timed(func() { err = w.handIn(r, []head.Head{h}) }); err != nil || took > roundTrip+maxPause+gatherStep {
						w.t.Errorf("a hand-in took %v: %v", took, err)
					}
				})
				time.Sleep(time.Second / 12000)
			}
			clients.Wait()
			if parcels := r.owner.sealed.Load() - before; parcels > most {
				w.t.Errorf("with a backlog of %d, 600 heads in 50 ms took %d parcels", backlog, parcels)
			}
		})
	}
}

func TestFarCustodiansGetAParcelAFlightUnlessItIsLarge(t *testing.T) {
	const flight = 80 * time.Millisecond
	for _, rate := range []int{10, 50, 400, 3200} {
		simulate(t, 7, func(w *world) {
			w.configure = func(env *host.Env) { env.Store = slowDisk{env.Store, flight - roundTrip} }
			w.start(append(w.ring(first), first)...)
			time.Sleep(3 * time.Second)
			r, heads := w.relay(first), w.newHeads(2*rate)
			before, gaps := r.owner.sealed.Load(), rand.New(rand.NewPCG(1, 2))
			took := make([]time.Duration, len(heads))
			var clients sync.WaitGroup
			all := timed(func() {
				for i := range heads {
					clients.Go(func() {
						var err error
						if took[i] = timed(func() { err = w.handIn(r, heads[i:i+1]) }); err != nil {
							w.t.Error(err)
						}
					})
					time.Sleep(time.Duration(gaps.ExpFloat64() * float64(time.Second) / float64(rate)))
				}
				clients.Wait()
			})
			slices.Sort(took)
			parcels, worst := int(r.owner.sealed.Load()-before), took[len(took)-1]
			w.t.Logf("%d hand-ins, %d a second: %d parcels, median %v, worst %v", len(heads), rate, parcels, took[len(took)/2], worst)
			const unasked = 3 // An epoch's parcel, and dummies.
			if parcels > unasked+int(all/flight)+len(heads)*entrySize(heads[0].Bytes())/manyHeads {
				w.t.Error("too many parcels")
			}
			toFill := time.Duration(manyHeads/entrySize(heads[0].Bytes())) * time.Second / time.Duration(rate)
			if worst > 2*flight || took[len(took)/2] > flight+toFill {
				w.t.Error("a hand-in waited too long")
			}
			w.Close()
			time.Sleep(flight)
		})
	}
}

func TestABacklogOfForgeriesDelaysNoLoneClient(t *testing.T) {
	simulate(t, 4, func(w *world) {
		w.relay(first).Backlog(1000)
		for range 5 {
			if took := timed(func() { w.acknowledged(first, 4) }); took > roundTrip+basePause {
				w.t.Errorf("a hand-in took %v", took)
			}
		}
	})
}

func TestPausedCustodiansCostNoTimeAndLittleMemory(t *testing.T) {
	simulate(t, 9, func(w *world) {
		paused := w.ring(first)[:2]
		for _, name := range paused {
			w.Endpoint(name).Pause()
		}
		o, heads := w.relay(first).owner, w.newHeads(1)
		for range 500 {
			var err error
			if took := timed(func() { err = w.handIn(w.relay(first), heads) }); err != nil || took > roundTrip+maxPause {
				w.t.Fatalf("took %v, err = %v", took, err)
			}
			o.mu.Lock()
			open := o.links[paused[0]].openStores
			o.mu.Unlock()
			if open > maxOpenStores {
				w.t.Fatalf("%d calls wait for a paused custodian", open)
			}
		}
	})
}

func TestSilentCustodiansArePassedAlsoWhenAllAreSlow(t *testing.T) {
	const syncTime = 400 * time.Millisecond
	simulate(t, 60, func(w *world) {
		w.configure = func(env *host.Env) { env.Store = slowDisk{env.Store, syncTime} }
		w.start(append(w.ring(first), first)...)
		for range 5 {
			_ = w.handIn(w.relay(first), w.newHeads(1)) // These teach the usual delay.
		}
		w.isolate(w.ring(first)[2:5]...)
		_ = w.handIn(w.relay(first), w.newHeads(1)) // This one finds out.
		if err := w.handIn(w.relay(first), w.newHeads(1)); err != nil {
			w.t.Error(err)
		}
		w.Close()
		time.Sleep(2 * syncTime)
	})
}

func TestACustodianThatResumesSlowsNobody(t *testing.T) {
	simulate(t, 7, func(w *world) {
		sleeper, heads := w.Endpoint(w.ring(first)[1]), w.newHeads(1)
		sleeper.Pause()
		time.AfterFunc(time.Second, sleeper.Resume)
		for range 500 {
			var err error
			if took := timed(func() { err = w.handIn(w.relay(first), heads) }); err != nil || took > roundTrip+maxPause {
				w.t.Fatalf("took %v, err = %v", took, err)
			}
		}
	})
}

func TestParcelsWalkPastDeadAndSilentCustodians(t *testing.T) {
	simulate(t, 20, func(w *world) {
		ring := w.ring(first)
		w.crash(ring[:4]...)
		w.isolate(ring[4:9]...)
		w.acknowledged(first, 1)
		if took := timed(func() { w.acknowledged(first, 1) }); took > 2*hedgeAfter {
			w.t.Errorf("the second parcel took %v", took)
		}
		time.Sleep(2 * sealTimeout)
		if took := timed(func() { w.acknowledged(first, 1) }); took > roundTrip+maxPause {
			w.t.Errorf("a later parcel took %v", took)
		}
	})
}

func TestParcelsWalkOnWhenAllUsualCustodiansAreSilent(t *testing.T) {
	simulate(t, 20, func(w *world) {
		w.isolate(w.ring(first)[:w.sizes().Custodians]...)
		w.acknowledged(first, 1)
	})
}

// Asking more relays, or more often, would only make a slow network slower.
func TestASlowNetworkGetsFewParcelsAtFewCustodians(t *testing.T) {
	for _, delay := range []time.Duration{800 * time.Millisecond, 2 * time.Second} {
		simulate(t, 60, func(w *world) {
			w.configure = func(env *host.Env) { env.Store = slowDisk{env.Store, delay} }
			w.start(append(w.ring(first), first)...)
			o := w.relay(first).owner
			var clients sync.WaitGroup
			for _, h := range w.newHeads(500) {
				clients.Go(func() {
					if err := w.handIn(w.relay(first), []head.Head{h}); err != nil && delay < sealTimeout {
						w.t.Error(err)
					}
				})
				time.Sleep(20 * time.Millisecond)
			}
			clients.Wait()
			o.mu.Lock()
			links := len(o.links)
			o.mu.Unlock()
			if parcels := o.sealed.Load() + o.failed.Load(); links > 3*w.sizes().Custodians || parcels > 120 {
				w.t.Errorf("with syncs of %v, 500 heads took %d parcels and %d custodians", delay, parcels, links)
			}
			w.Close()
			time.Sleep(2 * delay)
		})
	}
}

func TestTooFewCopiesFailsQuicklyAndRecovers(t *testing.T) {
	simulate(t, 3, func(w *world) {
		other := w.ring(first)[1]
		for fault, inject := range map[string]func(){"cut off": func() { w.isolate(other) }, "dead": func() { w.crash(other) }} {
			inject()
			var err error
			if took := timed(func() { err = w.handIn(w.relay(first), w.newHeads(1)) }); !errors.Is(err, ErrTooFewCopies) || took > sealTimeout {
				w.t.Errorf("a custodian is %s: took %v, err = %v", fault, took, err)
			}
			w.Net.Partition(nil)
			w.start(other)
			w.acknowledged(first, 1)
		}
	})
}

func TestRepeatedHandInsStayBoundedUntilSafe(t *testing.T) {
	for _, copiesFail := range []bool{false, true} {
		simulate(t, 3, func(w *world) {
			custodian := w.ring(first)[0]
			heads := w.acknowledged(first, 30, bulky)
			if copiesFail {
				w.crash(w.ring(first)[1])
			}
			for range 60 {
				if err := w.handIn(w.relay(first), heads); (err != nil) != copiesFail {
					w.t.Fatal(err)
				}
				time.Sleep(epoch / 2)
				if size := max(w.bytesAt(first, first), w.bytesAt(custodian, first)); size > 8*128<<10 {
					w.t.Fatalf("120 KiB of heads take %d bytes", size)
				}
			}
			w.settle(heads[1:])
			time.Sleep(3 * epoch)
			if got := w.copies(first, heads[0]); len(got) < 2 {
				w.t.Errorf("the unsafe head is left at %v", got)
			}
			w.settle(heads)
			time.Sleep(3 * epoch)
			if size := max(w.bytesAt(first, first), w.bytesAt(custodian, first)); size > 8*minContents {
				w.t.Errorf("%d bytes are left when all is safe", size)
			}
		})
	}
}

// The busiest relay of the target takes 4,000 heads a second, and has their receipts after 1 to 3 s.
func TestOrdinaryTrafficTakesFlatRoomAndIsSeldomResealed(t *testing.T) {
	if os.Getenv("TREEPOLLEN_LONG") != "1" {
		t.Skip("set TREEPOLLEN_LONG=1")
	}
	for _, rate := range []int{4000, 16000} {
		simulateLease(t, 7, 12*time.Second, func(w *world) {
			r, custodian := w.relay(first), w.ring(first)[0]
			var handedIn, most int64
			var sent atomic.Int64
			w.Net.Tap = func(from, to, method string, request []byte) {
				if from == first && to == custodian && method == string(Store) {
					sent.Add(int64(len(request)))
				}
			}
			var clients sync.WaitGroup
			for step := range 40 * 200 {
				heads := w.newHeads(rate / 200)
				handedIn += int64(len(heads) * entrySize(heads[0].Bytes()))
				clients.Go(func() {
					if err := r.Seal(w.t.Context(), heads); err != nil {
						w.t.Error(err)
					}
					time.Sleep(time.Second + time.Duration(step*37%2000)*time.Millisecond)
					w.settle(heads)
				})
				time.Sleep(time.Second / 200)
				most = max(most, r.owner.size())
			}
			clients.Wait()
			w.t.Logf("%d heads a second: at most %d KiB in custody, %.2f bytes sent for each", rate, most>>10, float64(sent.Load())/float64(handedIn))
			if most > handedIn/40*15 || sent.Load() > 2*handedIn {
				w.t.Error("custody holds over 15 s of traffic, or sends it twice")
			}
		})
	}
}

func TestTheLargestHeadSurvivesItsOwner(t *testing.T) {
	simulate(t, 4, func(w *world) {
		spare := head.MaxSize - len(w.newHeads(1, "x")[0].Bytes())
		heads := append(w.acknowledged(first, 1, strings.Repeat("x", 1+spare)), w.acknowledged(first, 1)...)
		w.wipe(first)
		time.Sleep(lease + handover)
		w.checkNotLost(heads)
	})
}

func TestLargeParcelsAreNotRewrittenEveryEpoch(t *testing.T) {
	simulate(t, 4, func(w *world) {
		w.acknowledged(first, 60, bulky)
		large := func() (found []Name) {
			for _, p := range parcelsOn(w.Disk(w.ring(first)[0]), first) {
				if len(p.raw) > keepSize {
					found = append(found, p.name)
				}
			}
			return found
		}
		before := large()
		time.Sleep(5 * epoch)
		if after := large(); len(before) != 1 || !slices.Equal(before, after) {
			w.t.Errorf("large parcels were %x and are %x", before, after)
		}
	})
}

func TestEpochsLookTheSameWithAndWithoutPendingHeads(t *testing.T) {
	simulate(t, 4, func(w *world) {
		const custodian, idle = "relay-2", "relay-1"
		w.acknowledged(first, 3)
		for range 5 {
			before := slices.Concat(parcelsOn(w.Disk(custodian), first), parcelsOn(w.Disk(custodian), idle))
			time.Sleep(2 * epoch)
			for _, owner := range []string{first, idle} {
				now := parcelsOn(w.Disk(custodian), owner)
				if len(now) == 0 || slices.ContainsFunc(now, func(p parcel) bool {
					return len(p.raw) != len(before[0].raw) || slices.ContainsFunc(before, func(q parcel) bool { return q.name == p.name })
				}) {
					w.t.Fatalf("the %d parcels of %s are not all new and of one size", len(now), owner)
				}
			}
		}
	})
}

func TestAFullOwnerRefusesAndKeepsWhatItAcknowledged(t *testing.T) {
	simulate(t, 3, func(w *world) {
		w.configure = func(env *host.Env) { env.DiskBudget = 1 }
		w.start(append(w.ring(first), first)...)
		var acknowledged []head.Head
		for {
			heads := w.newHeads(10, bulky)
			if w.handIn(w.relay(first), heads) != nil {
				break
			}
			if acknowledged = append(acknowledged, heads...); len(acknowledged) > 500 {
				w.t.Fatal("2 MB of heads fit in half of a 2 MiB share")
			}
			time.Sleep(time.Second)
		}
		w.wipe(first)
		w.start(first)
		time.Sleep(3 * epoch)
		w.checkPendingAt(acknowledged, first)
		w.settle(acknowledged)
		time.Sleep(3 * epoch)
		w.acknowledged(first, 10, bulky)
	})
}

func TestARelayThatStopsAnswersItsHandInsAtOnce(t *testing.T) {
	simulate(t, 3, func(w *world) {
		r, heads := w.relay(first), w.newHeads(1)
		time.AfterFunc(2*trafficSpan+beat/2, r.stop)
		took := arrivals(1, 100, 3*trafficSpan, func(int) { _ = w.handIn(r, heads) })
		if worst := slices.Max(took); worst > 2*beat || w.handIn(r, heads) == nil {
			t.Errorf("a hand-in took %v, or a stopped relay acknowledges", worst)
		}
	})
}
