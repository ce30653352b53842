package feed

import (
	"slices"
	"sync"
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
