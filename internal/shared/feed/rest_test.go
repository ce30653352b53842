package feed

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/peer"
)

const oneWay = 40 * time.Millisecond

// simulateResting lists so many auditors that polls rest the longest. All but the first few are stand-ins
// that never publish or call, which keeps the test quick.
func simulateResting(t *testing.T, running int, test func(n *testNet, polls *atomic.Int32)) {
	simulate(t, 3, maxRests*pollsAtOnce+1, func(n *testNet) {
		var polls atomic.Int32
		n.Net.Delay = oneWay
		n.adapt = func(env *host.Env) {
			if env.Self == auditor(0) {
				env.Net = spy{env.Net, func(_, method string, request []byte) {
					if want, _ := peer.Decode[Want](request); method == string(Wake) || method == string(Pull) && want.Own {
						polls.Add(1)
					}
				}}
			}
		}
		for _, name := range n.auditors[running:] {
			n.Start(name, func(env host.Env) func(context.Context) {
				f := New(env, Options{Auditor: true, Sink: func(Delivery) error { return nil }})
				close(f.ready.done)
				return func(ctx context.Context) { <-ctx.Done() }
			})
		}
		n.auditors = n.auditors[:running]
		n.start(n.all()...)
		n.awaitReady(30*time.Second, n.all()...)
		time.Sleep(30 * time.Second)
		test(n, &polls)
	})
}

func TestAmongManyAuditorsPollsTakeTurnsAndMostAreStillHeard(t *testing.T) {
	simulateResting(t, 2, func(n *testNet, polls *atomic.Int32) {
		polls.Store(0)
		for range 60 {
			time.Sleep(time.Second)
			if !n.feed(auditor(0)).standing().Current {
				t.Fatal("not level with a majority")
			}
			for _, p := range n.feed(auditor(0)).Roll() {
				if age := time.Since(p.LastHeard); slices.Contains(n.all(), p.Name) && age > 22*time.Second {
					t.Fatalf("%s was last heard %v ago", p.Name, age)
				}
			}
		}
		if limit := int32(pollsAtOnce * time.Minute / holdTime); polls.Load() > limit {
			t.Errorf("%d polls in a minute, over %d", polls.Load(), limit)
		}
	})
}

func TestNoBlockWaitsForARestingPoll(t *testing.T) {
	simulateResting(t, 7, func(n *testNet, _ *atomic.Int32) {
		const limit = 3*oneWay + 10*time.Millisecond
		n.Crash(auditor(4))
		n.Endpoint(auditor(5)).Pause()
		n.connect([][]string{without(names(slices.Concat(n.Directory().Auditors(), n.Directory().Relays())), auditor(6))})
		readers := n.auditors[:4]
		// The gaps sweep over a wake's pause, a hold and a rest.
		for gap := 300 * time.Millisecond; gap < (maxRests+2)*holdTime; gap += gap / 3 {
			n.awaitKey(n.publish(auditor(0), kindEvidence, fmt.Sprint(gap)), limit, readers...)
			time.Sleep(gap)
		}
		for i, author := range readers {
			n.awaitKey(n.publish(author, kindUnresolved, author), limit, readers...)
			// A poll that a restart breaks first pauses and pings.
			restarted := readers[(i+1)%len(readers)]
			n.start(restarted)
			n.awaitKey(n.publish(restarted, kindEvidence, restarted), limit+minRetry+2*oneWay, readers...)
			time.Sleep(2 * holdTime)
		}
	})
}

func TestAnAuthorBringsItsBlocksToRestingPollsInOneTrip(t *testing.T) {
	simulateResting(t, 4, func(n *testNet, _ *atomic.Int32) {
		for i := range 20 {
			n.awaitKey(n.publish(auditor(i%4), kindEvidence, fmt.Sprint(i)), oneWay+10*time.Millisecond, n.auditors...)
			time.Sleep(1300 * time.Millisecond)
		}
	})
}

func TestASilentAuditorIsMissedAsSoonAsWithoutRests(t *testing.T) {
	simulateResting(t, 2, func(n *testNet, _ *atomic.Int32) {
		n.Net.Partition(func(from, to string) bool { return from == auditor(0) || to == auditor(0) })
		n.await("troubled", 2*holdTime+peer.GoneAfter, n.auditors[:1], (*Feed).troubled)
	})
}

func TestALostWakeCostsAtMostARest(t *testing.T) {
	simulateResting(t, 2, func(n *testNet, _ *atomic.Int32) {
		n.Net.Partition(func(from, to string) bool { return from == auditor(0) || to == auditor(0) && from != auditor(1) })
		for i := range 4 {
			n.awaitKey(n.publish(auditor(0), kindEvidence, fmt.Sprint(i)), maxRests*holdTime+4*oneWay, auditor(1))
			time.Sleep(7 * time.Second)
		}
	})
}

// overtaken hands a node each page's blocks just before the page, as a visit can.
type overtaken struct {
	peer.Network
	take func(from string, blocks [][]byte)
}

func (o overtaken) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	reply, err := o.Network.Call(ctx, to, method, request)
	if page, _ := peer.Decode[Page](reply); method == string(Pull) && len(page.Blocks) > 0 {
		o.take(to, page.Blocks)
	}
	return reply, err
}

func TestABlockThatCameTwiceDelaysNoOther(t *testing.T) {
	simulate(t, 3, 8, func(n *testNet) {
		n.Net.Delay = oneWay
		n.adapt = func(env *host.Env) {
			if env.Self == auditor(1) {
				env.Net = overtaken{env.Net, func(from string, blocks [][]byte) {
					_, _ = n.feed(auditor(1)).takeBlocks(context.Background(), from, blocks)
				}}
			}
		}
		n.start(n.all()...)
		n.awaitReady(30*time.Second, n.all()...)
		for i := range 8 {
			n.awaitKey(n.publish(auditor(0), kindEvidence, fmt.Sprint(i)), 3*oneWay, auditor(1))
		}
	})
}
