package feed_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/bubble"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/host/hosttest"
	"keelstone.example/treepollen/internal/kv"
	"keelstone.example/treepollen/internal/peer"
)

const (
	plain = 'p'
	vital = 'v'
)

// feeds is a network of bare feeds, whose entries are valid if the body is "ok".
type feeds struct {
	*hosttest.Cluster
	names  []string
	listed atomic.Int64

	mu    sync.Mutex
	feeds map[string]*feed.Feed
}

func newFeeds(t *testing.T, relays, auditors int) *feeds {
	n := &feeds{Cluster: hosttest.New(t, relays, auditors), feeds: map[string]*feed.Feed{}}
	for _, node := range n.Directory().Spec().Nodes {
		n.names = append(n.names, node.Name)
	}
	return n
}

func (n *feeds) boot(name string) host.Env {
	return n.Start(name, func(env host.Env) func(context.Context) {
		env.Net = counted{env.Net, &n.listed}
		var f *feed.Feed
		f = feed.New(env, feed.Options{Vital: vital, Settles: func(k feed.Key) bool { return !isOld(k) }, Old: isOld, Publisher: nobody, Sink: func(d feed.Delivery) error {
			var additions []feed.Addition
			for _, e := range d.Entries {
				if string(e.Body) != "ok" {
					return errors.New("forged")
				}
				additions = append(additions, feed.Addition{Entry: e, Live: d.Live})
			}
			f.Append(additions)
			return nil
		}})
		n.mu.Lock()
		defer n.mu.Unlock()
		n.feeds[name] = f
		return f.Run
	})
}

func (n *feeds) bootAll() {
	for _, name := range n.names {
		n.boot(name)
	}
	time.Sleep(2 * time.Second)
}

func key(kind byte, number int) (k feed.Key) {
	k[0] = kind
	binary.BigEndian.PutUint64(k[1:], uint64(number))
	return k
}

func (n *feeds) add(name string, live bool, keys ...feed.Key) {
	var additions []feed.Addition
	for _, k := range keys {
		additions = append(additions, feed.Addition{Entry: feed.Entry{Key: k, Time: clock.Now().Unix(), Body: []byte("ok")}, Live: live})
	}
	n.feeds[name].Append(additions)
}

func (n *feeds) has(name string, k feed.Key) bool {
	_, held := n.feeds[name].Get(k)
	return held
}

func (n *feeds) isReady(name string) bool {
	select {
	case <-n.feeds[name].Ready():
		return true
	default:
		return false
	}
}

func TestNewsReachesEveryNodeInAFewHops(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newFeeds(t, 100, 20)
		n.Net.Delay = 40 * time.Millisecond
		n.bootAll()
		n.add("relay-7", true, key(plain, 1))
		time.Sleep(500 * time.Millisecond)
		for _, name := range n.names {
			if !n.has(name, key(plain, 1)) {
				t.Errorf("%s lacks the entry", name)
			}
		}
	})
}

func TestRestoredNodeCannotMakeFollowersSkip(t *testing.T) {
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				n := newFeeds(t, 3, 0)
				n.bootAll()
				n.add("relay-0", false, key(plain, 0))
				backup := map[string]*kv.Memory{"old": n.Disk("relay-0").CrashImage(), "empty": kv.NewMemory()}[disk]
				n.add("relay-0", false, key(plain, 1), key(plain, 2), key(plain, 3))
				time.Sleep(10 * time.Second)

				// The new entry takes a position that the followers have passed.
				n.Net.Partition(func(string, string) bool { return true })
				n.SetDisk("relay-0", backup)
				n.boot("relay-0")
				n.add("relay-0", false, key(plain, 4))
				n.Net.Partition(nil)
				time.Sleep(30 * time.Second)
				for _, name := range n.names {
					for i := range 5 {
						if !n.has(name, key(plain, i)) {
							t.Errorf("%s lacks entry %d", name, i)
						}
					}
				}
			})
		})
	}
}

func TestEmptyNodeIsReadyWithVitalAndRecentEntriesAndThenGetsTheRest(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newFeeds(t, 3, 0)
		n.boot("relay-2")
		if time.Sleep(time.Minute); n.isReady("relay-2") {
			t.Fatal("a node that has heard nobody is ready")
		}
		n.Crash("relay-2")
		keys := []feed.Key{key(vital, 0)}
		for i := range 4 * feed.MaxKeys {
			keys = append(keys, key(plain, i))
		}
		n.boot("relay-0")
		n.add("relay-0", false, keys...)
		n.boot("relay-2")
		<-n.feeds["relay-2"].Ready()
		if !n.has("relay-2", keys[0]) || !n.has("relay-2", keys[len(keys)-1]) || n.has("relay-2", keys[2*feed.MaxKeys]) {
			t.Error("at first it should have the vital and the newest entries, and not yet the backlog")
		}
		time.Sleep(30 * time.Second)
		if i := slices.IndexFunc(keys, func(k feed.Key) bool { return !n.has("relay-2", k) }); i >= 0 {
			t.Errorf("entry %d never came", i)
		}
	})
}

func TestEntrySettlesOnlyOnEnoughNeighbours(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newFeeds(t, 12, 0)
		ring := n.Directory().After("relay-0", directory.Relay)
		settled := func() bool {
			time.Sleep(time.Minute)
			record, _ := n.feeds["relay-0"].Get(key(plain, 1))
			return record.Marks&feed.Settled != 0
		}
		for _, name := range []string{"relay-0", ring[0].Name, ring[1].Name} {
			n.boot(name)
		}
		n.add("relay-0", true, key(plain, 1))
		if settled() {
			t.Fatal("two neighbours settled it, though one of them may lie")
		}
		n.boot("relay-0")
		n.boot(ring[10].Name)
		if settled(); !settled() {
			t.Error("the relay did not walk on past its dead neighbours after a restart")
		}
	})
}

func TestForgerIsCutOffAndDirectorySpreads(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newFeeds(t, 4, 0)
		envs := map[string]host.Env{}
		for _, name := range n.names {
			envs[name] = n.boot(name)
		}
		n.feeds["relay-3"].Append([]feed.Addition{{Entry: feed.Entry{Key: key(plain, 1), Body: []byte("forged")}, Live: true}})
		if err := envs["relay-0"].Directory.Offer(n.Amend(func(*directory.Spec) {}).Bytes()); err != nil {
			t.Fatal(err)
		}
		time.Sleep(10 * time.Second)
		for _, name := range n.names[:3] {
			if env := envs[name]; !slices.Equal(env.Bans.Forgers(), []string{"relay-3"}) || n.has(name, key(plain, 1)) || env.Directory.Get().Serial() != 2 {
				t.Errorf("%s names %v, and has directory %d", name, env.Bans.Forgers(), env.Directory.Get().Serial())
			}
		}
	})
}

func TestSteadyPeersStayFewAndCoverEveryRelay(t *testing.T) {
	for _, size := range [][2]int{{3, 1}, {50, 10}, {400, 80}, {900, 180}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			d := hosttest.New(t, size[0], size[1]).Directory()
			watchers := map[string]int{}
			for _, node := range d.Spec().Nodes {
				peers := feed.SteadyPeers(d, node.Name)
				if len(peers) > 19 || slices.Contains(peers, node.Name) {
					t.Fatalf("%s follows %v", node.Name, peers)
				}
				for _, name := range peers {
					if node.Role == directory.Auditor {
						watchers[name]++
					}
				}
			}
			for _, relay := range d.Relays() {
				if watchers[relay.Name] < min(3, size[1]) {
					t.Fatalf("%d auditors follow %s", watchers[relay.Name], relay.Name)
				}
			}
		})
	}
}

// FuzzRequests sends a feed arbitrary requests. It must not show what is unlisted.
func FuzzRequests(f *testing.F) {
	methods := []string{string(feed.Stream), string(feed.List), string(feed.Vitals), string(feed.Fetch)}
	f.Add(uint8(0), peer.Encode(feed.Cursor{Life: 1, Position: 1 << 63}))
	f.Add(uint8(1), peer.Encode(feed.ListRequest{Whole: true}))
	f.Add(uint8(1), peer.Encode(feed.ListRequest{Sketch: &feed.SketchRequest{Width: 1}}))
	f.Add(uint8(2), peer.Encode(key(0xff, -1)))
	f.Add(uint8(3), peer.Encode([]feed.Key{key(plain, 1), key(plain, 2)}))
	f.Fuzz(func(t *testing.T, method uint8, request []byte) {
		env := hosttest.New(t, 3, 0).Start("relay-0", func(host.Env) func(context.Context) { return nil })
		feed.New(env, feed.Options{Vital: vital}).Append([]feed.Addition{
			{Entry: feed.Entry{Key: key(plain, 1)}, Live: true}, {Entry: feed.Entry{Key: key(plain, 2)}, Live: true, Unlisted: true},
		})
		reply, err := env.Mux.ServePeer(t.Context(), "relay-1", methods[int(method)%len(methods)], request)
		if err != nil {
			return
		}
		page, err := peer.Decode[feed.Page](reply)
		if err != nil || slices.Contains(page.Keys, key(plain, 2)) || slices.ContainsFunc(page.Entries, func(e feed.Entry) bool { return e.Key != key(plain, 1) }) {
			t.Errorf("got %+v, %v", page, err)
		}
	})
}
