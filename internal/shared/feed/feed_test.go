package feed

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestEachLaneReachesItsReaders(t *testing.T) {
	simulate(t, 8, 4, func(n *testNet) {
		n.boot()
		unresolved := n.publish(auditor(1), kindUnresolved, "no verdict")
		evidence := n.publish(auditor(0), kindEvidence, strings.Repeat("x", 1<<20))
		n.awaitKey(evidence, 10*time.Millisecond, n.auditors...)
		n.awaitKey(unresolved, 10*time.Millisecond, n.auditors...)
		head := n.publish(auditor(2), kindHead, "current")
		n.awaitKey(head, time.Second, n.all()...)
		n.awaitKey(evidence, time.Second, n.relays...)
		n.await("settled", 3*time.Second, n.relays, func(f *Feed) bool { r, _ := f.Get(head); return r.Marks&Settled != 0 })
		time.Sleep(time.Minute)
		for _, name := range n.relays {
			if n.feed(name).lists(unresolved) {
				t.Errorf("%s has the Unresolved lane of a whole network", name)
			}
		}
	})
}

func TestRelaysAreDealtEvenly(t *testing.T) {
	d, followers := hosttest.New(t, 400, 80).Directory(), map[string]int{}
	for _, node := range d.Relays() {
		for _, name := range SteadyPeers(d, node.Name) {
			followers[name]++
		}
	}
	for _, node := range d.Auditors() {
		if followers[node.Name] != 10 {
			t.Errorf("%s has %d followers", node.Name, followers[node.Name])
		}
	}
}

// spy sees what a node sends.
type spy struct {
	peer.Network
	see func(to, method string, request []byte)
}

func (s spy) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	s.see(to, method, request)
	return s.Network.Call(ctx, to, method, request)
}

func TestInAWholeNetworkARelayOnlyPollsItsAuditorsWithSmallRequests(t *testing.T) {
	simulate(t, 20, 12, func(n *testNet) {
		var watching atomic.Bool
		var pulls atomic.Int32
		n.adapt = func(env *host.Env) {
			if env.Self != relay(0) {
				return
			}
			steady := SteadyPeers(n.Directory(), relay(0))
			env.Net = spy{env.Net, func(to, method string, request []byte) {
				if watching.Load() && method == string(Pull) {
					if pulls.Add(1); !slices.Contains(steady, to) || len(request) > 150 {
						t.Errorf("%d bytes to %s", len(request), to)
					}
				}
			}}
		}
		n.boot()
		watching.Store(true)
		scans := n.count(string(ListKeys))
		for i := range 12 {
			n.publish(auditor(i), kindHead, fmt.Sprint(i))
			time.Sleep(10 * time.Second)
		}
		if pulls.Load() > 2*(12+120/5) || n.count(string(ListKeys)) != scans {
			t.Errorf("%d polls and %d scans in two minutes", pulls.Load(), n.count(string(ListKeys))-scans)
		}
	})
}

func TestAFloodOfUnresolvedEntriesDoesNotDelayMain(t *testing.T) {
	simulate(t, 3, 8, func(n *testNet) {
		var verified atomic.Int32
		n.onDelivery = func(name string, d Delivery) {
			if name == auditor(0) && d.Lane == Unresolved {
				verified.Add(int32(len(d.Entries)))
				time.Sleep(time.Duration(len(d.Entries)) * 100 * time.Millisecond)
			}
		}
		n.boot()
		var last Key
		for i := range 700 {
			e := makeEntry(kindUnresolved, fmt.Sprint(i))
			n.feed(auditor(1+i%7)).Publish(Unresolved, []Entry{e})
			last = e.Key
		}
		time.Sleep(time.Second)
		n.awaitKey(n.publish(auditor(1), kindEvidence, "fork"), 10*time.Millisecond, auditor(0))
		n.awaitKey(last, time.Minute, auditor(0))
		if time.Sleep(time.Minute); verified.Load() != 700 {
			t.Errorf("700 entries were verified %d times", verified.Load())
		}
	})
}

func TestTheLastBlockOfADeadAuditorSpreads(t *testing.T) {
	simulate(t, 4, 5, func(n *testNet) {
		n.boot()
		n.connect([][]string{without(n.all(), auditor(0)), {auditor(0), auditor(1)}})
		key := n.publish(auditor(0), kindUnresolved, "last words")
		n.awaitKey(key, time.Second, auditor(1))
		n.Crash(auditor(0))
		n.awaitKey(key, 30*time.Second, n.auditors[1:]...)
	})
}

func TestEvidenceThatACrashKeptFromItsBlockSpreads(t *testing.T) {
	simulate(t, 4, 3, func(n *testNet) {
		n.boot()
		e := makeEntry(kindEvidence, "stored only")
		n.feed(auditor(0)).Append([]Addition{{Entry: e}})
		n.start(auditor(0))
		n.awaitKey(e.Key, 20*time.Second, n.all()...)
	})
}

func TestARelayTakesStandInsAndLetsThemGo(t *testing.T) {
	simulate(t, 3, 12, func(n *testNet) {
		n.boot()
		steady := slices.Sorted(slices.Values(SteadyPeers(n.Directory(), relay(0))))
		for _, name := range steady {
			n.Crash(name)
		}
		n.await("aware", 100*time.Millisecond, n.relays[:1], func(f *Feed) bool { return !f.Health()[steady[0]].Connected })
		n.await("with stand-ins", 3*time.Second, n.relays[:1], func(f *Feed) bool {
			auditors, _ := f.Upstream()
			return len(auditors) == 2 && len(without(auditors, steady...)) == 2
		})
		n.start(steady...)
		n.await("back", 5*time.Second, n.relays[:1], func(f *Feed) bool {
			auditors, _ := f.Upstream()
			return slices.Equal(auditors, steady)
		})
	})
}

func TestANewDirectorySpreadsFromARelayAndStopsNoStream(t *testing.T) {
	simulate(t, 4, 4, func(n *testNet) {
		n.boot()
		n.Crash(relay(3))
		n.Crash(auditor(3))
		before := n.publish(auditor(0), kindHead, "by one that leaves")
		n.awaitKey(before, time.Second, auditor(1), auditor(2))
		next := n.Amend(func(s *directory.Spec) {
			s.Nodes = slices.DeleteFunc(s.Nodes, func(node directory.Node) bool { return node.Name == auditor(0) })
		})
		must.Get(0, n.feed(relay(0)).env.Directory.Offer(next.Bytes()))
		n.await("updated", 10*time.Second, without(n.all(), relay(3), auditor(3)), func(f *Feed) bool { return f.env.Directory.Get().Serial() == 2 })
		if problem := n.feed(auditor(0)).Problem(); !strings.Contains(problem, "removed") {
			t.Errorf("the removed node says %q", problem)
		}
		n.Crash(auditor(0))
		n.start(relay(3), auditor(3))
		n.awaitKey(before, 5*time.Second, relay(3), auditor(3))
		n.awaitKey(n.publish(auditor(1), kindHead, "after"), 2*time.Second, without(n.all(), auditor(0))...)
		if forgers := n.feed(auditor(3)).env.Bans.Forgers(); len(forgers) > 0 {
			t.Errorf("%v were blamed", forgers)
		}
	})
}

func TestAnAuthorsForgeryIsNotBlamedOnItsCarrier(t *testing.T) {
	simulate(t, 3, 3, func(n *testNet) {
		n.boot()
		carrier := without(n.auditors, SteadyPeers(n.Directory(), relay(0))...)
		<-n.feed(carrier[0]).Publish(Main, []Entry{{Key: Key{kindHead}, Body: []byte("forged")}})
		time.Sleep(time.Second)
		for _, name := range without(n.all(), carrier[0]) {
			if forgers := n.feed(name).env.Bans.Forgers(); !slices.Equal(forgers, carrier) {
				t.Errorf("%s blames %v", name, forgers)
			}
		}
	})
}

func TestEveryAuditorKnowsWhenEachNodeWasHeard(t *testing.T) {
	simulate(t, 6, 6, func(n *testNet) {
		n.start(without(n.all(), relay(5))...)
		time.Sleep(20 * time.Second)
		n.Crash(relay(4))
		time.Sleep(time.Minute)
		for _, name := range n.auditors {
			roll := n.feed(name).Roll()
			if len(roll) != 12 {
				t.Fatalf("%s lists %v", name, roll)
			}
			for _, p := range roll {
				age := time.Since(p.LastHeard)
				right := p.Version == "v-"+p.Name && age < 30*time.Second
				switch p.Name {
				case relay(4):
					right = p.Version == "v-"+p.Name && age > 59*time.Second && age < 70*time.Second
				case relay(5):
					right = p.LastHeard.IsZero()
				}
				if !right {
					t.Errorf("%s has %+v", name, p)
				}
			}
		}
	})
}

func TestANodeThatNoPeerCanCallSaysSo(t *testing.T) {
	simulate(t, 5, 2, func(n *testNet) {
		n.Net.Partition(func(_, to string) bool { return to == relay(0) })
		n.boot()
		n.await("aware", time.Minute, n.relays[:1], func(f *Feed) bool { return strings.Contains(f.Problem(), "cannot reach") })
		for range 100 {
			time.Sleep(time.Second)
			n.await("fine", 0, without(n.all(), relay(0)), func(f *Feed) bool { return f.Problem() == "" })
		}
		n.Net.Partition(nil)
		n.await("fine", 10*time.Second, n.all(), func(f *Feed) bool { return f.Problem() == "" })
	})
}

func TestTheUnresolvedLaneIsPolledOnlyDuringASpellAndNoBlockWaits(t *testing.T) {
	simulate(t, 3, 6, func(n *testNet) {
		var polls atomic.Int32
		n.adapt = func(env *host.Env) {
			env.Net = spy{env.Net, func(_, method string, request []byte) {
				if want, _ := peer.Decode[Want](request); method == string(Pull) && want.Own && want.Lane == Unresolved {
					polls.Add(1)
				}
			}}
		}
		n.boot()
		// The gaps sweep over the end of a spell, and over the polls that learn of it.
		for gap := spellGap - time.Second; gap < spellGap+2*holdTime; gap += 250 * time.Millisecond {
			n.awaitKey(n.publish(auditor(0), kindUnresolved, gap.String()), 10*time.Millisecond, n.auditors...)
			time.Sleep(gap)
		}
		polls.Store(0)
		if time.Sleep(10 * time.Minute); polls.Load() > 0 {
			t.Errorf("a silent lane was polled %d times", polls.Load())
		}
		n.start(auditor(0))
		time.Sleep(2 * holdTime)
		n.awaitKey(n.publish(auditor(0), kindUnresolved, "after a restart"), 10*time.Millisecond, n.auditors...)
	})
}
