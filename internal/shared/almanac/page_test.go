package almanac

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/vouched"
	"keelstone.example/treepollen/internal/rig/simlog"
)

type fixture struct {
	*simlog.Log
	logs *head.Logs
}

func newFixture(kind simlog.API) fixture {
	sim := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1 << 30, API: kind, Epoch: time.Unix(1.8e9, 0)})
	return fixture{sim, must.Get(head.NewLogs([]head.LogConfig{{Origin: sim.Origin(), Key: sim.Key(), API: sim.API()}}))}
}

func (f fixture) hashOf(r Range) (head.Hash, bool) { return f.Node(r.Level, r.Index), true }

func (f fixture) checkpoint(size int64) []byte {
	return must.Get(f.logs.Open(f.Sign(size).Note)).Bytes()
}

// bind also gives contents that end with the page.
func (f fixture) bind(tb testing.TB, r Range, checkpoints [][]byte) (*Contents, []byte) {
	tb.Helper()
	label, page, ok := Bind(r, checkpoints, f.hashOf)
	if !ok || page == nil {
		tb.Fatal("no page")
	}
	c := &Contents{Title: Title{End: f.Tree(r.Hi())}, Labels: []Label{label}}
	for peak := range Peaks(r.Lo()) {
		c.Labels = slices.Insert(c.Labels, 0, Label{Range: peak, Hash: f.Node(peak.Level, peak.Index)})
	}
	return c, page
}

func (f fixture) evenPage(tb testing.TB, count, gap int64) (*Contents, []byte) {
	tb.Helper()
	r := Range{Level: 17, Index: 7001}
	var checkpoints [][]byte
	for i := range count {
		checkpoints = append(checkpoints, f.checkpoint(r.Lo()+1+i*gap))
	}
	return f.bind(tb, r, checkpoints)
}

func (f fixture) find(c *Contents, index *Index, page []byte, size int64) *Entry {
	excerpt, _ := index.Excerpt(nil, size, func(offset int64, length int) ([]byte, error) { return page[offset:][:length], nil })
	return c.Read(&c.Labels[len(c.Labels)-1], excerpt, f.Origin(), size)
}

func proofToEnd(e *Entry) head.Proof {
	proof, _ := e.Prove(nil, e.contents.End)
	return proof
}

func TestAPageGivesBackItsHeadsAndTheirProofs(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, kind := range []simlog.API{simlog.Tiles, simlog.StaticCT, simlog.MLDSA} {
		f := newFixture(kind)
		for range 30 {
			r := Range{Level: random.IntN(20), Index: random.Int64N(8)}
			bound, given := map[int64][]byte{}, [][]byte(nil)
			for size := r.Hi(); bound[size] == nil && len(given) < 30; size = r.Hi() - random.Int64N(1<<r.Level) {
				bound[size] = f.checkpoint(size)
				given = append(given, bound[size])
			}
			c, page := f.bind(t, r, given)
			if err := Verify(must.Get(Unbind(page, f.Origin(), nil)), f.logs); err != nil {
				t.Fatal(err)
			}
			index := must.Get(ParseIndex(page))
			for size, checkpoint := range bound {
				e := f.find(c, index, page, size)
				if e == nil || len(e.Checkpoints) != 1 || !bytes.Equal(e.Checkpoints[0], checkpoint) {
					t.Fatalf("%+v has %+v for size %d", r, e, size)
				}
				if err := head.CheckConsistency(e.Tree, c.End, proofToEnd(e)); err != nil {
					t.Fatal(err)
				}
				if bound[size-1] == nil && f.find(c, index, page, size-1) != nil {
					t.Fatalf("%+v has size %d, which was not bound", r, size-1)
				}
			}
		}
	}
}

func TestAPageLeavesOutWhatDoesNotBelong(t *testing.T) {
	f, r := newFixture(simlog.Tiles), Range{Level: 8, Index: 3}
	given := [][]byte{f.checkpoint(r.Lo()), f.checkpoint(r.Hi() + 1), f.Fork("victim", 5).Sign(900).Note, f.checkpoint(800), f.checkpoint(800), []byte("text")}
	for i := range 3 * MaxOfOneSize {
		given = append(given, f.Tag(simlog.TagExtension, f.Sign(901), int64(i)).Note)
	}
	c, page := f.bind(t, r, given)
	if got := c.Labels[len(c.Labels)-1].Pages[0].Heads; got != 1+MaxOfOneSize {
		t.Errorf("the page has %d heads, want %d", got, 1+MaxOfOneSize)
	}
	if e := f.find(c, must.Get(ParseIndex(page)), page, 901); e == nil || len(e.Checkpoints) != MaxOfOneSize {
		t.Errorf("found %+v, want %d heads of one size", e, MaxOfOneSize)
	}
}

func TestAPageWithABadSignatureDoesNotVerify(t *testing.T) {
	f := newFixture(simlog.Tiles)
	good, other := f.checkpoint(5), f.checkpoint(6)
	forged := slices.Concat(good[:bytes.LastIndexByte(good, ' ')], other[bytes.LastIndexByte(other, ' '):])
	if _, page := f.bind(t, Range{Level: 3}, [][]byte{f.checkpoint(4), forged}); Verify(must.Get(Unbind(page, f.Origin(), nil)), f.logs) == nil {
		t.Error("it verifies")
	}
}

func TestDamageNeverGivesAnotherHead(t *testing.T) {
	f := newFixture(simlog.Tiles)
	c, page := f.evenPage(t, 3, 115)
	size := c.Labels[len(c.Labels)-1].Range.Lo() + 1
	for i := range page {
		page[i] ^= 1
		if index, err := ParseIndex(page); err == nil && f.find(c, index, page, size) != nil {
			t.Fatalf("damage at byte %d goes unnoticed", i)
		}
		page[i] ^= 1
	}
}

func TestTheChecksumsCoverEveryByte(t *testing.T) {
	_, page := newFixture(simlog.Tiles).evenPage(t, 2*blockHeads+1, 115)
	index := must.Get(ParseIndex(page))
	if !index.HasChecksums(page) || index.HasChecksums(page[:len(page)-1]) || index.HasChecksums(make([]byte, len(page))) {
		t.Fatal("a whole page is not told from a short or blank one")
	}
	for i := range page {
		page[i] ^= 1
		if index.HasChecksums(page) {
			t.Fatalf("damage at byte %d goes unnoticed", i)
		}
		page[i] ^= 1
	}
}

func TestAHeadTakesAboutThreeHundredBytes(t *testing.T) {
	if _, page := newFixture(simlog.Tiles).evenPage(t, MaxHeads, 115); len(page)/MaxHeads > 360 {
		t.Errorf("a head takes %d bytes", len(page)/MaxHeads)
	}
}

func TestChangedLabelsReplaceThoseThatTheyOverlap(t *testing.T) {
	label := func(level int, index int64, serial uint64) Label {
		return Label{Range: Range{Level: level, Index: index}, Serial: serial}
	}
	old := []Label{label(2, 0, 1), label(2, 1, 1), label(1, 4, 1), label(0, 10, 1)}
	next := &Contents{Title: Title{Version: Version{7, 3}}, Labels: []Label{label(1, 0, 2), label(1, 1, 3), label(2, 1, 1), label(2, 2, 2), label(0, 12, 3)}}
	changed := next.changedSince(Version{7, 1})
	if got := Overlay(old, changed); len(changed) != 4 || !slices.EqualFunc(got, next.Labels, func(a, b Label) bool { return a.Range == b.Range }) {
		t.Errorf("%d changes give %+v", len(changed), got)
	}
}

// FuzzPage mends the checksums, which would otherwise stop every mutation.
func FuzzPage(f *testing.F) {
	log := newFixture(simlog.Tiles)
	c, page := log.evenPage(f, 5, 115)
	length := must.Get(ParseIndex(page)).start(0)
	f.Add(page[:length-4], page[length:len(page)-4])
	f.Fuzz(func(t *testing.T, header, block []byte) {
		block = appendChecksum(slices.Clone(block), 0)
		whole := append(appendChecksum(slices.Clone(header), 0), block...)
		_, _ = ParseIndex(whole)
		_, _ = Unbind(whole, log.Origin(), Hashes{})
		label := &c.Labels[len(c.Labels)-1]
		if e := c.Read(label, Excerpt{Blocks: [][]byte{block}}, log.Origin(), label.Range.Lo()+1); e != nil && e.Tree != log.Tree(e.Tree.N) {
			t.Errorf("the excerpt gives %v", e.Tree)
		}
	})
}

// FuzzReopen requires that a head which needs no check is one that would have passed it.
func FuzzReopen(f *testing.F) {
	var logs []fixture
	var known [][]byte
	for i, kind := range []simlog.API{simlog.Tiles, simlog.StaticCT, simlog.MLDSA} {
		log := newFixture(kind)
		for size := range int64(4) { // ECDSA signs with either s.
			note := log.Sign(100 + size).Note
			logs, known = append(logs, log), append(known, must.Get(log.logs.Open(note)).Bytes())
			if _, ok := log.logs.Reopen(note, vouched.For(known[len(known)-1])); !ok {
				f.Errorf("%q needs a check", note)
			}
			f.Add(uint8(4*i)+uint8(size), note)
			f.Add(uint8(4*i)+uint8(size), bytes.Replace(note, note[len(note)-12:][:4], []byte("AAAA"), 1))
		}
	}
	f.Fuzz(func(t *testing.T, which uint8, raw []byte) {
		i := int(which) % len(logs)
		if h, ok := logs[i].logs.Reopen(raw, vouched.For(known[i])); ok {
			if checked, err := logs[i].logs.Open(raw); err != nil || checked.ID() != h.ID() || !bytes.Equal(checked.Bytes(), h.Bytes()) {
				t.Errorf("%q is taken unchecked, and a check says %v", raw, err)
			}
		}
	})
}

func BenchmarkRead(b *testing.B) {
	f := newFixture(simlog.Tiles)
	c, page := f.evenPage(b, MaxHeads, 115)
	index := must.Get(ParseIndex(page))
	for i := int64(0); b.Loop(); i++ {
		if f.find(c, index, page, index.Lo()+1+i%MaxHeads*115) == nil {
			b.Fatal("not found")
		}
	}
	b.ReportMetric(float64(len(page))/MaxHeads, "bytes/head")
}

// Two pages of a steady log have their blocks at the same places, and each block's checksum holds.
func TestAnotherPagesFileLendsNoSignature(t *testing.T) {
	f := newFixture(simlog.Tiles)
	bindAt := func(index int64) (*Contents, []byte) {
		r := Range{Level: 10, Index: index}
		return f.bind(t, r, [][]byte{f.checkpoint(r.Lo() + 5), f.checkpoint(r.Lo() + 700)})
	}
	c, own := bindAt(5)
	_, other := bindAt(6)
	if len(own) != len(other) {
		t.Fatal("the pages differ in shape")
	}
	for _, size := range []int64{5<<10 + 5, 5<<10 + 700} {
		index := must.Get(ParseIndex(own))
		if e := f.find(c, index, own, size); e == nil || !index.knows(&c.Labels[len(c.Labels)-1], &e.path) {
			t.Error("the right file is not known at once")
		}
		if f.find(c, index, other, size) != nil || f.find(c, must.Get(ParseIndex(other)), other, size) != nil {
			t.Errorf("size %d is found in another page", size)
		}
	}
}

func TestTheHasherAgreesWithTlog(t *testing.T) {
	h, left, right := getHasher(), head.Hash{}, head.Hash{1}
	for range 100 {
		want := tlog.NodeHash(left, right)
		if got := h.node(left, right); got != want {
			t.Fatalf("%v and %v give %v, want %v", left, right, got, want)
		}
		left, right = right, want
	}
}
