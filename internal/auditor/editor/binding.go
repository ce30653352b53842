package editor

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/entry"
)

const (
	// givenAtOnce bounds the pages that are on their way to relays.
	givenAtOnce = 4
	// A page is lost if it is nowhere twice, lostAfter apart.
	lostAfter = 10 * time.Minute
	// floorTime is how long sizes are left out for which relays had no room.
	floorTime = time.Hour
)

// A binding makes a log's next labels from the last ones and some new heads.
type binding struct {
	sitting
	old    []almanac.Label
	end    head.Tree
	hashes almanac.Hashes
	// opened has the heads of the old pages that were read.
	opened map[almanac.Digest][]loose

	labels    []almanac.Label
	pages     map[almanac.Range][]byte
	hasFailed bool
}

// A loose head is on its way into a page.
type loose struct {
	size       int64
	checkpoint []byte
}

// bindDrafts publishes the new pages that enough relays have taken.
func (s sitting) bindDrafts(ctx context.Context, sweeps bool) {
	if s.judge.OverBudget(s.id) || s.judge.Mirrors.IsOffPledge(s.id) || s.log.HeadsPerHour > almanac.MaxHeadsPerHour {
		s.drafts.clear()
		return
	}
	if !sweeps && time.Now().Before(s.restsUntil) {
		return
	}
	b := &binding{sitting: s, hashes: almanac.Hashes{}, opened: map[almanac.Digest][]loose{}, pages: map[almanac.Range][]byte{}}
	if c := s.contents.Of(s.id); c != nil {
		b.old, b.end = c.Labels, c.End
	}
	due := b.due(ctx, sweeps)
	if len(due) > 0 {
		err := b.bind(ctx, b.attach(s.vet(ctx, due)))
		if err == nil {
			s.publish(ctx, b.end, b.labels)
		}
		if !errors.Is(err, almanac.ErrUnanswered) {
			s.drafts.forget(due)
		}
		b.hasFailed = b.hasFailed || err != nil
	}
	if b.hasFailed {
		s.restsUntil = time.Now().Add(longestPause)
	}
}

// attach moves the end to the largest head, and keeps the hashes of those that lead there.
func (b *binding) attach(heads []proven) (attached []loose) {
	slices.SortFunc(heads, func(x, y proven) int { return cmp.Compare(y.Size(), x.Size()) })
	var pacer clock.Pacer
	oldEnd := b.end
	for _, h := range heads {
		pacer.Pace()
		if h.Size() > b.end.N {
			b.extendTo(h)
		}
		if proof, ok := b.mirror.ProveVia(h.bridge, b.end.N); ok {
			b.hashes.AddProof(h.Tree(), b.end.N, proof)
			attached = append(attached, loose{h.Size(), h.Bytes()})
		}
	}
	// The last pages may be merged into one that reaches beyond the old end.
	if oldEnd.N > 0 && oldEnd != b.end {
		proof, _ := b.mirror.Prove(oldEnd.N, b.end.N)
		b.hashes.AddProof(oldEnd, b.end.N, proof)
	}
	slices.Reverse(attached)
	return attached
}

// extendTo passes by a tip of a log without tiles, whose peaks only the next proof shows.
func (b *binding) extendTo(h proven) {
	b.mirror.Graft(h.bridge)
	if root, known := b.mirror.RootAt(h.Size()); !known || root != h.Root() {
		return
	}
	for peak := range almanac.Peaks(h.Size()) {
		hash, known := b.mirror.Subtree(peak.Lo(), peak.Hi())
		if !known {
			return
		}
		b.hashes[peak] = hash
	}
	b.end = h.Tree()
}

var errNothingBound = errors.New("none of the heads can be bound")

func (b *binding) bind(ctx context.Context, heads []loose) error {
	if len(heads) == 0 {
		return errNothingBound
	}
	for i := range b.old {
		b.hashes[b.old[i].Range] = b.old[i].Hash
	}
	for _, peak := range slices.Backward(slices.Collect(almanac.Peaks(b.end.N))) {
		if err := b.cut(ctx, peak, heads, b.old); err != nil {
			return err
		}
	}
	if err := b.giveAll(ctx); err != nil {
		return err
	}
	b.shorten()
	return nil
}

// giveAll puts an old label back if relays have no room for what would replace it.
func (b *binding) giveAll(ctx context.Context) error {
	var mu sync.Mutex
	var giving errgroup.Group
	giving.SetLimit(givenAtOnce)
	for r, page := range b.pages {
		giving.Go(func() error {
			err := b.give(ctx, r, page)
			old := almanac.Overlapping(b.old, r)
			if !errors.Is(err, errNoRoom) || len(old) != 1 || old[0].Range.Level < r.Level {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			if time.Now().After(b.floorEnds) {
				b.floor = 0
			}
			b.labels = almanac.Overlay(b.labels, old)
			b.floor, b.floorEnds = max(b.floor, old[0].Range.Hi()), time.Now().Add(floorTime)
			return nil
		})
	}
	return giving.Wait()
}

func within(heads []loose, r almanac.Range) []loose {
	above := func(size int64) int {
		i, _ := slices.BinarySearchFunc(heads, size+1, func(h loose, size int64) int { return cmp.Compare(h.size, size) })
		return i
	}
	return slices.Clip(heads[above(r.Lo()):above(r.Hi())])
}

// cut adds the labels of a range. They are the old ones if nothing is new there. An old label gets a supplement, until its page
// has doubled. Otherwise there is one label if all fits in a page, and else those of the halves.
func (b *binding) cut(ctx context.Context, r almanac.Range, heads []loose, old []almanac.Label) error {
	heads, old = within(heads, r), almanac.Overlapping(old, r)
	if len(heads) == 0 && len(old) > 0 && old[len(old)-1].Range.Hi() == r.Hi() {
		b.labels = append(b.labels, old...)
		return nil
	}
	if len(old) > 0 && (old[0].Range == r || fitInPage(heads, pagesOf(old))) {
		var kept []almanac.Page
		if old[0].Range == r {
			kept = unmerged(old[0].Pages, heads)
		}
		for i := range old {
			bound, ok := b.read(ctx, old[i].Range, old[i].Pages[len(kept):])
			if !ok {
				return almanac.ErrUnanswered
			}
			heads = append(bound, heads...) // Where one size has too many, those that were bound stay.
		}
		slices.SortStableFunc(heads, func(x, y loose) int { return cmp.Compare(x.size, y.size) })
		if len(kept) > 0 {
			return b.addPage(r, heads, kept)
		}
		old = nil
	}
	if r.Level == 0 || fitInPage(heads, pagesOf(old)) {
		return b.addPage(r, heads, nil)
	}
	left, right := r.Halves()
	if err := b.cut(ctx, left, heads, old); err != nil {
		return err
	}
	return b.cut(ctx, right, heads, old)
}

// unmerged returns those of a label's pages that stay as they are. Each is merged with all after it once it has doubled,
// so a head is written only a few times.
func unmerged(pages []almanac.Page, heads []loose) []almanac.Page {
	stay := min(len(pages), almanac.MaxStack-1)
	for i := range stay {
		if later, _ := almanac.Total(pages[i+1:]); later+len(heads) >= int(pages[i].Heads) {
			stay = i
			break
		}
	}
	if !fitInPage(heads, pages[stay:]) {
		return nil
	}
	return pages[:stay]
}

// pagesOf stops once there are more heads than a page can have.
func pagesOf(labels []almanac.Label) (pages []almanac.Page) {
	for i, count := 0, 0; i < len(labels) && count <= almanac.MaxHeads; i++ {
		heads, _ := almanac.Total(labels[i].Pages)
		pages, count = append(pages, labels[i].Pages...), count+heads
	}
	return pages
}

func fitInPage(heads []loose, pages []almanac.Page) bool {
	count, text := almanac.Total(pages)
	if count+len(heads) > almanac.MaxHeads {
		return false
	}
	for _, h := range heads {
		text += int64(len(h.checkpoint))
	}
	return text <= almanac.MaxText
}

func (b *binding) addPage(r almanac.Range, heads []loose, after []almanac.Page) error {
	checkpoints := make([][]byte, len(heads))
	for i, h := range heads {
		checkpoints[i] = h.checkpoint
	}
	label, page, ok := almanac.Bind(r, checkpoints, b.hashes.Of)
	if !ok {
		return errNothingBound
	}
	label.Pages = slices.Concat(after, label.Pages)
	b.labels = append(b.labels, label)
	if page != nil {
		b.pages[r] = page
	}
	return nil
}

// shorten gives up the oldest pages of contents that have grown too long.
func (b *binding) shorten() {
	pages := 0
	for i := range b.labels {
		pages += len(b.labels[i].Pages)
	}
	if len(b.labels) <= almanac.MaxLabels && pages <= almanac.MaxPages {
		return
	}
	for len(b.labels) > almanac.MaxLabels/16*15 || pages > almanac.MaxPages/16*15 {
		b.labels, pages = b.labels[1:], pages-len(b.labels[0].Pages)
	}
	for peak := range almanac.Peaks(b.labels[0].Range.Lo()) {
		hash, _ := b.hashes.Of(peak)
		b.labels = slices.Insert(b.labels, 0, almanac.Label{Range: peak, Hash: hash})
	}
}

// read returns the heads of some old pages, and keeps their hashes. A lost page has none.
func (b *binding) read(ctx context.Context, r almanac.Range, pages []almanac.Page) (heads []loose, ok bool) {
	for _, p := range pages {
		if _, isOpen := b.opened[p.Digest]; !isOpen && !b.open(ctx, r, p) {
			b.hasFailed = true
			return nil, false
		}
		heads = append(heads, b.opened[p.Digest]...)
	}
	return heads, true
}

func (b *binding) open(ctx context.Context, r almanac.Range, p almanac.Page) bool {
	data, err := b.fetcher.Fetch(ctx, p, b.fetcher.Sources(b.directory, b.id, r))
	if errors.Is(err, almanac.ErrNowhere) {
		if b.missing[p.Digest].IsZero() {
			b.missing[p.Digest] = time.Now()
		}
		return time.Since(b.missing[p.Digest]) >= lostAfter
	}
	checkpoints, err := almanac.Unbind(data, b.log.Origin, b.hashes)
	if err != nil {
		return false
	}
	delete(b.missing, p.Digest)
	for _, checkpoint := range checkpoints {
		_, tree, _ := entry.Claim(checkpoint)
		b.opened[p.Digest] = append(b.opened[p.Digest], loose{tree.N, checkpoint})
	}
	return true
}
