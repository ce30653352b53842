package mix

import (
	"maps"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/flow/runner"
	"keelstone.example/treepollen/internal/shared/source"
)

// tally counts messages by their kind, and the heads that hops take and so must check.
type tally struct {
	mu       sync.Mutex
	messages map[string]int
	heads    int
}

func (c *tally) note(from, to, name string, message []byte) {
	role := func(node string) string { return strings.TrimRight(node, "-0123456789") }
	heads := 0
	if name == runner.StreamName {
		frame := must.Get(peer.Decode[runner.Frame](message))
		frame.Each(func(_ bool, _ runner.Stage, p *runner.Part) { heads += len(p.Offers) })
		name += map[bool]string{true: " up", false: " down"}[heads > 0]
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.messages[name+", "+role(from)+" to "+role(to)]++
	c.heads += heads
}

// coldTraffic has hand-ins of three old heads come at Zipf's rates for some time.
func (n *network) coldTraffic(perSecond int, length time.Duration) (handIns int, all []head.Head) {
	const slice, stock = 10 * time.Millisecond, 1 << 16
	var reach []float64
	for rank, sum := 1, 0.0; rank <= len(n.mixes); rank++ {
		sum += 1 / float64(rank)
		reach = append(reach, sum)
	}
	for range length / slice {
		for range perSecond / int(time.Second/slice) {
			relay, _ := slices.BinarySearch(reach, rand.Float64()*reach[len(reach)-1])
			var entries []Entry
			for range 3 {
				n.size++
				entries = append(entries, Entry{Head: n.log.head(n.size * source.TileWidth)})
				all = append(all, entries[len(entries)-1].Head)
			}
			n.mixes[relay].HandIn(spreadAddress(rand.IntN(stock/2)), entries)
			handIns++
		}
		time.Sleep(slice)
	}
	return handIns, all
}

func TestAtFullSizeAColdHandInCostsFewFrames(t *testing.T) {
	if os.Getenv("TREEPOLLEN_LONG") == "" {
		t.Skip("set TREEPOLLEN_LONG=1 to run 480 nodes")
	}
	bubble.Test(t, func(t *testing.T) {
		count := &tally{messages: map[string]int{}}
		n := newNetwork(t, 400, 80, func(c *hosttest.Cluster) { c.Net.Delay, c.Net.Tap = 30*time.Millisecond, count.note })
		n.refers.Store(true)
		n.locked(func() { n.judging, n.upstream = 150*time.Millisecond, n.twoAuditors() })
		n.coldTraffic(11_000, 12*time.Second)
		count.mu.Lock()
		clear(count.messages)
		count.heads = 0
		count.mu.Unlock()
		handIns, heads := n.coldTraffic(11_000, 4*time.Second)
		count.mu.Lock()
		frames := 0.0
		for kind, messages := range count.messages {
			t.Logf("%5.2f %s", float64(messages)/float64(handIns), kind)
			frames += float64(messages) / float64(handIns)
		}
		t.Logf("%5.2f in all for a hand-in, and a head is checked at %.2f hops", frames, float64(count.heads)/float64(len(heads)))
		count.mu.Unlock()
		if n.wantReceipts(10*time.Second, heads[:len(heads)*3/4]); frames > 4 {
			t.Error("that is too many frames")
		}
	})
}

// twoAuditors gives each relay its own.
func (n *network) twoAuditors() func(string) (auditors, relays []string) {
	own, all := map[string][]string{}, n.Directory().Auditors()
	for i := range n.mixes {
		own[relayName(i)] = []string{all[i%len(all)].Name, all[(i+1+i/len(all))%len(all)].Name}
	}
	return func(relay string) (_, _ []string) { return own[relay], nil }
}

func TestTheBacklogsOfAllRelaysDoNotBuryOneRoundsCarriers(t *testing.T) {
	if os.Getenv("TREEPOLLEN_LONG") == "" {
		t.Skip("set TREEPOLLEN_LONG=1 to run 400 relays")
	}
	const relays, headsEach = 400, 320
	bubble.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		taken := map[string]int{}
		n := newNetwork(t, relays, 4, func(c *hosttest.Cluster) {
			c.Net.Tap = func(_, to, name string, message []byte) {
				if name == runner.StreamName {
					mu.Lock()
					defer mu.Unlock()
					taken[to] += len(must.Get(peer.Decode[runner.Frame](message)).Ordinary.Carrier.Offers)
				}
			}
		})
		n.checkTakes.Store(int64(runtime.GOMAXPROCS(0)) * int64(4*time.Millisecond))
		for relay := range relays {
			n.handIn(relay, headsEach)
		}
		for relay := range 30 {
			n.crowdAt(relay)
		}
		time.Sleep(2 * time.Second)
		mu.Lock()
		defer mu.Unlock()
		most := slices.Max(slices.Collect(maps.Values(taken)))
		if t.Log("the most that a carrier took:", most); most < relays || most > 12*relays {
			t.Error("want some heads of each relay, and at most 12")
		}
	})
}
