package replica

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
)

// filled has twenty records of shard 0 at all of its holders.
func filled(liars int, holders ...string) *world {
	w := newWorld(liars, holders...)
	w.assign(holders...)
	w.fill(holders[0], 20)
	w.rounds(3)
	return w
}

func TestASteadyStateCostsOneSmallCallAndNoDisk(t *testing.T) {
	w := filled(0, "a1", "a2", "a3")
	w.nodes["a1"].SetFloor(2)
	w.nodes["a1"].Drop([]Record{record(keyAt(0, 3), 1)})
	w.rounds(3)
	uses := w.nodes["a1"].disk.uses + w.nodes["a2"].disk.uses
	request, _ := w.nodes["a1"].Pull("a2").Next()
	size := len(peer.Encode(request)) + len(peer.Encode(must.Get(w.nodes["a2"].Answer("a1", request))))
	if calls := w.pull("a1", "a2"); calls != 1 || size > 64 || w.nodes["a1"].disk.uses+w.nodes["a2"].disk.uses != uses {
		t.Errorf("%d calls of %d bytes, or a disk was used", calls, size)
	}
	if folder, other := len(w.nodes["a1"].disk.facts), len(w.nodes["a2"].disk.facts); folder != 19 || other != 20 {
		t.Errorf("the node that folded one has %d records, and another %d", folder, other)
	}
}

func TestAPreparedReplicaSummarisesWithoutItsDisk(t *testing.T) {
	w := filled(0, "a1", "a2")
	disk := w.nodes["a1"].disk
	w.start("a1", disk, w.edition)
	if !w.nodes["a1"].Prepare() {
		t.Error("a start leaves nothing to prepare")
	}
	uses := disk.uses
	if w.pull("a2", "a1"); w.nodes["a1"].Prepare() || disk.uses != uses {
		t.Error("the disk was read again")
	}
}

func TestOnePullFindsAnyOneDifference(t *testing.T) {
	w := filled(0, "a1", "a2")
	w.fill("a1", 30)
	w.fill("a2", 30)
	for i := range 40 {
		must.Do(w.put("a2", record(keyAt(0, i), 2)))
		if w.pull("a1", "a2"); !maps.Equal(w.nodes["a1"].disk.facts, w.nodes["a2"].disk.facts) {
			t.Fatalf("it missed record %d", i)
		}
	}
}

func TestWhenAHolderIsComplete(t *testing.T) {
	others := []string{"a2", "a3", "r1", "r2", "r3", "r4"}
	for name, c := range map[string]struct {
		newDisk, allRestarted, complete bool
		heard, awaited                  []string // the rest are silent
	}{
		"an auditor vouches":            {newDisk: true, heard: []string{"a2"}, complete: true},
		"one relay does not":            {newDisk: true, heard: []string{"r1"}},
		"two relays do":                 {newDisk: true, heard: []string{"r1", "r2"}, complete: true},
		"an auditor is waited for":      {heard: others[1:], awaited: others[:1]},
		"one relay is not":              {newDisk: true, allRestarted: true, heard: others[:5], awaited: others[5:], complete: true},
		"nobody vouches for a new disk": {newDisk: true, allRestarted: true, heard: others[1:]},
		"its own disk vouches":          {allRestarted: true, heard: others[3:], complete: true},
		"but not when it is cut off":    {allRestarted: true, heard: others[4:]},
	} {
		w := filled(1, append(others, "a1")...)
		for _, other := range others {
			if c.allRestarted {
				w.start(other, w.nodes[other].disk, w.edition)
			}
		}
		if w.start("a1", w.nodes["a1"].disk, w.edition); c.newDisk {
			w.start("a1", emptyDisk(), w.edition)
		}
		n := w.nodes["a1"]
		for _, other := range n.with(0, awaited, silent) {
			if !slices.Contains(c.awaited, other) && !slices.Contains(c.heard, other) {
				n.Pull(other).Fail()
			}
		}
		w.pull("a1", c.heard...)
		if n.Complete(0) != c.complete || !c.complete && len(n.with(0, awaited, silent)) != len(others)-len(c.heard) {
			t.Errorf("%s: complete is %v, and it waits for %v", name, n.Complete(0), n.with(0, awaited, silent))
		}
	}
}

func TestAMissedEditionVoidsTheMark(t *testing.T) {
	w := filled(0, "a1", "a2", "a3")
	w.sign(0, "a2", "a3")
	w.nodes["a2"].SetEdition(w.edition)
	if w.assign("a1", "a2", "a3"); w.nodes["a1"].Complete(0) || w.nodes["a1"].disk.mark.Complete[0] || !w.nodes["a2"].Complete(0) {
		t.Error("the wrong one of a1 and a2 is still complete")
	}
}

func TestAfterAMissedEditionAUsedDiskMustHearOneOfItsHolders(t *testing.T) {
	for silent, want := range map[int]bool{1: true, 2: false} {
		w := newWorld(0, "a1", "a2", "a3", "a4", "a5")
		w.assign("a1", "a2")
		w.rounds(2)
		w.sign(0, "a3", "a4")
		w.assign("a1", "a5")
		others := []string{"a3", "a4", "a5", "a2"}
		for _, name := range others[:silent] {
			w.nodes["a1"].Pull(name).Fail()
		}
		if w.pull("a1", others[silent:]...); w.nodes["a1"].Complete(0) != want {
			t.Errorf("beside %d silent holders, complete is %v", silent, !want)
		}
	}
}

func TestARecordThatCannotBeTakenYetIsNotPassedForGood(t *testing.T) {
	for _, rules := range []factRules{{unknown: keyAt(0, 0)}, {unwelcome: keyAt(0, 0)}} {
		w := filled(0, "a1", "a2", "a3")
		w.start("a1", emptyDisk(), w.edition)
		n := w.nodes["a1"]
		*n.rules = rules
		if w.rounds(2); n.shards[0].took["a2"] != (Digest{}) || len(n.disk.facts) != 19 {
			t.Errorf("%+v: it has %d records, or would let a peer drop the other", rules, len(n.disk.facts))
		}
		*n.rules = factRules{}
		if w.rounds(1); !n.Complete(0) || len(n.disk.facts) != 20 {
			t.Errorf("%+v: later it has %d records", rules, len(n.disk.facts))
		}
	}
}

func TestAPeerThatLosesItsDiskMidwayIsNotHeard(t *testing.T) {
	w := filled(0, "a1", "a2", "a3")
	w.start("a1", emptyDisk(), w.edition)
	w.nodes["a1"].Pull("a3").Fail()
	p := w.nodes["a1"].Pull("a2")
	must.Get(w.call(p))
	w.start("a2", emptyDisk(), w.edition)
	if _, err := w.call(p); !errors.Is(err, ErrChanged) || w.nodes["a1"].Complete(0) {
		t.Errorf("got %v", err)
	}
}

func TestOnlyOnePeerAtATimeFillsAShard(t *testing.T) {
	w := filled(0, "a1", "a2", "a3")
	w.start("a1", emptyDisk(), w.edition)
	first := w.nodes["a1"].Pull("a2")
	for range 3 {
		must.Get(w.call(first))
	}
	if calls := w.pull("a1", "a3"); calls != 1 {
		t.Errorf("%d calls to a second peer", calls)
	}
	first.Fail()
	if w.pull("a1", "a3"); !w.nodes["a1"].Complete(0) {
		t.Error("the second peer does not take over")
	}
}

func TestRelaysAloneCannotMakeANodeLetGo(t *testing.T) {
	w := newWorld(0, "a1", "r1", "r2", "r3", "r4")
	w.fill("r4", 5)
	w.assign("r1", "r2", "r3")
	if w.rounds(9); len(w.nodes["r4"].disk.facts) != 5 || len(w.nodes["r1"].disk.facts) != 5 {
		t.Error("the records have gone, or have not spread")
	}
	w.assign("a1", "r1", "r2", "r3")
	if w.rounds(5); len(w.nodes["r4"].disk.facts) != 0 || slices.Contains(w.nodes["a1"].Peers(), "r4") {
		t.Error("with an auditor, the stand-in still has its records or its callers")
	}
}

func TestAStandInWaitsUntilHoldersAreCompleteAndHaveItsRecords(t *testing.T) {
	w := newWorld(0, "a1", "a2", "a-stand-in")
	w.assign("a1", "a2")
	expect := func(when string, records int) {
		t.Helper()
		if w.pull("a-stand-in", "a1", "a2", "a1", "a2"); len(w.nodes["a-stand-in"].disk.facts) != records {
			t.Fatalf("%s, it has %d records", when, len(w.nodes["a-stand-in"].disk.facts))
		}
		if remembers := w.nodes["a-stand-in"].Remembers(DigestFor([]byte(keyAt(0, 0)), []byte{1})); remembers != (records > 0) {
			t.Fatalf("%s, it remembers the first: %t", when, remembers)
		}
	}
	for name := range w.nodes {
		w.fill(name, 1)
	}
	expect("while they are incomplete", 1)
	w.pull("a1", "a2")
	w.pull("a2", "a1")
	w.fill("a-stand-in", 2)
	expect("while they lack one", 2)
	w.pull("a1", "a-stand-in")
	w.pull("a2", "a-stand-in")
	expect("in the end", 0)
}

func TestAHolderThatLosesItsDiskAfterConfirmingStillFindsTheShard(t *testing.T) {
	w := newWorld(0, "a-old", "a1", "a2")
	w.assign("a-old")
	w.fill("a-old", 5)
	w.assign("a1", "a2")
	w.pull("a1", "a2", "a-old")
	w.pull("a-old", "a1")
	w.start("a1", emptyDisk(), w.edition)
	w.pull("a1", "a2")
	w.pull("a2", "a1", "a-old")
	w.pull("a-old", "a2")
	if w.pull("a1", "a-old"); len(w.nodes["a1"].disk.facts) != 5 {
		t.Errorf("it has nothing, and complete is %v", w.nodes["a1"].Complete(0))
	}
}

func TestOneLiarDelaysALeaverButTwoRelaysStopIt(t *testing.T) {
	for refusing, left := range map[int]int{1: 0, 2: 1} {
		relays := []string{"r1", "r2", "r3", "r4"}
		w := filled(1, append(relays, "a1")...)
		w.start("r-stand-in", emptyDisk(), w.edition)
		must.Do(w.put("r-stand-in", record(keyAt(0, 99), 1)))
		for _, name := range relays[:refusing] {
			w.nodes[name].rules.unwelcome = keyAt(0, 99)
		}
		if w.rounds(patience / 2); len(w.nodes["r-stand-in"].disk.facts) != 1 {
			t.Error("it does not wait for every holder")
		}
		if w.rounds(patience); len(w.nodes["r-stand-in"].disk.facts) != left {
			t.Errorf("beside %d relays that refuse, it has %d records", refusing, 1-left)
		}
	}
}

func TestAFormerHolderVouchesOnlyUntilAPresentOneCan(t *testing.T) {
	w := newWorld(0, "a1", "r-old", "r1", "r2")
	w.assign("a1", "r-old")
	w.rounds(2)
	w.assign("a1", "r1", "r2")
	for _, want := range []bool{true, false} {
		w.start("r1", emptyDisk(), w.edition)
		w.nodes["r1"].Pull("a1").Fail()
		if w.pull("r1", "r2", "r-old"); w.nodes["r1"].Complete(0) != want {
			t.Errorf("complete is %v", !want)
		}
		w.pull("r-old", "r1")
	}
}

func TestAPeerUnderARivalEditionVouchesForNobody(t *testing.T) {
	w := filled(0, "a1", "a2")
	rival := w.edition
	rival.ID++
	w.start("a1", emptyDisk(), rival)
	if w.pull("a1", "a2"); w.nodes["a1"].Complete(0) || len(w.nodes["a1"].disk.facts) != 20 {
		t.Error("it is complete, or has not taken the records")
	}
}

func FuzzNoMessageRemovesARecord(f *testing.F) {
	f.Add(peer.Encode(Request{Fetch: &Fetch{Span: Span{Buckets: []byte{0, 1, 3}}}}), uint8(0))
	f.Add(peer.Encode(Reply{Edition: 1, Summaries: []Summary{{Complete: true}}}), uint8(0))
	f.Add(peer.Encode(Reply{Life: 2 << 32, Records: []Record{record(keyAt(0, 0), 4), {}}}), uint8(2))
	f.Fuzz(func(t *testing.T, message []byte, after uint8) {
		w := filled(1, "a1", "r1")
		must.Do(w.put("r1", record(keyAt(0, 0), 2)))
		n := w.nodes["a1"]
		if request, err := peer.Decode[Request](message); err == nil {
			_, _ = n.Answer("r1", request)
		}
		p := n.Pull("r1")
		for range after % 3 {
			must.Get(w.call(p))
		}
		if reply, err := peer.Decode[Reply](message); err == nil {
			p.Next()
			_ = take(p, reply)
		}
		for i := range 20 {
			if n.disk.facts[keyAt(0, i)]&1 == 0 {
				t.Fatalf("record %d has gone", i)
			}
		}
	})
}
