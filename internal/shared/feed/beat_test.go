package feed

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
)

type syncCounter struct {
	kv.Store
	syncs *atomic.Int32
}

func (c syncCounter) WriteSync(b *kv.Batch) {
	c.syncs.Add(1)
	c.Store.WriteSync(b)
}

func TestHeadsCostARelayOneSyncAndFewCallsABeat(t *testing.T) {
	simulate(t, 12, 20, func(n *testNet) {
		var syncs, calls atomic.Int32
		n.Net.Delay = oneWay
		n.adapt = func(env *host.Env) {
			if env.Self == relay(0) {
				env.Store, env.Net = syncCounter{env.Store, &syncs}, spy{env.Net, func(_, _ string, _ []byte) { calls.Add(1) }}
			}
		}
		n.boot()
		const beats, perBeat = 30, 7
		var keys []Key
		for i := range 2 * beats * perBeat {
			if i == beats*perBeat {
				syncs.Store(0)
				calls.Store(0)
			}
			keys = append(keys, n.publish(auditor(i%20), kindHead, fmt.Sprint(i)))
			time.Sleep(maxBeat/perBeat - time.Millisecond)
			if i >= 3*perBeat {
				if record, _ := n.feed(relay(0)).Get(keys[i-3*perBeat]); record.Marks&Settled == 0 {
					t.Fatalf("head %d is not settled after three beats", i)
				}
			}
		}
		asked := int32(n.Directory().SettlingQuorum(relay(0)).Total)
		if syncs.Load() > beats+beats/10 || calls.Load() > beats*(asked+2) {
			t.Errorf("%d syncs and %d calls in %d beats", syncs.Load(), calls.Load(), beats)
		}
	})
}

func TestEvidenceWaitsForNoBeat(t *testing.T) {
	simulate(t, 6, 3, func(n *testNet) {
		n.Net.Delay = oneWay
		n.boot()
		for i := range 40 {
			n.publish(auditor(i%3), kindHead, fmt.Sprint(i))
			time.Sleep(370 * time.Millisecond)
			n.awaitKey(n.publish(auditor(i%3), kindEvidence, fmt.Sprint(i)), 4*pausePerAuditor+3*oneWay, n.relays...)
		}
	})
}

func TestAHeadThatARelayHasVouchedForOrListedSurvivesAPowerCut(t *testing.T) {
	for _, shows := range []func(*Feed, Key) bool{
		func(f *Feed, key Key) bool {
			held, _ := f.serveHolds(context.Background(), relay(1), []Key{key})
			return held[0]
		},
		func(f *Feed, key Key) bool { return f.Heartbeat.Vouches(key.Short()) },
		func(f *Feed, _ Key) bool { return len(f.List(0, 1)) > 0 },
	} {
		simulate(t, 6, 1, func(n *testNet) {
			n.boot()
			key := n.publish(auditor(0), kindHead, "head")
			n.await("showing it", 2*maxBeat, n.relays[:1], func(f *Feed) bool { return shows(f, key) })
			for _, name := range n.all() {
				n.Crash(name)
			}
			if n.start(relay(0)); !n.feed(relay(0)).lists(key) {
				t.Error("the head is lost")
			}
		})
	}
}

func TestABusyRelaySettlesHeadsBeforeItsQuietNeighboursBeat(t *testing.T) {
	simulate(t, 12, 20, func(n *testNet) {
		n.Net.Delay = oneWay / 2
		n.boot()
		busy := n.feed(relay(0))
		go func() {
			for clock.Sleep(n.t.Context(), 10*time.Millisecond) {
				busy.Heartbeat.NoteHandIn()
			}
		}()
		time.Sleep(2 * time.Minute)
		for i := range 30 {
			key := n.publish(auditor(i%20), kindHead, fmt.Sprint(i))
			n.await("settled", 2*minBeat, n.relays[:1], func(f *Feed) bool { r, _ := f.Get(key); return r.Marks&Settled != 0 })
			time.Sleep(time.Duration(i) * 70 * time.Millisecond)
		}
	})
}

func TestARelayWhoseClientsHaveJustComeWaitsForNoSlowBeat(t *testing.T) {
	simulate(t, 12, 20, func(n *testNet) {
		n.Net.Delay = oneWay / 2
		n.boot()
		time.Sleep(time.Minute)
		time.Sleep(clock.UntilBeat(maxBeat))
		busy := n.feed(relay(0))
		for range 200 {
			busy.Heartbeat.NoteHandIn()
		}
		time.Sleep(2 * minBeat) // It has measured its load, and told its neighbours.
		key := n.publish(auditor(7), kindHead, "head")
		n.await("settled", 2*minBeat, n.relays[:1], func(f *Feed) bool { r, _ := f.Get(key); return r.Marks&Settled != 0 })
	})
}
