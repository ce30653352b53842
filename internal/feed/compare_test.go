package feed_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/bubble"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/kv"
	"keelstone.example/treepollen/internal/peer"
)

func keysFrom(first, count int) (keys []feed.Key) {
	for i := range count {
		keys = append(keys, key(plain, first+i))
	}
	return keys
}

// alone starts two nodes that only the tour joins, and cuts them off from the rest.
func alone(t *testing.T) (*feeds, [2]string) {
	n := newFeeds(t, 12, 0)
	n.Net.Delay = 40 * time.Millisecond
	n.bootAll()
	pair := n.strangers()[0]
	for _, name := range n.names {
		if !slices.Contains(pair[:], name) {
			n.Crash(name)
		}
	}
	return n, pair
}

// counted adds up the bytes of a node's lists and showings.
type counted struct {
	peer.Network
	bytes *atomic.Int64
}

func (c counted) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	reply, err := c.Network.Call(ctx, to, method, request)
	if err == nil && (method == string(feed.List) || method == string(feed.Show)) {
		c.bytes.Add(int64(len(request) + len(reply)))
	}
	return reply, err
}

func TestAVisitCostsBytesOnlyForWhatDiffers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, pair := alone(t)
		const rounds, shared = 10, 3000
		n.listed.Store(0)
		for round := range rounds {
			for i, name := range pair {
				n.add(name, false, append(keysFrom(round*shared, shared), key(vital, 2*round+i))...)
			}
			time.Sleep(2 * time.Minute)
			if !n.has(pair[0], key(vital, 2*round+1)) || !n.has(pair[1], key(vital, 2*round)) {
				t.Fatal("an entry has not crossed")
			}
		}
		if bytes := n.listed.Load(); bytes > rounds*shared*feed.KeySize/10 {
			t.Errorf("%d shared keys cost %d bytes", rounds*shared, bytes)
		}
	})
}

func TestVisitsAloneCarryEveryEntryHoweverTheFeedsDiffer(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				n, pair := alone(t)
				random, used := rand.New(rand.NewPCG(seed, 0)), 0
				draw := func(limit int) []feed.Key {
					keys := keysFrom(used, random.IntN(1+limit>>random.IntN(8)))
					used += len(keys)
					return keys
				}
				backups := map[string]*kv.Memory{pair[0]: kv.NewMemory(), pair[1]: kv.NewMemory()}
				for round := range 8 {
					shared := slices.Concat(draw(600), draw(600))
					var lone []feed.Key
					for _, name := range pair {
						switch random.IntN(6) {
						case 0:
							backups[name] = n.Disk(name).CrashImage()
						case 1:
							n.SetDisk(name, backups[name].CrashImage())
							n.boot(name)
						}
						own := draw(100)
						keys := slices.Concat(shared, own)
						random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
						n.add(name, false, keys...)
						n.feeds[name].Remove(&kv.Batch{}, shared[:random.IntN(1+len(shared)/20)]...)
						lone = append(lone, own...)
					}
					time.Sleep(time.Minute)
					for _, name := range pair {
						if got := n.count(name, lone); got != len(lone) {
							t.Fatalf("round %d: %s has %d of %d entries", round, name, got, len(lone))
						}
					}
				}
			})
		})
	}
}

func TestASteadyPeerIsSweptOftenOnlyIfItsStreamLeavesSomethingOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newFeeds(t, 3, 0)
		lists := n.countCalls(string(feed.List))
		n.bootAll()
		time.Sleep(10 * time.Second)
		lists()
		for i := range 30 {
			n.add("relay-0", true, key(plain, i))
			time.Sleep(time.Second)
		}
		if counts := lists(); len(counts) > 0 {
			t.Errorf("the streams brought everything, and there were sweeps: %v", counts)
		}
		n.add("relay-0", false, key(plain, 30))
		if time.Sleep(7 * time.Second); !n.has("relay-1", key(plain, 30)) {
			t.Error("an entry that was not streamed waits for the slow sweep")
		}
	})
}
