package home

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
)

func (h *homes) countCopies() (count int) {
	for _, key := range h.keys {
		count += len(h.holding(key))
	}
	return count
}

func TestAServingNodeThatGainsShardsVerifiesOnePageAtATime(t *testing.T) {
	for _, goes := range []string{"auditor-3", "relay-5"} {
		bubble.Test(t, func(t *testing.T) {
			h := newHomes(t, 6, 4)
			for range 100 {
				must.Do(h.store())
			}
			time.Sleep(3 * mendPause)
			h.lose(goes)
			had := h.countCopies()
			for _, k := range h.holders {
				k.mending <- struct{}{} // A page is being verified.
			}
			next := h.Amend(func(spec *directory.Spec) {
				spec.Nodes = slices.DeleteFunc(spec.Nodes, func(n directory.Node) bool { return n.Name == goes })
			})
			for _, k := range h.holders {
				must.Do(k.env.Directory.Offer(next.Bytes()))
			}
			if time.Sleep(mendPause); h.countCopies() > had {
				t.Errorf("%d copies of %s were verified out of turn", h.countCopies()-had, goes)
			}
			for _, k := range h.holders {
				<-k.mending
			}
			if time.Sleep(mendPause); h.countCopies() != 2*Copies*len(h.keys) {
				t.Errorf("without %s, %d heads have %d copies, and had %d", goes, len(h.keys), h.countCopies(), had)
			}
		})
	}
}

func TestANewDiskVerifiesOnePageOfEachShardAtATime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 3)
		for range 50 {
			must.Do(h.store())
		}
		h.lose("auditor-0")
		h.Net.Delay = 10 * time.Millisecond
		h.boot("auditor-0")
		k, busy := h.holders["auditor-0"], spotOfKey(h.keys[0]).Shard()
		k.mending <- struct{}{}
		k.filling[busy] <- struct{}{}
		time.Sleep(mendPause)
		for _, key := range h.keys {
			if _, held := k.Get(key); held == (spotOfKey(key).Shard() == busy) {
				t.Errorf("while shard %d is busy, it has a copy of shard %d: %v", busy, spotOfKey(key).Shard(), held)
			}
		}
		<-k.mending
		<-k.filling[busy]
		h.awaitRestored(lostAfter, "auditor-0")
		h.expectAtHomes()
	})
}
