package replica

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
)

func TestAStartReadsNoRecordsOnceTheyAreListed(t *testing.T) {
	w := newWorld(0, "a1")
	w.assign("a1")
	w.fill("a1", 500)
	disk, want := w.nodes["a1"].disk, w.nodes["a1"].digest(0)
	disk.read = 0
	w.start("a1", disk, w.edition)
	if got := w.nodes["a1"].digest(0); got != want || disk.read > 2 {
		t.Errorf("it read %d records, and has the digest %x for %x", disk.read, got, want)
	}
}

// failingDisk stops the node at its second write.
type failingDisk struct {
	*mapDisk
	writes int
}

func (d *failingDisk) Write(records, listings []Record) {
	if d.writes++; d.writes == 2 {
		runtime.Goexit()
	}
	d.mapDisk.Write(records, listings)
}

func TestAnEarlierReleasesDiskGetsItsListingsDespiteACrash(t *testing.T) {
	w := newWorld(0, "a1")
	w.assign("a1")
	w.fill("a1", 2*changesAtOnce+5)
	whole, want := w.nodes["a1"].disk, w.nodes["a1"].digest(0)
	disk, crashed := whole.clone(), make(chan struct{})
	clear(disk.listings)
	go func() {
		defer close(crashed)
		New(Config{Self: "a1", Rules: &factRules{}, Disk: &failingDisk{mapDisk: disk}}, w.edition).Prepare()
	}()
	<-crashed
	if len(disk.listings) != changesAtOnce {
		t.Fatalf("the crash left %d listings", len(disk.listings))
	}
	w.start("a1", disk, w.edition)
	if w.nodes["a1"].digest(0) != want || !maps.EqualFunc(disk.listings, whole.listings, func(a, b []byte) bool { return string(a) == string(b) }) {
		t.Errorf("it has %d listings for %d records, or wrong ones", len(disk.listings), len(disk.facts))
	}
}

func TestAWriteBeforeTheListingsHidesNoRecord(t *testing.T) {
	w := newWorld(0, "a1", "a2")
	w.assign("a1", "a2")
	w.fill("a1", 20)
	disk := w.nodes["a1"].disk
	clear(disk.listings)
	w.start("a1", disk, w.edition)
	must.Do(w.put("a1", record("\x00\x00", 1)))
	w.start("a1", disk, w.edition)
	if w.pull("a2", "a1"); len(w.nodes["a2"].disk.facts) != 21 {
		t.Errorf("a peer got %d records", len(w.nodes["a2"].disk.facts))
	}
}

func TestAFilterKeepsUpWithItsBucket(t *testing.T) {
	const stored = 5000
	w, random := newWorld(0, "a1"), rand.New(rand.NewPCG(1, 2))
	w.assign("a1")
	n := w.nodes["a1"]
	n.config.Stem = 10
	newKey := func() []byte { return binary.BigEndian.AppendUint64([]byte{0, 7}, random.Uint64()) }
	for range stored {
		must.Do(w.put("a1", record(string(newKey()), 1)))
	}
	mistaken := 0
	for key := range n.disk.facts {
		if !n.MayHave([]byte(key)) {
			t.Fatalf("it denies the key %x", key)
		}
		if n.MayHave(newKey()) {
			mistaken++
		}
	}
	if mistaken > stored/10 {
		t.Errorf("%d of %d absent keys need the disk", mistaken, stored)
	}
}

func TestTheFiltersOfAllBucketsHaveABound(t *testing.T) {
	w := newWorld(0, "a1")
	const shards = 10
	for shard := range byte(shards) {
		w.sign(shard, "a1")
	}
	w.nodes["a1"].SetEdition(w.edition)
	if words := len(w.nodes["a1"].newStems(make([]stem, 1<<20)).words); words*buckets*shards > mostWords {
		t.Errorf("a bucket with a million stems has %d words", words)
	}
}

// countingDisk counts the listings that are read.
type countingDisk struct {
	*mapDisk
	listed int
}

func (d *countingDisk) ScanListings(lo []byte, visit func(key, value []byte) bool) {
	d.mapDisk.ScanListings(lo, func(key, value []byte) bool {
		d.listed++
		return visit(key, value)
	})
}

func TestAFetchOfShortKeysPassesOverTheLongOnes(t *testing.T) {
	w := newWorld(0, "a1")
	w.assign("a1")
	n, want := w.nodes["a1"], []string{"\x00\x01m1", "\x00\x01m5", "\x00\x03high"}
	for i := range 1000 {
		must.Do(w.put("a1", record(string([]byte{0, byte(i % 2), byte(i / 4)})+fmt.Sprint("long", i), 1)))
	}
	for _, key := range want[:2] {
		must.Do(w.put("a1", record(key, 1)))
	}
	must.Do(w.put("a1", record(want[2], 9)))
	disk := &countingDisk{mapDisk: n.disk}
	n.config.Disk, n.limits = disk, usualLimits
	var got []string
	for _, r := range n.page(Fetch{Span: Span{Buckets: []byte{0, 1, 2, 3}}, LongFloor: 5}).Records {
		got = append(got, string(r.Key))
	}
	if !slices.Equal(got, want) || disk.listed > 10 {
		t.Errorf("it gives %q, for which it read %d listings", got, disk.listed)
	}
}

func TestASpanGivesJustItsKeysInFewScans(t *testing.T) {
	w, random := newWorld(0, "a1"), rand.New(rand.NewPCG(1, 2))
	w.assign("a1")
	keyIn := func() []byte { return []byte{0, byte(random.IntN(40)), byte(random.IntN(256))} }
	keys := map[string]bool{}
	for range 200 {
		key := string(keyIn())
		keys[key] = true
		must.Do(w.put("a1", record(key, 1)))
	}
	n := w.nodes["a1"]
	for round := range 500 {
		var span Span
		for bucket := range byte(50) {
			if round == 0 || random.IntN(2) == 0 {
				span.Buckets = append(span.Buckets, bucket)
			}
		}
		if round%2 == 1 {
			span.From, span.To = keyIn(), keyIn()
		}
		var got []string
		scans := 0
		for key := range n.scanSpan(func(lo []byte, visit func(key, value []byte) bool) { scans++; n.disk.ScanListings(lo, visit) }, Fetch{Span: span}) {
			got = append(got, string(key))
		}
		want := slices.DeleteFunc(slices.Sorted(maps.Keys(keys)), func(key string) bool { return !span.has([]byte(key)) })
		if !slices.Equal(got, want) || round == 0 && scans != 1 {
			t.Fatalf("%v gives %q in %d scans, not %q", span, got, scans, want)
		}
	}
}
