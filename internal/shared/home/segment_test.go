package home

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/replica"
)

var threeAuditors, threeRelays = []string{"auditor-0", "auditor-1", "auditor-2"}, []string{"relay-0", "relay-1", "relay-2"}

// keepTile has auditor-0 keep the heads of the first sizes in one batch.
func (h *homes) keepTile(count int64, lines ...string) {
	var batch []Judged
	for size := range count {
		batch = append(batch, proven(log.Head(head.Tree{N: 1 + size}, lines...)))
		h.keys = append(h.keys, entry.HeadKey(batch[size].Head))
	}
	h.holders["auditor-0"].Keep(h.t.Context(), batch)
}

func (h *homes) records(name string) (all []replica.Record) {
	h.holders[name].disk.Scan(nil, func(key, value []byte) bool {
		all = append(all, replica.Record{Key: slices.Clone(key), Value: slices.Clone(value)})
		return true
	})
	return all
}

// expectOnce wants each head at some nodes, and no second copy.
func (h *homes) expectOnce(when string, names ...string) {
	h.t.Helper()
	for _, name := range names {
		copies := 0
		for range Stored(h.Disk(name)) {
			copies++
		}
		if lacks := slices.ContainsFunc(h.keys, func(key feed.Key) bool { return !h.holders[name].holds(key) }); lacks || copies != len(h.keys) {
			h.t.Errorf("%s, %s has %d copies of %d heads, and lacks some: %v", when, name, copies, len(h.keys), lacks)
		}
	}
}

func (h *homes) wipe(names ...string) {
	for _, name := range names {
		h.lose(name)
	}
	for _, name := range names {
		h.boot(name)
	}
	time.Sleep(time.Minute)
}

func TestARelayKeepsManyHeadsAsOneRecordThatOutlivesEitherRole(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 3)
		time.Sleep(time.Minute)
		h.keepTile(100)
		time.Sleep(2 * overdueAfter)
		for _, lost := range [][]string{nil, threeRelays[:1], threeRelays, threeAuditors, threeRelays} {
			h.wipe(lost...)
			h.expectOnce("after new disks at "+strings.Join(lost, ", "), slices.Concat(threeAuditors, threeRelays)...)
			if got := len(h.records("relay-0")); got != 1 {
				t.Errorf("after new disks at %v, a relay has %d records", lost, got)
			}
		}
		h.Disk("auditor-1").Scan(duePrefix, kv.End(duePrefix), func(_, _ []byte) bool {
			t.Error("a note has stayed")
			return false
		})
	})
}

func TestAHomeMakesLargeSegmentsAgainAPageAtATime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 3)
		h.keepTile(100, strings.Repeat("x", 60_000))
		time.Sleep(mendPause)
		h.wipe(threeRelays...)
		h.expectOnce("on new disks", threeRelays...)
	})
}

func TestHeadsReachTheirRelaysThoughAllHomesLosePowerAtTheReceipt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 3)
		h.keepTile(10)
		h.lose("auditor-0")
		h.Crash("auditor-1")
		h.Crash("auditor-2")
		h.boot("auditor-1")
		time.Sleep(time.Minute)
		h.expectOnce("with one home left", threeRelays...)
	})
}

func TestAHomeThatIsOnlySlowWithItsSegmentsMakesNoWorkForTheOthers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 3)
		time.Sleep(time.Minute)
		for _, name := range threeAuditors[1:] {
			k := h.holders[name]
			keep.Handle(k.env.Mux, func(ctx context.Context, from string, p push) (shortfall, error) {
				if p.Unhurried {
					clock.Sleep(ctx, 2*lostAfter)
				}
				return k.serveKeep(ctx, from, p)
			})
		}
		h.keepTile(10)
		time.Sleep(2 * overdueAfter)
		h.expectOnce("in the end", threeRelays...)
	})
}

func TestAChangedSegmentIsTakenByNoRelayAndProvesNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 3)
		h.keepTile(3)
		time.Sleep(mendPause)
		sound := h.records("relay-0")[0]
		s, _ := parseSegment(sound.Value)
		for _, to := range []string{"relay-1", "auditor-1"} {
			for at := range len(sound.Key) + len(s.signed) {
				both := slices.Concat(sound.Key, sound.Value)
				both[at] ^= 1
				if h.bring("relay-0", to, replica.Record{Key: both[:segmentKeySize], Value: both[segmentKeySize:]}) == nil {
					t.Fatalf("%s takes a segment whose byte %d is changed", to, at)
				}
			}
			if h.bring("relay-0", to, replica.Record{Key: sound.Key, Value: s.header}) == nil || h.bring("relay-0", to, sound) != nil {
				t.Errorf("%s takes a header from a relay, or no sound segment", to)
			}
		}
	})
}

func TestWhoeverOpensASegmentVerifiesItsHeads(t *testing.T) {
	for _, stamped := range []bool{true, false} {
		bubble.Test(t, func(t *testing.T) {
			h := newHomes(t, 3, 3)
			sound, forged := recordOf(proven(log.Head(head.Tree{N: 1}))), recordOf(proven(log.Head(head.Tree{N: 2})))
			forged.Value = bytes.Replace(forged.Value, []byte("\n2\n"), []byte("\n3\n"), 1)
			segments := newSegments([]replica.Record{sound, forged})
			if stamped {
				h.holders["auditor-0"].stampSegments(segments)
			}
			k := h.holders["relay-0"]
			k.locked(func() { k.replica.Put([]replica.Offer{{Record: segments[0]}}) })
			h.wipe("auditor-1")
			k = h.holders["auditor-1"]
			value, held := k.disk.Get(sound.Key)
			if _, hasForged := k.disk.Get(forged.Key); hasForged || !held || isProven(value) != stamped || !k.env.Bans.Banned("relay-0") {
				t.Errorf("with a stamp: %v. It has the forged head: %v, the sound one: %v, and its proof: %v", stamped, hasForged, held, isProven(value))
			}
		})
	}
}

func TestAnAuditorThatIsRemovedWhileItsHeadersComeIsNoForger(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 4)
		k, whole := h.holders["auditor-0"], newSegments([]replica.Record{recordOf(proven(log.Head(head.Tree{N: 1})))})[0]
		s, _ := parseSegment(whole.Value)
		h.offer(h.Amend(func(spec *directory.Spec) {
			spec.Nodes = slices.DeleteFunc(spec.Nodes, func(n directory.Node) bool { return n.Name == "auditor-3" })
		}))
		header := replica.Record{Key: whole.Key, Value: s.header}
		_, _, err := k.sift(t.Context(), "auditor-3", []replica.Record{header}, func() {})
		if taking := h.bring("auditor-3", "auditor-0", header); err != nil || !errors.Is(taking, replica.ErrNotYet) {
			t.Errorf("sifting gives %v, and taking %v", err, taking)
		}
	})
}

func TestARelayThatHasMissedAProofGetsIt(t *testing.T) {
	for _, how := range []string{"cut off", "down"} {
		bubble.Test(t, func(t *testing.T) {
			h, signed := newHomes(t, 3, 3), log.Head(head.Tree{N: 1})
			h.holders["auditor-0"].Keep(t.Context(), []Judged{{Head: signed}})
			time.Sleep(time.Minute)
			if h.cut(threeRelays...); how == "down" {
				for _, name := range threeRelays {
					h.Crash(name)
				}
			}
			must.Do(h.keep(h.holders["auditor-0"], signed))
			time.Sleep(2 * postLimit)
			if h.Net.Partition(nil); how == "down" {
				for _, name := range threeRelays {
					h.boot(name)
				}
			}
			time.Sleep(2 * time.Minute)
			for _, name := range threeRelays {
				if value, _ := h.holders[name].disk.Get(recordKey(entry.HeadKey(signed))); !isProven(value) {
					t.Errorf("%s was %s, and keeps the head without its proof", name, how)
				}
			}
		})
	}
}

func TestTheSingleRecordsOfAnEarlierReleaseStayAndReachNewDisks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 3)
		var records []replica.Record
		for size := range int64(40) {
			j := proven(log.Head(head.Tree{N: 1 + 100*size}))
			records, h.keys = append(records, recordOf(j)), append(h.keys, entry.HeadKey(j.Head))
		}
		stamped, all := h.holders["auditor-0"].stamp(records), slices.Concat(threeAuditors, threeRelays)
		for _, name := range all {
			h.lose(name)
			if isAuditor(name) {
				writeUnlisted(h.Disk(name), records)
			} else {
				writeUnlisted(h.Disk(name), stamped)
			}
			h.Disk(name).WriteSync(&kv.Batch{})
		}
		for _, name := range all {
			h.boot(name)
		}
		for _, lost := range [][]string{nil, threeRelays[:2], threeAuditors} {
			h.wipe(lost...)
			h.expectOnce("after new disks at "+strings.Join(lost, ", "), all...)
		}
		if value, _ := h.holders["auditor-0"].disk.Get(records[0].Key); !isProven(value) {
			t.Error("a head has lost its proof")
		}
	})
}

func TestARestartOpensNoSegment(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 3)
		h.keepTile(10)
		time.Sleep(2 * overdueAfter)
		var sent atomic.Int64
		for _, k := range h.holders {
			h.Disk(k.env.Self).WriteSync(&kv.Batch{})
			pull.Handle(k.env.Mux, func(ctx context.Context, from string, request replica.Request) (replica.Reply, error) {
				reply, err := k.servePull(ctx, from, request)
				sent.Add(int64(len(reply.Records)))
				return reply, err
			})
		}
		h.boot("auditor-1")
		h.boot("relay-1")
		if h.awaitRestored(lostAfter, "auditor-1", "relay-1"); sent.Load() > 0 {
			t.Errorf("%d records are sent to nodes that lack nothing", sent.Load())
		}
	})
}

func FuzzNoSegmentOfARelayIsTakenWithoutAStamp(f *testing.F) {
	sound := newSegments([]replica.Record{recordOf(proven(log.Head(head.Tree{N: 1})))})[0]
	f.Add(sound.Value)
	f.Add(append(slices.Clone(sound.Value), 0xa0))
	f.Add(appendBytes(kv.Uint(1), make([]byte, feed.KeySize)))
	f.Fuzz(func(t *testing.T, value []byte) {
		l := newLayout(hosttest.New(t, 3, 1, log.Config()).Directory(), "auditor-0")
		_, err := new(Holder).takeSegment(t.Context(), l, "relay-0", replica.Record{Key: sound.Key, Value: value})
		if s, ok := parseSegment(value); err == nil || ok && (len(s.records()) != len(s.names)/feed.KeySize || !errors.Is(err, replica.ErrNotYet)) {
			t.Errorf("the answer is %v", err)
		}
	})
}
