package feed

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
)

func TestADeadAuditorKeepsNobodyTouringTheLiving(t *testing.T) {
	simulate(t, 12, 5, func(n *testNet) {
		var called sync.Map
		n.adapt = func(env *host.Env) {
			env.Net = spy{env.Net, func(to, method string, _ []byte) {
				if method == string(Pull) {
					called.Store(to, nil)
				}
			}}
		}
		n.boot()
		n.Crash(auditor(4))
		n.Crash(relay(11))
		time.Sleep(reportLife + time.Minute)
		called.Clear()
		time.Sleep(lapTime)
		for _, name := range n.relays {
			if _, visited := called.Load(name); visited != (name == relay(11)) {
				t.Errorf("%s is visited: %v", name, visited)
			}
		}
	})
}

// The way opens long after the first lap, and each of its links can be called from one end only.
func TestAnAuditorThatSeemedDeadIsFoundBehindTwoRelays(t *testing.T) {
	for directions := range 8 {
		simulate(t, 8, 3, func(n *testNet) {
			n.boot()
			way := []string{auditor(2), relay(0), relay(1), relay(3)}
			rest := [][]string{without(n.all(), way[:3]...)}
			n.connect(rest)
			time.Sleep(reportLife + time.Minute)
			var links [][2]string
			for i := range 3 {
				if links = append(links, [2]string(way[i:])); directions>>i&1 != 0 {
					slices.Reverse(links[i][:])
				}
			}
			n.connect(rest, links...)
			there, here := n.publish(auditor(2), kindUnresolved, "there"), n.publish(auditor(0), kindEvidence, "here")
			took := n.awaitKey(here, 2*time.Minute, n.auditors...)
			t.Log(took + n.awaitKey(there, 2*time.Minute-took, n.auditors...))
		})
	}
}

func TestAFewBadLinksBetweenAuditorsStartNoTour(t *testing.T) {
	simulate(t, 6, 8, func(n *testNet) {
		var visits atomic.Int32
		n.adapt = func(env *host.Env) {
			env.Net = spy{env.Net, func(to, method string, _ []byte) {
				if method == string(Pull) && slices.Contains(n.relays, to) {
					visits.Add(1)
				}
			}}
		}
		n.boot()
		time.Sleep(2 * holdTime) // Auditors that start together visit the relays again, to vouch for each other.
		n.connect([][]string{without(n.all(), auditor(0)), without(n.all(), auditor(1), auditor(2))})
		visits.Store(0)
		time.Sleep(time.Minute)
		n.await("troubled", 0, n.all(), (*Feed).troubled)
		n.awaitKey(n.publish(auditor(0), kindEvidence, "fork"), 20*time.Second, n.all()...)
		if visits.Load() > 0 {
			t.Errorf("%d visits to relays", visits.Load())
		}
	})
}
