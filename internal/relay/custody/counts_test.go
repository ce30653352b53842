package custody

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// With the target's 400, the test takes 8 GB of memory.
var slowRelays = flag.Int("slow-relays", 60, "the size of the network in which all relays are slow in turn")

// distant is a relay's network in three zones that are 80 ms apart. It counts calls by their purpose.
type distant struct {
	peer.Network
	env  host.Env
	bill *bill
}

type bill struct {
	mu           sync.Mutex
	calls        map[string]int
	bytes, syncs atomic.Int64
	// resealed is the bytes of epochs' parcels that are not empty.
	resealed atomic.Int64
}

func purposeOf(method string, request []byte) string {
	if method != string(Store) {
		return method
	}
	switch r := must.Get(peer.Decode[StoreRequest](request)); {
	case len(r.Parcel) < minContents:
		return "a share"
	case r.Reseal:
		return "an epoch's parcel"
	}
	return "a client's parcel"
}

func (n distant) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	purpose := purposeOf(method, request)
	n.bill.mu.Lock()
	n.bill.calls[purpose]++
	n.bill.mu.Unlock()
	if purpose == "an epoch's parcel" && len(request) > 2*minContents {
		n.bill.resealed.Add(int64(len(request)))
	}
	here, _ := n.env.Directory.Get().Node(n.env.Self)
	there, _ := n.env.Directory.Get().Node(to)
	var trip time.Duration
	if here.Zone != there.Zone {
		trip = 40*time.Millisecond - roundTrip/2
	}
	clock.Sleep(ctx, trip)
	reply, err := n.Network.Call(ctx, to, method, request)
	clock.Sleep(ctx, trip)
	n.bill.bytes.Add(int64(len(request) + len(reply)))
	return reply, err
}

// inThreeZones runs a long test's story.
func inThreeZones(t *testing.T, relays int, story func(w *world, names []string, b *bill)) {
	if os.Getenv("TREEPOLLEN_LONG") != "1" {
		t.Skip("set TREEPOLLEN_LONG=1")
	}
	simulateSome(t, relays, 0, shortLease, func(w *world) {
		b := &bill{calls: map[string]int{}}
		w.Amend(func(spec *directory.Spec) {
			spec.Nodes = slices.Clone(spec.Nodes)
			for i := range spec.Nodes {
				spec.Nodes[i].Zone = fmt.Sprint("zone-", i%3)
			}
		})
		names := namesOf(w.Directory().Relays())
		w.configure = func(env *host.Env) {
			env.Store, env.Net = countingDisk{env.Store, &b.syncs}, distant{env.Net, *env, b}
		}
		w.start(names...)
		time.Sleep(shortLease)
		story(w, names, b)
	})
}

// TestCustodyOfFourHundredRelaysStaysUnderItsCeilings prints the table in journal/custody-calls.md.
func TestCustodyOfFourHundredRelaysStaysUnderItsCeilings(t *testing.T) {
	const relays, warmUp, span = 400, 6 * time.Second, 8 * time.Second
	inThreeZones(t, relays, func(w *world, names []string, b *bill) {
		heads := w.newHeads(4096)
		w.settle(heads)
		for _, c := range []struct {
			name string
			// rate is the hand-ins that are sealed, and the others are ceilings for a relay. All are for a second.
			rate, frames, syncs float64
		}{{"idle", 0, 10.5, 1}, {"mature", 200, 17, 4}, {"cold", 11_000, 65, 9}} {
			took := make([][]time.Duration, relays)
			var loads sync.WaitGroup
			for rank, name := range names {
				loads.Go(func() {
					took[rank] = arrivals(uint64(rank), zipfRate(c.rate, rank, relays), warmUp+span, func(n int) {
						if err := w.relay(name).Seal(w.t.Context(), heads[3*n%(len(heads)-3):][:3]); err != nil {
							t.Error(err)
						}
					})
				})
			}
			time.Sleep(warmUp)
			b.mu.Lock()
			clear(b.calls)
			b.mu.Unlock()
			b.bytes.Store(0)
			b.syncs.Store(0)
			time.Sleep(span)
			each, frames, parts := 1/span.Seconds()/relays, 0.0, ""
			b.mu.Lock()
			for _, purpose := range slices.Sorted(maps.Keys(b.calls)) {
				frames += 2 * float64(b.calls[purpose]) * each
				parts += fmt.Sprintf("; %s %.1f", purpose, 2*float64(b.calls[purpose])*each)
			}
			b.mu.Unlock()
			syncs := float64(b.syncs.Load()) * each
			t.Logf("%s: a relay's second has %.1f syncs, %.1f KB and %.1f frames%s", c.name, syncs, float64(b.bytes.Load())*each/1000, frames, parts)
			if frames > c.frames || syncs > c.syncs {
				t.Errorf("%s: the ceilings are %v syncs and %v frames", c.name, c.syncs, c.frames)
			}
			loads.Wait()
			if all := slices.Sorted(slices.Values(slices.Concat(took...))); len(all) > 0 {
				half, most, worst := all[len(all)/2], all[len(all)*99/100], all[len(all)-1]
				t.Logf("%s: half of the seals took %v, and 99%% %v", c.name, half.Round(time.Millisecond), most.Round(time.Millisecond))
				if half > beat || worst > 2*beat {
					t.Errorf("%s: half took %v, and the worst %v", c.name, half, worst)
				}
			}
		}
	})
}

// K700: all relays have backlogs, no receipt comes, and a third of them are slow, in turn.
func TestANetworkSendsLittleMoreWhenItsCustodiansAreSlow(t *testing.T) {
	const rate, calm, slow = 2, 24 * time.Second, 42 * time.Second
	inThreeZones(t, *slowRelays, func(w *world, names []string, b *bill) {
		var isSlow atomic.Bool
		delay := inTurn(6*time.Second, 7*time.Second)
		for place, name := range names {
			vault := w.relay(name).vault
			dawdle := func(ctx context.Context) {
				if isSlow.Load() {
					clock.Sleep(ctx, delay(place))
				}
			}
			Store.Handle(vault.env.Mux, func(ctx context.Context, from string, request StoreRequest) (StoreReply, error) {
				dawdle(ctx)
				return vault.serveStore(ctx, from, request)
			})
			Lease.Handle(vault.env.Mux, func(ctx context.Context, from string, request LeaseRequest) (LeaseReply, error) {
				dawdle(ctx)
				return vault.serveLease(ctx, from, request)
			})
		}
		time.AfterFunc(calm, func() { isSlow.Store(true) })
		heads := w.newHeads(1000, bulky[:500])
		var loads sync.WaitGroup
		var handIns, failed atomic.Int64
		for rank, name := range names {
			loads.Go(func() {
				handIns.Add(int64(len(arrivals(uint64(rank), rate, calm+slow, func(n int) {
					if w.relay(name).Seal(w.t.Context(), heads[3*n:][:3]) != nil {
						failed.Add(1)
					}
				}))))
			})
		}
		loads.Wait()
		isSlow.Store(false)
		time.Sleep(2 * shortLease)
		times := float64(b.resealed.Load()) / float64(handIns.Load()) / float64(3*entrySize(heads[0].Bytes())*w.sizes().Custodians)
		t.Logf("each head was resealed %.1f times, and %d of %d seals failed", times, failed.Load(), handIns.Load())
		if times > 4 || w.reveals.Load() > 0 {
			t.Errorf("want at most 4 times, and heirs asked for shares %d times", w.reveals.Load())
		}
	})
}
