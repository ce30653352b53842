package feed

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/peer"
)

var long = os.Getenv("TREEPOLLEN_LONG") != ""

func TestTwoRelaysCarryBothLanesBetweenTwoGroupsOfAuditors(t *testing.T) {
	relays, auditors := 20, 4
	if long {
		relays, auditors = 400, 80
	}
	simulate(t, relays, auditors, func(n *testNet) {
		n.Net.Delay = 40 * time.Millisecond
		n.start(n.all()...)
		n.awaitReady(30*time.Second, n.all()...)
		left, right := n.auditors[:auditors/2], n.auditors[auditors/2:]
		// Each link can be called in one direction only, and the two relays have no others.
		n.connect([][]string{slices.Concat(left, n.relays[2:relays/2]), slices.Concat(right, n.relays[relays/2:])},
			[2]string{left[0], relay(0)}, [2]string{relay(1), relay(0)}, [2]string{relay(1), right[0]})
		began := time.Now()
		keys := []Key{
			n.publish(left[1], kindEvidence, "left"), n.publish(right[1], kindEvidence, "right"),
			n.publish(left[1], kindUnresolved, "left"), n.publish(right[1], kindUnresolved, "right"),
		}
		for _, key := range keys {
			n.awaitKey(key, 7*time.Minute-time.Since(began), n.auditors...)
		}
		t.Log("the first entries crossed after", time.Since(began))
		time.Sleep(5 * time.Minute)
		t.Log("a later one took", n.awaitKey(n.publish(right[1], kindUnresolved, "later"), 15*time.Second, n.auditors...))
	})
}

func TestADeadAuditorMakesNoRelayCarryTheUnresolvedLane(t *testing.T) {
	simulate(t, 6, 3, func(n *testNet) {
		n.boot()
		n.Crash(auditor(2))
		key := n.publish(auditor(0), kindUnresolved, "dark")
		time.Sleep(3 * time.Minute)
		n.await("touring without it", 0, n.relays, func(f *Feed) bool { return f.troubled() && !f.lists(key) })
		n.start(auditor(2))
		n.await("calm", 10*time.Second, n.all(), func(f *Feed) bool { return !f.troubled() })
	})
}

func TestRelaysTurnFromAnAuditorThatIsCutOffFromTheOthers(t *testing.T) {
	simulate(t, 6, 3, func(n *testNet) {
		n.boot()
		n.connect([][]string{append(slices.Clone(n.relays), auditor(0)), without(n.all(), auditor(0))})
		n.await("with the others", 20*time.Second, n.relays, func(f *Feed) bool {
			auditors, _ := f.Upstream()
			return len(auditors) > 0 && !slices.Contains(auditors, auditor(0))
		})
	})
}

func TestOtherCallsShowASilentAuditorMissingSooner(t *testing.T) {
	simulate(t, 3, 3, func(n *testNet) {
		n.boot()
		f := n.feed(auditor(0))
		n.connect([][]string{without(n.all(), auditor(0)), without(n.all(), auditor(1))})
		done := f.env.Peers.Ask(auditor(1))
		time.Sleep(peer.GoneAfter)
		if len(f.missing()) > 0 {
			t.Fatal("the poll has found it out already")
		}
		done(context.DeadlineExceeded)
		if missing := f.missing(); len(missing) != 1 {
			t.Errorf("%d auditors are missing", len(missing))
		}
	})
}

func TestAfterAHealEverythingIsEverywhereInSeconds(t *testing.T) {
	simulate(t, 8, 4, func(n *testNet) {
		n.boot()
		small := []string{auditor(0), relay(0)}
		n.connect([][]string{small, without(n.all(), append(small, relay(1))...)})
		time.Sleep(47 * time.Second)
		a, b := n.publish(auditor(0), kindEvidence, "a"), n.publish(auditor(1), kindHead, "b")
		c := n.publish(auditor(0), kindUnresolved, "c")
		time.Sleep(time.Minute)
		n.Net.Partition(nil)
		time.Sleep(2 * time.Second)
		n.awaitKey(a, 0, n.all()...)
		n.awaitKey(b, 0, n.all()...)
		n.awaitKey(c, 0, n.auditors...)
	})
}

func TestUpstreamLeadsToAnAuditorDespiteALiar(t *testing.T) {
	simulate(t, 6, 2, func(n *testNet) {
		n.boot()
		liar := relay(5)
		Pull.Handle(n.feed(liar).env.Mux, func(context.Context, string, Want) (Page, error) {
			return Page{Serial: 1, Route: []string{liar}}, nil
		})
		n.connect([][]string{{auditor(0), auditor(1), relay(0), relay(4)}, {relay(0), relay(1)}, {relay(1), relay(2), relay(3), liar}})
		time.Sleep(time.Minute)
		arrived := 0
		// Ways are drawn only every few seconds, so a short run can be unlucky throughout.
		for range 1000 {
			time.Sleep(time.Second + time.Second/7)
			for at, hops := relay(3), 0; at != liar && hops < maxRoute; hops++ {
				auditors, relays := n.feed(at).Upstream()
				if len(auditors) > 0 {
					arrived++
				}
				if len(relays) == 0 {
					break
				}
				at = relays[0]
			}
		}
		if t.Log(arrived, "of 1000 walks arrived"); arrived < 50 {
			t.Error("the liar has captured the way up")
		}
		n.Crash(liar)
		n.connect([][]string{{auditor(0), auditor(1)}, {relay(1), relay(2), relay(3)}})
		n.await("without a way", 30*time.Second, n.relays[1:4], func(f *Feed) bool {
			auditors, relays := f.Upstream()
			return len(auditors)+len(relays) == 0
		})
	})
}

func TestARelayWhoseAuditorsAreBothCutOffFromTheOthersTakesAStandIn(t *testing.T) {
	simulate(t, 5, 5, func(n *testNet) {
		n.boot()
		pair := SteadyPeers(n.Directory(), relay(0))
		n.connect([][]string{without(n.all(), pair...), slices.Concat(n.relays, pair)})
		upstream := func(f *Feed) []string { auditors, _ := f.Upstream(); return auditors }
		n.await("led to the larger side", time.Minute, []string{relay(0)}, func(f *Feed) bool { return len(without(upstream(f), pair...)) > 0 })
		n.Net.Partition(nil)
		n.await("back with its own", time.Minute, []string{relay(0)}, func(f *Feed) bool { return len(upstream(f)) == 2 && len(without(upstream(f), pair...)) == 0 })
	})
}
