package feed_test

import (
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/bubble"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/feed"
)

// countCalls returns a function that gives the calls of a method since it was last called, by caller and callee.
func (n *feeds) countCalls(method string) func() map[[2]string]int {
	var mu sync.Mutex
	counts := map[[2]string]int{}
	n.Net.Tap = func(from, to, called string, _ []byte) {
		mu.Lock()
		defer mu.Unlock()
		if called == method {
			counts[[2]string{from, to}]++
		}
	}
	return func() map[[2]string]int {
		mu.Lock()
		defer mu.Unlock()
		defer clear(counts)
		return maps.Clone(counts)
	}
}

// strangers gives the pairs of nodes of which neither follows the other.
func (n *feeds) strangers() (pairs [][2]string) {
	follows := func(a, b string) bool { return slices.Contains(feed.SteadyPeers(n.Directory(), a), b) }
	for i, a := range n.names {
		for _, b := range n.names[:i] {
			if !follows(a, b) && !follows(b, a) {
				pairs = append(pairs, [2]string{a, b})
			}
		}
	}
	return pairs
}

func TestOneVisitServesBothNodesWhileNewsFlows(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newFeeds(t, 20, 0)
		n.Net.Delay = 40 * time.Millisecond
		lists := n.countCalls(string(feed.List))
		n.bootAll()
		const tour = 38 * time.Second
		for i := range 4 * int(tour/time.Second) {
			if i == 2*int(tour/time.Second) {
				lists()
			}
			n.add(n.names[i%20], true, key(plain, i))
			time.Sleep(time.Second)
		}
		counts, visits := lists(), 0
		for _, pair := range n.strangers() {
			visits += counts[pair] + counts[[2]string{pair[1], pair[0]}]
		}
		// Two tours are four visits for each pair, if both make their own.
		if pairs := len(n.strangers()); visits < 2*pairs || visits > 5*pairs/2 {
			t.Errorf("%d pairs made %d visits in two tours", pairs, visits)
		}
	})
}

func TestTheOnlyPathIsFoundWithinATourWhoeverVisits(t *testing.T) {
	for name, skew := range map[string]time.Duration{"present": 0, "from a wrong clock": time.Hour} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				n := newFeeds(t, 20, 0)
				n.bootAll()
				time.Sleep(2 * time.Minute)
				pair := n.strangers()[0]
				n.Net.Partition(func(from, to string) bool { return !slices.Contains(pair[:], from) || !slices.Contains(pair[:], to) })
				for i, name := range pair {
					n.feeds[name].Append([]feed.Addition{{Entry: feed.Entry{Key: key(plain, i), Time: clock.Now().Add(skew).Unix(), Body: []byte("ok")}}})
				}
				time.Sleep(48 * time.Second)
				if !n.has(pair[0], key(plain, 1)) || !n.has(pair[1], key(plain, 0)) {
					t.Error("an entry has not crossed")
				}
			})
		})
	}
}

func TestRelaysPassOnHearsayInRoundsOnlyWhileAuditorsAnswer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newFeeds(t, 30, 6)
		streams := n.countCalls(string(feed.Stream))
		n.bootAll()
		spread := func(first int) {
			for i := range 50 {
				n.add("relay-7", true, key(plain, first+i))
				time.Sleep(200 * time.Millisecond)
				for _, relay := range n.Directory().Relays() {
					if !n.has(relay.Name, key(plain, first+i)) {
						t.Fatalf("%s lacks entry %d", relay.Name, first+i)
					}
				}
			}
		}
		streams()
		spread(0)
		isAuditor := func(name string) bool { return name[0] == 'a' }
		for pair, calls := range streams() {
			if !isAuditor(pair[1]) && pair[1] != "relay-7" && calls > 6 {
				t.Errorf("%s answered %s %d times in 10 s", pair[1], pair[0], calls)
			}
		}
		n.Net.Partition(func(from, to string) bool { return isAuditor(from) || isAuditor(to) })
		time.Sleep(20 * time.Second)
		spread(100)
	})
}

func TestAnAuditorCutOffFromTheOthersHearsSoonThoughRelaysTellItSeldom(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newFeeds(t, 60, 8)
		streams := n.countCalls(string(feed.Stream))
		n.Net.Partition(func(from, to string) bool { return from == "auditor-0" && to[0] == 'a' })
		n.bootAll()
		streams()
		for i := range 10 {
			n.add("auditor-1", true, key(plain, i))
			if time.Sleep(3 * time.Second); !n.has("auditor-0", key(plain, i)) {
				t.Errorf("entry %d is late", i)
			}
		}
		for pair, calls := range streams() {
			if pair[0] == "auditor-0" && pair[1][0] == 'r' && calls > 7 {
				t.Errorf("%s answered %d times in 30 s", pair[1], calls)
			}
		}
	})
}

func TestFewVisitsGoOnWhenEveryPeerHasOverdueEntries(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newFeeds(t, 30, 0)
		lists := n.countCalls(string(feed.List))
		n.bootAll()
		n.Net.Partition(func(from, _ string) bool { return from != "relay-0" })
		for i, name := range n.names {
			n.feeds[name].Append([]feed.Addition{{Entry: feed.Entry{Key: key(plain, i), Time: 1, Body: []byte("ok")}}})
		}
		time.Sleep(50 * time.Second)
		lists()
		time.Sleep(10 * time.Second)
		going := 0
		for pair, calls := range lists() {
			if calls > 1 && !slices.Contains(feed.SteadyPeers(n.Directory(), "relay-0"), pair[1]) {
				going++
			}
		}
		if going == 0 || going > 4 {
			t.Errorf("%d visits go on", going)
		}
	})
}
