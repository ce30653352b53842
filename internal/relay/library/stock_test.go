package library

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/blobs"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/heartbeat"
)

// others answers for all other relays.
type others struct {
	peer.Network
	pages map[almanac.Digest][]byte
	liar  string
	asked map[string]int
}

func (o *others) Call(_ context.Context, to, _ string, request []byte) ([]byte, error) {
	page := slices.Clone(o.pages[must.Get(peer.Decode[almanac.Digest](request))])
	o.asked[to]++
	if to == o.liar {
		page[len(page)/2] ^= 1
	}
	return peer.Encode(page), nil
}

// newStock gives the stock of a relay whose peers have all pages.
func (f *fixture) newStock() (*stock, *others) {
	o := &others{pages: map[almanac.Digest][]byte{}, asked: map[string]int{}}
	for _, p := range f.bound.Pages() {
		o.pages[p.Digest] = f.page(p)
	}
	f.env.Net = o
	return newStock(f.Library), o
}

// round fetches all that fits, with no rest.
func (s *stock) round(ctx context.Context) {
	s.plan(s.open(), true)
	for _, it := range s.missing {
		if s.isSought(it) {
			_ = s.fetch(ctx, it, 0)
		}
	}
}

// passNotice deletes the dropped files as if their time had come.
func (f *fixture) passNotice() {
	for digest, file := range f.shelf.dropped {
		f.shelf.dropped[digest] = droppedFile{file.bytes, file.until.Add(-heartbeat.Notice)}
	}
	f.shelf.deleteDropped()
}

func (f *fixture) onDisk() (bytes int64) {
	for _, length := range must.Get(f.shelf.files.List()) {
		bytes += length
	}
	return bytes
}

func TestARelayWithoutClientsFetchesEveryPageAndRefusesALiars(t *testing.T) {
	f := newFixture(t, 3000)
	f.list(f.sim.Branch)
	s, peers := f.newStock()
	peers.liar = "relay-1"
	s.round(t.Context())
	for _, p := range f.bound.Pages() {
		if !f.heartbeat.Vouches(heartbeat.PageKey(p.Digest)) || f.shelf.read(p.Digest, nil) == nil {
			t.Fatalf("it lacks %v", p.Digest)
		}
	}
	if len(f.shelf.digests()) != len(f.bound.Pages()) || peers.asked[peers.liar] > 1 {
		t.Errorf("it has %d pages, and has asked the liar %d times", len(f.shelf.digests()), peers.asked[peers.liar])
	}
}

func TestAFullRoomKeepsTheNewestPages(t *testing.T) {
	f := newFixture(t, 12_000)
	f.list(f.sim.Branch)
	s, _ := f.newStock()
	for _, budget := range []int64{6 << 20, 3 << 20} {
		f.env.DiskBudget = budget
		before := f.onDisk()
		s.round(t.Context())
		if f.shelf.deleteDropped(); f.onDisk() < before {
			t.Error("a page is deleted without notice")
		}
		f.passNotice()
		if got := f.onDisk(); got > budget/2 || got < budget/3 {
			t.Errorf("pages take %d bytes of a budget of %d", got, budget)
		}
		pages := f.bound.Pages()
		oldest := slices.IndexFunc(pages, func(p almanac.Page) bool { return f.shelf.get(p.Digest) != nil })
		for i, p := range pages {
			if f.heartbeat.Vouches(heartbeat.PageKey(p.Digest)) != (i >= oldest) {
				t.Errorf("page %d is out of order: the oldest that is kept is %d", i, oldest)
			}
		}
		if took := must.Get(f.serveGive(t.Context(), "auditor-0", almanac.Gift{Log: f.tip.LogID(), Page: f.page(pages[0])})); took {
			t.Error("it takes an older page as a gift")
		}
	}
}

// A smallDisk has so many bytes for pages.
type smallDisk struct {
	blobs.Store
	*fixture
	bytes int64
}

func (d smallDisk) Free() int64 { return d.bytes - d.onDisk() }

func TestTheDefaultBudgetLeavesHalfOfASmallDiskFree(t *testing.T) {
	f := newFixture(t, 12_000)
	f.list(f.sim.Branch)
	s, _ := f.newStock()
	files := f.shelf.files
	for _, bytes := range []int64{6 << 20, 3 << 20} {
		f.shelf.files = smallDisk{files, f, bytes}
		s.round(t.Context())
		f.passNotice()
		if got := f.onDisk(); got > bytes/2 || got < bytes/3 {
			t.Errorf("pages take %d bytes of %d", got, bytes)
		}
	}
}

// madeUp gives the contents of logs that have so many full pages each.
func madeUp(t *testing.T, headsPerHour []int, pages []int, page almanac.Page) *catalog {
	var configs []head.LogConfig
	for i, budget := range headsPerHour {
		config := headtest.NewSigner("example.com/" + string(rune('a'+i))).Config()
		config.HeadsPerHour = budget
		configs = append(configs, config)
	}
	cluster := hosttest.New(t, 3, 1, configs...)
	c := &catalog{cluster.Directory(), map[head.LogID][]*almanac.Contents{}}
	for i, config := range configs {
		log, _ := c.Logs().ByOrigin(config.Origin)
		c.volumes[log.ID()] = []*almanac.Contents{{Labels: slices.Repeat([]almanac.Label{{Pages: []almanac.Page{page}}}, pages[i])}}
	}
	return c
}

func TestALogsShareOfAFullRoomFollowsItsBudgetOfHeads(t *testing.T) {
	// The second log has minted old heads, and the last needs less than its share.
	c := madeUp(t, []int{3600, 120, 1200, 1200}, []int{5000, 20_000, 5000, 10}, almanac.Page{Heads: 3, Bytes: 1000})
	within, _ := (&stock{items: rank(c)}).divide(4110*1000, 1<<40)
	kept := map[string]int{}
	for _, it := range within {
		kept[it.log.Origin]++
	}
	for origin, want := range map[string]int{"example.com/a": 3000, "example.com/b": 100, "example.com/c": 1000, "example.com/d": 10} {
		if got := kept[origin]; got < want-1 || got > want+1 {
			t.Errorf("%s has %d pages, want %d", origin, got, want)
		}
	}
}

func TestSmallPagesLeaveRoomInTheHeartbeatForHeads(t *testing.T) {
	c := madeUp(t, []int{120}, []int{heartbeat.MaxKeys}, almanac.Page{Heads: 1, Bytes: 500})
	if within, _ := (&stock{items: rank(c)}).divide(1<<40, 1<<40); len(within) >= heartbeat.MaxKeys/4*3 {
		t.Errorf("a relay wants %d pages", len(within))
	}
}

func TestTheDefaultBudgetHoldsTheTargetsHistory(t *testing.T) {
	f := newFixture(t, 1)
	f.shelf.files = blobs.In(f.env.Store)
	const pages, heads, bytes = 23_000, 12_800_000, 4200 << 20
	c := madeUp(t, []int{7200}, []int{pages}, almanac.Page{Heads: heads / pages, Bytes: bytes / pages})
	s := newStock(f.Library)
	if s.plan(c, true); len(s.missing) != pages {
		t.Errorf("%d of %d pages fit", len(s.missing), pages)
	}
}

func TestOnlyAnAuditorCanGiveAPageAndOnlyOneThatVerifies(t *testing.T) {
	f := newFixture(t, 10)
	gift := almanac.Gift{Log: f.tip.LogID(), Page: f.page(f.bound.Pages()[0])}
	if _, err := f.env.Mux.ServePeer(t.Context(), "relay-1", string(almanac.Give), peer.Encode(gift)); !errors.Is(err, peer.ErrNotForCaller) {
		t.Error("a relay can give a page")
	}
	good, other := f.aged(3), f.aged(4)
	text := len(must.Get(f.logs().Open(good)).Text()) + 1
	_, gift.Page = f.bind(almanac.Range{Level: 30}, [][]byte{slices.Concat(good[:text], other[text:])})
	if took, err := f.serveGive(t.Context(), "auditor-0", gift); took || err == nil || f.onDisk() > 0 {
		t.Error("a page with a bad signature is taken")
	}
}

func (f *fixture) bind(r almanac.Range, checkpoints [][]byte) (almanac.Label, []byte) {
	label, page, _ := almanac.Bind(r, checkpoints, func(r almanac.Range) (head.Hash, bool) { return f.sim.Node(r.Level, r.Index), true })
	return label, page
}

func TestAReplacedPageAnswersUntilItsSuccessorHasSpread(t *testing.T) {
	f := newFixture(t, 3000)
	f.stockUp(f.sim.Branch)
	s, peers := f.newStock()
	labels := slices.Clone(f.bound.Volumes[0].Labels)
	at := almanac.At(labels, must.Get(f.logs().Open(f.aged(1500))).Size())
	old := labels[at].Pages[0]
	late := f.sim.Sign(labels[at].Range.Lo() + 2).Note
	var merged []byte
	labels[at], merged = f.bind(labels[at].Range, append(must.Get(almanac.Unbind(f.page(old), f.sim.Origin(), nil)), late))
	f.publish(labels)
	answers := func(when string, want almanac.Digest) {
		t.Helper()
		q := f.recall(f.aged(1500))
		if q.Entry == nil || q.Page != want {
			t.Fatalf("%s, the head is in the page %v", when, q.Page)
		}
		if proof, ok := q.Entry.Prove(f.mirror, f.tip.Tree()); !ok || head.CheckConsistency(q.Head.Tree(), f.tip.Tree(), proof) != nil {
			t.Fatalf("%s, it has no valid proof", when)
		}
	}
	linger := func() {
		s.round(t.Context())
		for digest := range s.spare {
			s.spare[digest] = time.Now().Add(-lingerTime)
		}
		s.round(t.Context())
	}
	linger()
	answers("while nobody has the successor", old.Digest)

	clear(s.nowhere)
	peers.pages[sha256.Sum256(merged)] = merged
	checks := f.checks.Load()
	s.round(t.Context())
	if checked := f.checks.Load() - checks; checked != 1 || f.recall(late).Entry == nil {
		t.Errorf("%d signatures were checked for one new head", checked)
	}
	if s.round(t.Context()); !f.heartbeat.Vouches(heartbeat.PageKey(old.Digest)) {
		t.Error("the old page is withdrawn before neighbours can have the new one")
	}
	linger()
	if f.heartbeat.Vouches(heartbeat.PageKey(old.Digest)) || len(f.open().volumes[f.tip.LogID()]) != 1 {
		t.Error("the old page stays for good")
	}
	answers("in the end", labels[at].Pages[0].Digest)
}

func TestPagesThatNobodyHasAreSeldomAskedFor(t *testing.T) {
	f := newFixture(t, 20_000)
	f.list(f.sim.Branch)
	s, peers := f.newStock()
	clear(peers.pages)
	for range 3 {
		s.round(t.Context())
	}
	if got := peers.asked["relay-1"]; got != maxMisses {
		t.Errorf("a relay was asked for %d of %d pages", got, len(f.bound.Pages()))
	}
	if s.restore(t.Context(), fromAuditor); !f.Restored() {
		t.Error("the relay waits for them")
	}
}
