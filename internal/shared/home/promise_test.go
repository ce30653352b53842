package home

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/entry"
)

func TestLookUpsThatFollowEachOtherAskFewAuditors(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const auditors = 20
		h := newHomes(t, 3, auditors)
		for range 10 {
			must.Do(h.store())
		}
		var calls atomic.Int64
		for _, k := range h.holders {
			find.Handle(k.env.Mux, func(ctx context.Context, from string, s search) (found, error) {
				calls.Add(1)
				return k.serveFind(ctx, from, s)
			})
		}
		time.Sleep(time.Minute)
		for i, key := range h.keys {
			_, kept, complete := h.holders["auditor-0"].FindOne(t.Context(), key)
			if asked := calls.Swap(0); !kept || !complete || i > 0 && asked > Searched {
				t.Errorf("look-up %d asks %d auditors; kept: %v, complete: %v", i, asked, kept, complete)
			}
		}
	})
}

func TestNoPromiseHidesAHeadThatHasItsReceipt(t *testing.T) {
	for _, how := range []string{"three auditors", "after a restart", "an auditor and the relays"} {
		bubble.Test(t, func(t *testing.T) {
			h := newHomes(t, 3, 12)
			time.Sleep(time.Minute)
			ring, key := h.ring(12), entry.HeadKey(log.Head(head.Tree{N: 1}))
			asker, side := h.holders[ring[0]], ring[9:]
			if how == "an auditor and the relays" {
				side = slices.Concat(ring[9:10], threeRelays)
			}
			// The asker's calls get through, so it goes on being given promises.
			h.Net.Partition(func(from, to string) bool { return slices.Contains(side, from) && !slices.Contains(side, to) })
			h.probe(h.holders[ring[9]], ring)
			asker.FindOne(t.Context(), key)
			if left := asker.promises.spare(slices.Clone(ring[9:]), spotOfKey(key).Shard()); len(left) > 0 {
				t.Fatalf("%v have promised nothing", left)
			}
			if how == "after a restart" {
				h.boot(ring[10])
				h.boot(ring[11])
				h.holders[ring[9]].promises.until = [256]time.Time{}
			}
			must.Get(h.put(ring[9], 1))
			if _, kept, _ := asker.FindOne(t.Context(), key); !kept {
				t.Errorf("a head that is kept by %s is not found", how)
			}
		})
	}
}

func TestAFarAuditorThatReachesTheHomesWaitsForNoPromise(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 12)
		time.Sleep(time.Minute)
		ring, began := h.ring(12), time.Now()
		h.holders[ring[0]].FindOne(t.Context(), entry.HeadKey(log.Head(head.Tree{N: 1})))
		if must.Get(h.put(ring[9], 1)); time.Since(began) >= promiseTime {
			t.Errorf("the receipt takes %v", time.Since(began))
		}
	})
}
