package home

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

func TestAFoldedHeadComesBackOnlyIfAllItsHomesAreLost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const window = 10 * time.Minute
		h := newHomes(t, 3, 3)
		h.Amend(func(spec *directory.Spec) { spec.Timing.Window = window })
		auditors, relays := namesOf(h.Directory().Auditors()), namesOf(h.Directory().Relays())
		key := must.Get(h.put("auditor-0", 1))
		restart := func(names []string, wiped bool, want int) {
			t.Helper()
			for _, name := range names {
				if wiped {
					h.lose(name)
				}
			}
			for _, name := range names {
				h.boot(name)
			}
			if time.Sleep(time.Minute); len(h.holding(key)) != want {
				t.Fatalf("after %v (new disks: %v), the head is at %v", names, wiped, h.holding(key))
			}
		}
		restart(slices.Concat(auditors, relays), false, 6)
		time.Sleep(2 * window)
		for _, name := range auditors {
			h.holders[name].Fold(func(feed.Entry) bool { return true }, func() bool { return true })
			h.Disk(name).WriteSync(&kv.Batch{})
		}
		restart(relays[:1], true, 3)
		restart(auditors, false, 3)
		restart(auditors[:2], true, 3)
		restart(auditors, true, 6)
	})
}

func TestAProofThatLeadsOnReplacesOneAtTheTip(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h, first, second := newHomes(t, 3, 1), head.Hash{1}, head.Hash{2}
		signed := log.Head(head.Tree{N: 1, Hash: first})
		onward := proven(signed)
		onward.Bridge.To, onward.Bridge.Proof = head.Tree{N: 2, Hash: tlog.NodeHash(first, second)}, head.Proof{second}
		for _, judged := range []Judged{proven(signed), onward, proven(signed)} {
			h.holders["auditor-0"].Keep(t.Context(), []Judged{judged})
		}
		time.Sleep(2 * postPause)
		for name, k := range h.holders {
			e, _ := k.Get(entry.HeadKey(signed))
			if body, _ := entry.Decode(e.Body); body.Bridge == nil || body.Bridge.To.N != 2 {
				t.Errorf("%s has the proof %v", name, body.Bridge)
			}
		}
	})
}
