package feed_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/bubble"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/kv"
	"keelstone.example/treepollen/internal/must"
	"keelstone.example/treepollen/internal/peer"
)

const old = 'o'

func isOld(k feed.Key) bool { return k[0] == old }

func nobody(feed.Entry) string { return "" }

func (n *feeds) count(name string, keys []feed.Key) (held int) {
	for _, k := range keys {
		if n.has(name, k) {
			held++
		}
	}
	return held
}

func TestOldEntriesTrickleAndHoldUpNoOthers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newFeeds(t, 3, 0)
		n.boot("relay-0")
		n.boot("relay-1")
		time.Sleep(10 * time.Second)
		var flood []feed.Key
		for i := range feed.MaxKeys + 500 {
			flood = append(flood, key(old, i))
		}
		n.add("relay-0", true, flood...)
		n.add("relay-0", false, key(plain, 1))
		time.Sleep(10 * time.Second)
		if got := n.count("relay-1", flood); got == 0 || got > 200 || !n.has("relay-1", key(plain, 1)) {
			t.Fatalf("the reader has %d old entries; want a few, and the entry behind them", got)
		}
		time.Sleep(50 * time.Minute)
		if got := n.count("relay-1", flood); got != len(flood) {
			t.Errorf("only %d of %d old entries ever came", got, len(flood))
		}
		n.boot("relay-2")
		if time.Sleep(10 * time.Second); n.count("relay-2", flood) != len(flood) {
			t.Error("a node that starts must catch up at full speed")
		}
	})
}

func TestOldEntriesComeAtOnceFromAuditorsAndLateFromRelays(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newFeeds(t, 3, 3)
		n.bootAll()
		time.Sleep(10 * time.Second)
		n.add("relay-0", true, key(old, 1))
		if time.Sleep(time.Second); !n.has("relay-1", key(old, 1)) {
			t.Fatal("an old entry did not come by way of the auditors")
		}
		// Now relay-0 reaches relay-1 alone.
		n.Net.Partition(func(from, to string) bool {
			return (from == "relay-0" || to == "relay-0") && from != "relay-1" && to != "relay-1"
		})
		n.add("relay-0", true, key(old, 2), key(plain, 2))
		if time.Sleep(time.Minute); n.has("relay-1", key(old, 2)) || !n.has("relay-1", key(plain, 2)) {
			t.Error("the old entry alone should wait")
		}
		if time.Sleep(90 * time.Second); !n.has("auditor-0", key(old, 2)) {
			t.Error("a chain of relays did not carry the old entry")
		}
	})
}

func TestAThoroughNodeTriesEachPeersCopyOfADeclinedEntry(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newFeeds(t, 3, 1)
		n.bootAll()
		n.Net.Partition(func(from, to string) bool { return from != "auditor-0" })
		var offeredBy sync.Map
		n.Start("auditor-0", func(env host.Env) func(context.Context) {
			return feed.New(env, feed.Options{Vital: vital, Thorough: true, Old: isOld, Publisher: nobody, Sink: func(d feed.Delivery) error {
				offeredBy.Store(d.From, true)
				return nil
			}}).Run
		})
		for _, name := range []string{"relay-0", "relay-1"} {
			time.Sleep(10 * time.Second)
			n.add(name, false, key(old, 1))
			time.Sleep(10 * time.Second)
			if _, offered := offeredBy.Load(name); !offered {
				t.Errorf("the copy of %s was not fetched", name)
			}
		}
	})
}

func TestLyingFeedGetsFewCalls(t *testing.T) {
	var number atomic.Int64
	madeUp := func() (page feed.Page) {
		for range feed.MaxKeys {
			page.Keys = append(page.Keys, key(plain, int(number.Add(1))))
		}
		page.More = true
		return page
	}
	padded := func() feed.Page {
		return feed.Page{Entries: []feed.Entry{{Key: key(plain, 0), Body: make([]byte, peer.MaxMessage-1024)}}}
	}
	bubble.Test(t, func(t *testing.T) {
		n := newFeeds(t, 3, 0)
		var lists, streams atomic.Int64
		n.boot("relay-0")
		n.add("relay-0", false, key(plain, 0))
		n.Start("relay-1", func(env host.Env) func(context.Context) {
			feed.New(env, feed.Options{Vital: vital})
			feed.List.Handle(env.Mux, func(context.Context, string, feed.ListRequest) (feed.Page, error) { lists.Add(1); return madeUp(), nil })
			feed.Stream.Handle(env.Mux, func(context.Context, string, feed.Cursor) (feed.Page, error) { streams.Add(1); return padded(), nil })
			return nil
		})
		if time.Sleep(30 * time.Second); lists.Load() > 3 || streams.Load() > 20 || lists.Load()*streams.Load() == 0 {
			t.Errorf("in 30 s the reader took %d lists of made-up keys and %d padded pages", lists.Load(), streams.Load())
		}
	})
}

// startThorough runs an auditor that takes a millisecond to verify an entry.
func (n *feeds) startThorough(name string) {
	core := make(chan struct{}, 1)
	n.Start(name, func(env host.Env) func(context.Context) {
		var f *feed.Feed
		f = feed.New(env, feed.Options{Vital: vital, Thorough: true, Old: isOld, Publisher: nobody, Sink: func(d feed.Delivery) error {
			var additions []feed.Addition
			for _, e := range d.Entries {
				core <- struct{}{}
				time.Sleep(time.Millisecond)
				<-core
				additions = append(additions, feed.Addition{Entry: e, Live: true})
			}
			f.Append(additions)
			return nil
		}})
		n.feeds[name] = f
		return f.Run
	})
}

func floodOf(count int) (keys []feed.Key) {
	for i := range count {
		keys = append(keys, key(old, i))
	}
	return keys
}

func TestAFloodHoldsUpNoNewsAtAnAuditorAndIsNotStreamedToRelays(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newFeeds(t, 3, 3)
		n.bootAll()
		n.startThorough("auditor-0")
		time.Sleep(10 * time.Second)
		flood := floodOf(4000)
		n.add("relay-0", true, append(flood, key(plain, 1))...)
		if time.Sleep(time.Second); !n.has("auditor-0", key(plain, 1)) {
			t.Error("the news waits behind the flood")
		}
		if time.Sleep(20 * time.Second); n.count("auditor-0", flood) != len(flood) {
			t.Error("the auditor lacks some of the flood")
		}
		for follower, want := range map[string]bool{"relay-1": false, "auditor-1": true} {
			var page feed.Page
			n.Start(follower, func(env host.Env) func(context.Context) {
				page = must.Get(feed.Stream.Call(t.Context(), env.Net, "auditor-0", n.feeds["auditor-0"].CursorAt(0)))
				return nil
			})
			if got := len(page.Entries) == feed.MaxEntries; got != want {
				t.Errorf("%s is streamed %d entries", follower, len(page.Entries))
			}
		}
	})
}

func TestAnOldKeyThatIsListedAgainHidesNoOthers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newFeeds(t, 3, 0)
		n.boot("relay-0")
		n.boot("relay-1")
		time.Sleep(10 * time.Second)
		flood := floodOf(100)
		n.add("relay-0", false, flood...)
		time.Sleep(10 * time.Second)
		last := flood[n.count("relay-1", flood)-1]
		n.feeds["relay-0"].Remove(&kv.Batch{}, last)
		n.add("relay-0", false, last)
		if time.Sleep(2 * time.Minute); n.count("relay-1", flood) != len(flood) {
			t.Errorf("only %d old entries came", n.count("relay-1", flood))
		}
	})
}
