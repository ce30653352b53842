package mix

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/must"
)

// fault strikes a node other than relay 0, or cuts the network, and returns what undoes that.
func (n *network) fault(random *rand.Rand) (undo func()) {
	relay, auditor := 1+random.IntN(len(n.mixes)-1), fmt.Sprint("auditor-", random.IntN(2))
	switch random.IntN(5) {
	case 0:
		n.Crash(relayName(relay))
		return func() { n.startRelay(relay) }
	case 1:
		n.Crash(auditor)
		return func() { n.startAuditor(auditor) }
	case 2:
		paused := n.Endpoint([]string{auditor, relayName(relay)}[random.IntN(2)])
		paused.Pause()
		return paused.Resume
	case 3:
		n.locked(func() { n.judging = time.Duration(random.IntN(12)) * time.Second })
		return func() { n.locked(func() { n.judging = 0 }) }
	}
	cuts := random.Uint64()
	n.Net.Partition(func(from, to string) bool { return cuts>>((from[len(from)-1]*7+to[len(to)-1]+to[0])%64)&1 == 1 })
	return func() { n.Net.Partition(nil) }
}

// carried counts the heads that a relay's hops hold.
func (n *network) carried(relay int) float64 {
	n.t.Helper()
	for _, family := range must.Get(n.envs[relay].Metrics.(prometheus.Gatherer).Gather()) {
		if family.GetName() == "treepollen_road_heads" {
			return family.GetMetric()[0].GetGauge().GetValue()
		}
	}
	n.t.Fatal("the road does not count its heads")
	return 0
}

func TestEveryHeadGetsOneReceiptAfterRandomFaults(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				n, random := newNetwork(t, 5, 2), rand.New(rand.NewPCG(seed, 0))
				var heads []head.Head
				for range 12 {
					undo := n.fault(random)
					for range 1 + random.IntN(12) {
						heads = append(heads, n.handIn(0, 4)...)
						n.crowdAt(random.IntN(5))
						time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
					}
					undo()
				}
				n.crowdAt(0)
				n.wantReceipts(15*time.Second, heads)

				time.Sleep(20 * time.Second)
				for i, m := range n.mixes {
					if m.Bytes() != 0 || m.Load().Waiting != 0 || n.carried(i) != 0 {
						t.Errorf("relay %d still counts %d bytes, %+v and %v carried heads", i, m.Bytes(), m.Load(), n.carried(i))
					}
				}
			})
		})
	}
}
