package home

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/replica"
)

func (h *homes) offer(d *directory.Directory) (live []string) {
	for name, k := range h.holders {
		_ = k.env.Directory.Offer(d.Bytes()) // It may have it already.
		live = append(live, name)
	}
	slices.Sort(live)
	return live
}

func TestAHeadInTheOutboxOfALostAuditorReachesItsRelays(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 3)
		time.Sleep(2 * time.Minute)
		key := must.Get(h.put("auditor-0", 1))
		h.lose("auditor-0")
		time.Sleep(3 * lostAfter)
		if at := h.holding(key); len(at) != len(h.holders) {
			t.Errorf("the head is only at %v", at)
		}
	})
}

func TestASkippedSerialBesideADeadNodeLeavesTheRestRestored(t *testing.T) {
	for _, dead := range []string{"auditor-0", "relay-0"} {
		bubble.Test(t, func(t *testing.T) {
			h := newHomes(t, 4, 3)
			must.Do(h.store())
			h.lose(dead)
			time.Sleep(time.Minute)
			h.Amend(func(*directory.Spec) {}) // The keeper signs again before it pushes.
			h.awaitRestored(time.Minute, h.offer(h.Amend(func(*directory.Spec) {}))...)
		})
	}
}

func TestBesideFewAuditorsARelayWithoutRoomForItsCopiesIsNotRestored(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 1)
		for range 200 {
			must.Do(h.store())
		}
		h.budget = 20_000
		h.lose("relay-0")
		for range 2 {
			h.boot("relay-0")
			k := h.holders["relay-0"]
			for began := time.Now(); time.Since(began) < 2*lostAfter; time.Sleep(firstPause / 2) {
				if k.Restored() {
					t.Fatal("it is restored without its copies")
				}
			}
			if !strings.Contains(k.Problem(), "disk_budget") {
				t.Errorf("it says %q", k.Problem())
			}
		}
		h.budget = 0
		h.boot("relay-0")
		h.awaitRestored(lostAfter, "relay-0")
	})
}

func TestARelayWithRoomKeepsItsHeadsBeyondTheWindow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const window = 10 * time.Minute
		h := newHomes(t, 3, 3)
		h.Amend(func(spec *directory.Spec) { spec.Timing.Window = window })
		for name := range h.holders {
			h.boot(name)
		}
		time.Sleep(time.Minute)
		key, open := must.Get(h.put("auditor-0", 1)), log.Head(head.Tree{N: 2})
		h.holders["auditor-0"].Keep(t.Context(), []Judged{{Head: open}})
		for range 2 {
			if time.Sleep(window * 9 / 10); len(h.holding(key)) != 6 || len(h.holding(entry.HeadKey(open))) != 6 {
				t.Errorf("the proven head is at %v, and the other at %v", h.holding(key), h.holding(entry.HeadKey(open)))
			}
		}
	})
}

func TestAUsedDiskWithManyRecordsSoonGetsJustThoseThatItLacks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 1)
		var common, lacked []replica.Record
		first := recordOf(Judged{Head: log.Head(head.Tree{N: 1})})
		for i := range uint64(40_000) { // They share a bucket, and are too many for one request.
			common = append(common, replica.Record{Key: slices.Concat(first.Key[:keySize-8], kv.Uint(i)), Value: first.Value})
		}
		for size := range int64(20) {
			lacked = append(lacked, recordOf(Judged{Head: log.Head(head.Tree{N: 1 + 100*size})}))
		}
		for name, k := range h.holders {
			if writeUnlisted(k.disk.store, common); name != "relay-0" {
				writeUnlisted(k.disk.store, lacked)
			}
			h.Disk(name).WriteSync(&kv.Batch{})
			h.Crash(name)
		}
		for name := range h.holders {
			h.boot(name)
		}
		// A common record would not verify, and so end any pull that brought it.
		h.awaitRestored(lostAfter, "relay-0")
		after := disk{store: h.Disk("relay-0").CrashImage()}
		for _, r := range lacked {
			if _, held := after.Get(r.Key); !held {
				t.Errorf("size %d is missing", entry.SizeOf(headKey(r.Key)))
			}
		}
	})
}
