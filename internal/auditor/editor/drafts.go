package editor

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
)

// Work is in units of one head that a relay fetches, verifies and writes.
const (
	// pageWork is that of a page beside its heads, and tripWork that of all nodes for a head that comes up.
	pageWork, tripWork = 40, 40
	// The editor opens openedPerWork heads of an old page for one unit.
	openedPerWork = 8
	// One binding has leastWork, and workPerHead more for each head that the log may sign in an hour, up to mostWork.
	// With one in each sweepPause, a log takes under 1% of a relay's core.
	leastWork, workPerHead, mostWork = 4096, 3, 24_000

	// Between sweeps, a page needs at least these repeats, however small the network is.
	leastRepeatsPerHead, leastRepeatsPerPage = 2, 256
	// Public heads never come up. Between sweeps they are bound publicPerPage at a time.
	publicPerPage, maxPublic = 512, 8192
	// maxDraftBytes bounds a log's drafts, each with draftBytes beside its checkpoint.
	maxDraftBytes, draftBytes = 8 << 20, 128
)

// A draft is a head that waits for a page. Nobody here has verified it yet.
type draft struct {
	checkpoint string
	size       int64
	repeats    int
	// from has its proof.
	from string
}

type drafts struct {
	mu    sync.Mutex
	all   map[string]*draft
	bytes int
}

func (ds *drafts) add(from string, s *suggestion) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	d := ds.all[string(s.Checkpoint)]
	if d == nil {
		_, tree, ok := entry.Claim(s.Checkpoint)
		if !ok || tree.N == 0 || len(s.Checkpoint) > almanac.MaxCheckpoint {
			return
		}
		ds.makeRoom()
		d = &draft{checkpoint: string(s.Checkpoint), size: tree.N}
		ds.all[d.checkpoint], ds.bytes = d, ds.bytes+len(d.checkpoint)+draftBytes
	}
	d.from, d.repeats = from, d.repeats+min(max(s.Repeats, 1), 1<<20)
}

// makeRoom forgets the drafts that have come up least.
func (ds *drafts) makeRoom() {
	if ds.all == nil {
		ds.all = map[string]*draft{}
	}
	for full := ds.bytes > maxDraftBytes; full; full = ds.bytes > maxDraftBytes/4*3 {
		for checkpoint, d := range ds.all {
			if d.repeats /= 2; d.repeats == 0 {
				ds.remove(checkpoint)
			}
		}
	}
}

func (ds *drafts) remove(checkpoint string) {
	if ds.all[checkpoint] != nil {
		ds.bytes -= len(checkpoint) + draftBytes
		delete(ds.all, checkpoint)
	}
}

func (ds *drafts) forget(some []draft) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	for _, d := range some {
		ds.remove(d.checkpoint)
	}
}

func (ds *drafts) clear() {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	ds.all, ds.bytes = nil, 0
}

// A group has the drafts of one label, or with at beyond all labels, those above them.
type group struct {
	at            int
	drafts        []draft
	repeats, work int
}

// grouped leaves out the drafts with fewer than least repeats.
func (ds *drafts) grouped(labels []almanac.Label, least int) (groups []*group) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	byLabel := map[int]*group{}
	for _, d := range ds.all {
		if d.repeats < least {
			continue
		}
		at := almanac.At(labels, d.size)
		g := byLabel[at]
		if g == nil {
			g = &group{at: at, work: pageWork}
			if at < len(labels) {
				bound, _ := almanac.Total(labels[at].Pages)
				g.work += bound / openedPerWork
			}
			byLabel[at], groups = g, append(groups, g)
		}
		g.drafts, g.repeats, g.work = append(g.drafts, *d), g.repeats+d.repeats, g.work+1
	}
	return groups
}

// due chooses the drafts to bind, those first that save most for their work. Between sweeps it takes only
// those whose trips have cost as much as their page will at all relays.
func (b *binding) due(ctx context.Context, sweeps bool) (due []draft) {
	relays, perHead, perPage := len(b.directory.Relays()), 0, 0
	if !sweeps {
		perHead, perPage = max(leastRepeatsPerHead, relays/tripWork), max(leastRepeatsPerPage, relays*pageWork/tripWork)
	}
	groups := b.drafts.grouped(b.old, perHead)
	groups = slices.DeleteFunc(groups, func(g *group) bool { return g.repeats < perHead*len(g.drafts)+perPage })
	slices.SortFunc(groups, func(x, y *group) int { return cmp.Or(cmp.Compare(y.repeats*x.work, x.repeats*y.work), y.at-x.at) })
	left, extends := min(leastWork+workPerHead*b.log.HeadsPerHour, mostWork), false
	for _, g := range groups {
		if left <= 0 {
			break
		}
		slices.SortFunc(g.drafts, func(x, y draft) int { return y.repeats - x.repeats })
		due = append(due, b.unbound(ctx, g.at, g.drafts[:min(len(g.drafts), left)])...)
		left, extends = left-g.work, extends || g.at == len(b.old)
	}
	// The end must not pass a public head by.
	if public := b.publicAbove(b.end.N); sweeps || extends || len(public) >= publicPerPage {
		if len(public) == maxPublic {
			due = slices.DeleteFunc(due, func(d draft) bool { return d.size > public[maxPublic-1].size })
		}
		due = append(due, public...)
	}
	return due
}

// unbound returns those of a label's drafts that its pages lack, and have room for. Relays that lack a page send up the heads that are in it.
func (b *binding) unbound(ctx context.Context, at int, some []draft) []draft {
	if at == len(b.old) {
		return some
	}
	label := &b.old[at]
	if label.Range.Hi() <= b.floor && time.Now().Before(b.floorEnds) {
		b.drafts.forget(some)
		return nil
	}
	bound, ok := b.read(ctx, label.Range, label.Pages)
	if !ok {
		return nil
	}
	has, ofSize := map[string]bool{}, map[int64]int{}
	for _, h := range bound {
		has[string(h.checkpoint)] = true
		ofSize[h.size]++
	}
	var lacking, needless []draft
	for _, d := range some {
		if has[d.checkpoint] || ofSize[d.size] >= almanac.MaxOfOneSize {
			needless = append(needless, d)
		} else {
			lacking = append(lacking, d)
		}
	}
	b.drafts.forget(needless)
	return lacking
}

// publicAbove returns the heads that relays have settled, if they are on the branch.
func (s sitting) publicAbove(size int64) (public []draft) {
	s.judge.Feed.Scan(entry.SizePrefix(entry.KindHead, s.id, size+1), kv.End(entry.Prefix(entry.KindHead, s.id)), func(record feed.Record) bool {
		if body, err := entry.Decode(record.Body); err == nil && ledger.VerdictOf(record) == ledger.Consistent && s.judge.IsAtRelays(record) {
			public = append(public, draft{checkpoint: string(body.Checkpoint), size: entry.SizeOf(record.Key), from: s.env.Self})
		}
		return len(public) < maxPublic
	})
	return public
}
