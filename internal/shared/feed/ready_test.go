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
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
)

func (n *testNet) staysUnready(name string) {
	n.t.Helper()
	if time.Sleep(2 * time.Minute); n.feed(name).ready.isDone() || n.feed(name).HasVitals() {
		n.t.Fatalf("%s calls itself caught up", name)
	}
}

func TestAWipedAuditorDoesNotTrustOneStalePeer(t *testing.T) {
	for _, auditors := range []int{1, 2, 3, 5} {
		for _, stale := range []string{relay(0), auditor(1)}[:min(auditors, 2)] {
			for _, restarted := range []bool{true, false} {
				t.Run(fmt.Sprint(auditors, stale, restarted), func(t *testing.T) {
					simulate(t, 3, auditors, func(n *testNet) {
						n.boot()
						n.connect([][]string{without(n.all(), stale)})
						time.Sleep(15 * time.Second)
						key := n.publish(auditor(0), kindEvidence, "fork")
						n.awaitKey(key, time.Second, without(n.all(), stale)...)
						n.SetDisk(auditor(0), kv.NewMemory())
						n.connect([][]string{{auditor(0), stale}})
						if restarted {
							n.start(stale)
						}
						n.start(auditor(0))
						n.staysUnready(auditor(0))
						n.Net.Partition(nil)
						n.awaitReady(20*time.Second, auditor(0))
						n.awaitKey(key, 0, auditor(0))
					})
				})
			}
		}
	}
}

// neverClearsWithout fails the test if a node calls itself caught up before it has a piece of evidence.
func (n *testNet) neverClearsWithout(key Key, names ...string) {
	n.t.Helper()
	for range 1000 {
		for _, name := range names {
			if f := n.feed(name); f.HasVitals() && !f.lists(key) {
				n.t.Fatalf("%s calls itself caught up without the fork", name)
			}
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func TestStaleAndEmptyDisksVouchForNobody(t *testing.T) {
	a0, a1, a2, a3, a4, r0, r1, r2 := auditor(0), auditor(1), auditor(2), auditor(3), auditor(4), relay(0), relay(1), relay(2)
	for name, c := range map[string]struct {
		auditors           int
		off, wiped, intact []string // These then reach only each other.
	}{
		"one of three was off":          {3, []string{a2}, []string{a0, a1}, nil},
		"three of four were off":        {4, []string{a1, a2, a3}, []string{a0}, nil},
		"three of five were off":        {5, []string{a2, a3, a4}, []string{a0, a1}, nil},
		"only relays can tell":          {5, []string{a2, a3, a4}, nil, []string{r0, r1, r2}},
		"a stale relay and an empty":    {1, []string{r0}, []string{a0, r1}, nil},
		"stale and empty of both roles": {3, []string{a2, r0}, []string{a0, a1, r1}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, c.auditors, func(n *testNet) {
				n.boot()
				time.Sleep(2 * holdTime)
				for _, name := range c.off {
					n.Crash(name)
				}
				key := n.publish(a0, kindEvidence, "fork")
				n.awaitKey(key, 10*time.Second, without(n.all(), c.off...)...)
				for _, name := range c.wiped {
					n.Crash(name)
					n.SetDisk(name, kv.NewMemory())
				}
				starting := slices.Concat(c.off, c.wiped)
				n.connect([][]string{slices.Concat(starting, c.intact)})
				n.start(starting...)
				n.neverClearsWithout(key, without(starting, n.relays...)...)
				n.Net.Partition(nil)
				n.awaitReady(20*time.Second, n.all()...)
				n.awaitKey(key, 0, n.auditors...)
			})
		})
	}
}

func TestAnAuditorThatWasJustCutOffVouchesForNobody(t *testing.T) {
	for name, rejoins := range map[string][]string{"alone": nil, "before it has compared evidence": {auditor(1), auditor(2)}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, 3, func(n *testNet) {
				n.boot()
				time.Sleep(2 * holdTime)
				n.connect([][]string{without(n.all(), auditor(2))})
				// This piece has no block, as after a crash, so no poll brings it.
				e := makeEntry(kindEvidence, "fork")
				for _, name := range without(n.all(), auditor(2)) {
					n.feed(name).Append([]Addition{{Entry: e}})
				}
				n.connect([][]string{{auditor(0), auditor(2)}, rejoins})
				n.wipe(auditor(0))
				n.feed(auditor(1)).Publish(Main, []Entry{makeEntry(kindHead, "ends the polls")})
				n.neverClearsWithout(e.Key, auditor(0))
			})
		})
	}
}

func TestAnAuditorAsksItsRelaysAgainToVouchForOthers(t *testing.T) {
	simulate(t, 3, 3, func(n *testNet) {
		n.boot()
		n.connect([][]string{without(n.all(), auditor(0))})
		key := n.publish(auditor(1), kindEvidence, "fork")
		time.Sleep(time.Minute)
		n.connect([][]string{n.auditors})
		n.Crash(auditor(2))
		n.wipe(auditor(1))
		n.wipe(auditor(2))
		n.staysUnready(auditor(1))
		n.connect([][]string{n.auditors, without(n.all(), auditor(1), auditor(2))})
		n.neverClearsWithout(key, auditor(1), auditor(2))
		n.awaitReady(0, n.auditors...)
	})
}

func TestAuditorsThatAllStartAgainNeedTheirRelays(t *testing.T) {
	simulate(t, 3, 3, func(n *testNet) {
		n.boot()
		n.connect([][]string{n.auditors})
		n.start(n.auditors...)
		n.staysUnready(auditor(0))
		if problem := n.feed(auditor(0)).Problem(); !strings.Contains(problem, relay(0)) {
			n.t.Errorf("it says %q", problem)
		}
		n.connect([][]string{n.all()})
		n.start(n.auditors...)
		n.awaitReady(time.Second, n.auditors...)
	})
}

func TestANetworkStartsAndRestartsWithNodesDead(t *testing.T) {
	for _, c := range []struct {
		relays, auditors int
		dead             []string
	}{
		{3, 1, nil},
		{3, 1, []string{relay(0)}},
		{3, 1, []string{auditor(0)}},
		{3, 2, []string{auditor(0), relay(1)}},
		{5, 3, []string{auditor(0), auditor(1)}},
		{5, 3, []string{relay(0), relay(1)}},
		{20, 8, []string{auditor(0), auditor(1), relay(3)}},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			simulate(t, c.relays, c.auditors, func(n *testNet) {
				alive := without(n.all(), c.dead...)
				n.connect([][]string{alive})
				for range 2 {
					n.start(alive...)
					n.awaitReady(5*time.Second, alive...)
					for _, name := range alive {
						n.Crash(name)
					}
				}
			})
		})
	}
}

func TestAWipedSoleAuditorRecoversFromItsRelays(t *testing.T) {
	simulate(t, 3, 1, func(n *testNet) {
		n.boot()
		evidence := n.publish(auditor(0), kindEvidence, "old fork")
		time.Sleep(Retention + 2*time.Minute)
		head := n.publish(auditor(0), kindHead, "recent")
		n.awaitKey(head, time.Second, n.relays...)
		n.Crash(relay(0))
		n.wipe(auditor(0))
		n.awaitReady(5*time.Second, auditor(0))
		n.awaitKey(evidence, 0, auditor(0))
		n.awaitKey(head, 0, auditor(0))
		n.awaitKey(n.publish(auditor(0), kindHead, "new life"), 3*time.Second, relay(1), relay(2))
	})
}

// outdated is a network on which some peers speak another protocol.
type outdated struct {
	peer.Network
	peers *atomic.Pointer[[]string]
}

func (o outdated) Foreign() []string { return *o.peers.Load() }

func (o outdated) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	if len(without([]string{to}, o.Foreign()...)) == 0 {
		return nil, peer.ErrOtherProtocol
	}
	return o.Network.Call(ctx, to, method, request)
}

func TestNoAuditorIsCaughtUpWhileItsDataMayBeBehindAnotherProtocol(t *testing.T) {
	for auditors, old := range map[int]string{5: auditor(4), 1: relay(0)} {
		simulate(t, 5, auditors, func(n *testNet) {
			var peers atomic.Pointer[[]string]
			peers.Store(&[]string{old})
			n.adapt = func(env *host.Env) { env.Net = outdated{env.Net, &peers} }
			n.start(without(n.all(), old)...)
			n.staysUnready(auditor(0))
			if f := n.feed(auditor(0)); !strings.Contains(f.Problem(), old) || !f.Health()[old].OtherProtocol {
				t.Errorf("it says %q and %v", f.Problem(), f.Health())
			}
			peers.Store(&[]string{})
			n.start(old)
			n.awaitReady(5*time.Second, n.all()...)
		})
	}
}

func TestAuditorsThatLostTheirDisksCannotCatchUpFromEachOther(t *testing.T) {
	simulate(t, 3, 3, func(n *testNet) {
		n.boot()
		key := n.publish(auditor(0), kindEvidence, "fork")
		n.awaitKey(key, 3*time.Second, n.all()...)
		n.connect([][]string{n.auditors, n.relays})
		for _, name := range n.auditors {
			n.Crash(name)
		}
		for _, name := range n.auditors {
			n.wipe(name)
		}
		for _, name := range n.auditors {
			n.staysUnready(name)
		}
		// One way out, for one of them, serves all.
		n.connect([][]string{n.auditors, without(n.all(), auditor(1), auditor(2))})
		n.awaitReady(time.Minute, n.auditors...)
		n.awaitKey(key, 0, n.auditors...)
	})
}

func TestARestoredAuditorCannotMakeFollowersSkip(t *testing.T) {
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			simulate(t, 3, 2, func(n *testNet) {
				n.boot()
				keys := []Key{n.publish(auditor(0), kindHead, "in the backup")}
				backup := map[string]*kv.Memory{"old": n.Disk(auditor(0)).CrashImage(), "empty": kv.NewMemory()}[disk]
				for i := range 3 {
					keys = append(keys, n.publish(auditor(0), kindHead, fmt.Sprint("lost ", i)))
				}
				time.Sleep(10 * time.Second)
				n.connect(nil)
				n.SetDisk(auditor(0), backup)
				n.start(auditor(0))
				keys = append(keys, n.publish(auditor(0), kindHead, "at a place that followers have passed"))
				n.Net.Partition(nil)
				time.Sleep(30 * time.Second)
				for _, key := range keys {
					n.awaitKey(key, 0, n.all()...)
				}
			})
		})
	}
}

func TestHalfOfTheRelaysDisksAreEnoughAndWithFewerTheAuditorNamesTheSilent(t *testing.T) {
	for relays, dead := range map[int][]string{4: {relay(0)}, 5: {relay(0), relay(1)}} {
		simulate(t, relays, 1, func(n *testNet) {
			n.boot()
			time.Sleep(2 * holdTime)
			for _, name := range n.all() {
				n.Crash(name)
			}
			n.SetDisk(relay(3), kv.NewMemory())
			n.start(without(n.all(), dead...)...)
			if len(dead) == 1 {
				n.awaitReady(10*time.Second, auditor(0))
				return
			}
			n.staysUnready(auditor(0))
			if problem := n.feed(auditor(0)).Problem(); !strings.Contains(problem, dead[0]) || !strings.Contains(problem, dead[1]) {
				t.Errorf("it says %q", problem)
			}
		})
	}
}

// Of five relays, one hears the new network's auditor ready, two do not, and two never start.
func TestAnAuditorCountsTheNewDisksBesideWhichItCaughtUp(t *testing.T) {
	for name, lost := range map[string][]string{"the same disks": nil, "a relay's is lost": {relay(1)}, "its own is lost": {auditor(0)}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 5, 1, func(n *testNet) {
				alive := without(n.all(), relay(3), relay(4))
				n.connect([][]string{{auditor(0), relay(0)}}, [2]string{auditor(0), relay(1)}, [2]string{auditor(0), relay(2)})
				n.start(alive...)
				n.await("counting", time.Minute, []string{auditor(0), relay(0)}, func(f *Feed) bool { return !f.isBlank() })
				if !n.feed(relay(1)).isBlank() || !n.feed(relay(2)).isBlank() {
					n.t.Fatal("a relay that cannot call has heard the auditor")
				}
				for _, name := range alive {
					n.Crash(name)
				}
				for _, name := range lost {
					n.SetDisk(name, kv.NewMemory())
				}
				n.Net.Partition(nil)
				if n.start(alive...); lost == nil {
					n.awaitReady(10*time.Second, auditor(0))
				} else {
					n.staysUnready(auditor(0))
				}
			})
		})
	}
}
