package home

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/replica"
)

// sizeAfterItsHeader begins a tile whose heads have higher keys than the headers of the next minutes.
func sizeAfterItsHeader() int64 {
	for size := int64(1); ; size += 256 {
		key := recordKey(entry.HeadKey(log.Head(head.Tree{N: size})))
		if now := time.Now().Unix(); key[1] > segmentPrefix(0, now)[1] && key[1] > segmentPrefix(0, now+600)[1] {
			return size
		}
	}
}

func TestAHomeThatLosesItsLastSourceHalfwayGetsTheRestFromRelays(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h, first := newHomes(t, 3, 3), sizeAfterItsHeader()
		for size := range int64(40) { // They fill more than two pages.
			signed := log.Head(head.Tree{N: first + size}, strings.Repeat("x", 60_000))
			must.Do(h.keep(h.holders["auditor-0"], signed))
			h.keys = append(h.keys, entry.HeadKey(signed))
		}
		time.Sleep(2 * overdueAfter)
		var pages atomic.Int64
		source := h.holders["auditor-0"]
		pull.Handle(source.env.Mux, func(ctx context.Context, from string, request replica.Request) (replica.Reply, error) {
			if from == "auditor-1" && request.Fetch != nil && pages.Add(1) > 1 {
				return replica.Reply{}, errors.New("the disk has failed")
			}
			return source.servePull(ctx, from, request)
		})
		h.lose("auditor-1")
		h.lose("auditor-2")
		h.boot("auditor-1")
		for pages.Load() < 2 {
			time.Sleep(time.Millisecond)
		}
		h.wipe("auditor-0", "auditor-2")
		h.awaitRestored(10*time.Minute, threeAuditors...)
		h.expectOnce("once all are ready", slices.Concat(threeAuditors, threeRelays)...)
	})
}

func TestAHeadThatACutOffHomeKeptFirstReachesItsRelays(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h, signed := newHomes(t, 3, 3), log.Head(head.Tree{N: 1})
		k := h.holders["auditor-0"]
		h.cut("auditor-0")
		h.probe(k, slices.Concat(threeAuditors, threeRelays))
		if h.keep(k, signed) == nil {
			t.Fatal("one disk was enough")
		}
		time.Sleep(time.Minute)
		h.Net.Partition(nil)
		time.Sleep(time.Minute)
		must.Do(h.keep(k, signed))
		h.keys = append(h.keys, entry.HeadKey(signed))
		time.Sleep(2 * overdueAfter)
		h.expectOnce("after its receipt", threeRelays...)
	})
}

// Relays of format 3 have no proven heads, and those of a later one may all lose their disks.
func TestHomesGiveRelaysTheHeadsOfAnEarlierRelease(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 3)
		var records []replica.Record
		for size := range int64(40) {
			j := proven(log.Head(head.Tree{N: 1001 + 100*size}))
			records, h.keys = append(records, recordOf(j)), append(h.keys, entry.HeadKey(j.Head))
		}
		for _, name := range threeAuditors {
			h.lose(name)
			writeUnlisted(h.Disk(name), records)
			h.Disk(name).WriteSync(&kv.Batch{})
		}
		for _, name := range threeAuditors {
			h.boot(name)
		}
		time.Sleep(time.Minute)
		h.expectOnce("after the upgrade", threeRelays...)

		h.keepTile(10)
		time.Sleep(2 * overdueAfter)
		for _, name := range threeAuditors {
			h.Disk(name).WriteSync(&kv.Batch{})
			h.boot(name)
		}
		h.wipe(threeRelays...)
		h.expectOnce("on new disks", threeRelays...)
	})
}

func TestAHeadThatAHomeKeptAloneBeforeItCrashedReachesItsRelays(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h, signed := newHomes(t, 3, 3), log.Head(head.Tree{N: 1})
		k := h.holders["auditor-0"]
		h.cut("auditor-0")
		h.probe(k, slices.Concat(threeAuditors, threeRelays))
		k.Keep(t.Context(), []Judged{proven(signed)})
		h.Crash("auditor-0")
		h.Net.Partition(nil)
		h.boot("auditor-0")
		time.Sleep(time.Minute)
		must.Do(h.keep(h.holders["auditor-0"], signed))
		time.Sleep(2 * overdueAfter)
		var symptom error
		if at := h.holding(entry.HeadKey(signed)); len(at) < 6 {
			symptom = fmt.Errorf("only %v have the head", at)
		}
		knownbug.Expect(t, "K1081", symptom)
	})
}

func TestAHeaderThatIsPushedToANewDiskHidesNoSegment(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 3)
		h.keepTile(10)
		source := h.holders["auditor-0"]
		pull.Handle(source.env.Mux, func(ctx context.Context, from string, request replica.Request) (replica.Reply, error) {
			if request.Fetch != nil && isAuditor(from) {
				return replica.Reply{}, errors.New("the disk has failed")
			}
			return source.servePull(ctx, from, request)
		})
		h.lose("auditor-1")
		h.lose("auditor-2")
		h.boot("auditor-1")
		time.Sleep(3 * postPause)
		h.expectOnce("before the last home is lost", threeRelays...)
		h.wipe("auditor-0", "auditor-2")
		h.awaitRestored(10*time.Minute, threeAuditors...)
		h.expectOnce("once all are ready", threeAuditors...)
	})
}
