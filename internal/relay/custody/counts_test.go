package custody

import (
	"context"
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
	n.bill.mu.Lock()
	n.bill.calls[purposeOf(method, request)]++
	n.bill.mu.Unlock()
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

// TestCustodyOfFourHundredRelaysStaysUnderItsCeilings prints the table in journal/custody-calls.md.
func TestCustodyOfFourHundredRelaysStaysUnderItsCeilings(t *testing.T) {
	if os.Getenv("TREEPOLLEN_LONG") != "1" {
		t.Skip("set TREEPOLLEN_LONG=1")
	}
	const relays, warmUp, span = 400, 6 * time.Second, 8 * time.Second
	simulateSome(t, relays, 0, shortLease, func(w *world) {
		b := &bill{calls: map[string]int{}}
		w.Amend(func(spec *directory.Spec) {
			spec.Nodes = slices.Clone(spec.Nodes)
			for i := range spec.Nodes {
				spec.Nodes[i].Zone = fmt.Sprint("zone-", i%3)
			}
		})
		w.configure = func(env *host.Env) {
			env.Store, env.Net = countingDisk{env.Store, &b.syncs}, distant{env.Net, *env, b}
		}
		names, heads := namesOf(w.Directory().Relays()), w.newHeads(4096)
		w.start(names...)
		w.settle(heads)
		time.Sleep(shortLease)
		for _, c := range []struct {
			name string
			// rate is the hand-ins that are sealed, and the others are ceilings for a relay. All are for a second.
			rate, frames, syncs float64
		}{{"idle", 0, 10.5, 1}, {"mature", 200, 17, 4}, {"cold", 11_000, 50, 7}} {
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
				if half > beat || worst > slowBeat+beat {
					t.Errorf("%s: half took %v, and the worst %v", c.name, half, worst)
				}
			}
		}
	})
}
