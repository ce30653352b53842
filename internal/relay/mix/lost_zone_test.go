package mix

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/shared/source"
)

// scatteredRound has each of some relays release heads of many homes. The relays must be enough for a round.
func (n *network) scatteredRound(relays []int, headsEach int) (heads []head.Head) {
	for _, relay := range relays {
		for range headsEach {
			n.size += source.TileWidth
			heads = append(heads, n.handIn(relay, 1)...)
		}
	}
	n.crowdAt(relays...)
	return heads
}

func TestHeadsSoonPassAThirdOfAllNodesThatFallsSilent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, manyRelays, 9, func(c *hosttest.Cluster) { c.Net.Delay = 30 * time.Millisecond })
		lost, senders, left := map[string]bool{}, []int(nil), []string(nil)
		for i, node := range n.Directory().Auditors() {
			if lost[node.Name] = i%3 == 2; !lost[node.Name] {
				left = append(left, node.Name)
			}
		}
		for i, node := range n.Directory().Relays() {
			lost[node.Name] = i%3 == 2
		}
		for i := 0; len(senders) < 10; i++ {
			if !lost[relayName(i)] {
				senders = append(senders, i)
			}
		}
		n.locked(func() { n.upstream = func(string) (_, _ []string) { return left, nil } })
		for range 20 {
			n.scatteredRound(senders, 10)
			time.Sleep(time.Second)
		}
		n.Net.Partition(func(from, to string) bool { return lost[from] != lost[to] })
		var rounds [][]head.Head
		// late counts the heads with no receipt after 1, 2, ... seconds.
		var late [7]int
		for range 30 {
			rounds = slices.Insert(rounds, 0, n.scatteredRound(senders, 10))
			time.Sleep(time.Second)
			n.locked(func() {
				for age, heads := range rounds[:min(len(rounds), len(late))] {
					rounds[age] = slices.DeleteFunc(heads, func(h head.Head) bool { return n.receipts[h.ID()] > 0 })
					late[age] += len(rounds[age])
				}
			})
		}
		if t.Log("of 3,000 heads, late:", late); late[len(late)-1] > 0 {
			t.Error("some heads took too long")
		}
	})
}
