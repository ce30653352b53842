package editor

import (
	"cmp"
	"context"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/home"
)

// A binding makes a log's next labels from the last ones and some new heads.
type binding struct {
	sitting
	old    []almanac.Label
	end    head.Tree
	hashes almanac.Hashes
	// opened has the checkpoints of the old pages that were read.
	opened map[almanac.Range][][]byte

	labels []almanac.Label
	pages  map[almanac.Range][]byte
}

// A loose head is on its way into a page.
type loose struct {
	size       int64
	checkpoint []byte
}

// bindDrafts publishes new pages if all of them find their holders.
func (s sitting) bindDrafts(ctx context.Context) {
	if s.judge.OverBudget(s.id) || s.judge.Mirrors.IsOffPledge(s.id) || s.log.HeadsPerHour > maxHeadsPerHour {
		s.drafts.clear()
		return
	}
	v, began := s.volumes.Of(s.id), time.Now()
	if began.Before(s.restsUntil) {
		return
	}
	b := &binding{sitting: s, hashes: almanac.Hashes{}, opened: map[almanac.Range][][]byte{}, pages: map[almanac.Range][]byte{}}
	if v.Contents != nil {
		b.old, b.end = v.Labels, v.End
	} else {
		v.Until, s.renewAt = began.Add(almanac.Lease), began.Add(renewalPause)
	}
	due := b.due(ctx)
	if len(due) == 0 {
		return
	}
	if heads := b.attach(s.vet(ctx, due)); len(heads) == 0 || !b.bind(ctx, heads) {
		s.restsUntil = time.Now().Add(longestPause)
		return
	}
	s.publish(ctx, b.end, b.labels, v.Until)
}

// attach moves the end to the largest head, and keeps the hashes of those that lead there.
func (b *binding) attach(heads []proven) (attached []loose) {
	slices.SortFunc(heads, func(x, y proven) int { return cmp.Compare(y.Size(), x.Size()) })
	var pacer clock.Pacer
	for _, h := range heads {
		if pacer.Pace(); h.Size() > b.end.N {
			b.extendTo(h)
		}
		if proof, ok := b.mirror.ProveVia(h.bridge, b.end.N); ok {
			b.hashes.AddProof(h.Tree(), b.end.N, proof)
			attached = append(attached, loose{h.Size(), h.Bytes()})
		}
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

func (b *binding) bind(ctx context.Context, heads []loose) bool {
	for i := range b.old {
		b.hashes[b.old[i].Range] = b.old[i].Hash
	}
	for _, peak := range slices.Backward(slices.Collect(almanac.Peaks(b.end.N))) {
		if !b.cut(ctx, peak, heads, b.old) {
			return false
		}
	}
	b.shorten()
	var errands []*errand
	for i := range slices.Backward(b.labels) {
		if page := b.pages[b.labels[i].Range]; page != nil {
			errands = append(errands, &errand{label: &b.labels[i], page: page})
		}
	}
	b.place(ctx, errands, 0)
	return !slices.ContainsFunc(errands, func(e *errand) bool { return !e.label.Counts() })
}

func within(heads []loose, r almanac.Range) []loose {
	above := func(size int64) int {
		i, _ := slices.BinarySearchFunc(heads, size+1, func(h loose, size int64) int { return cmp.Compare(h.size, size) })
		return i
	}
	return slices.Clip(heads[above(r.Lo()):above(r.Hi())])
}

// cut adds the labels of a range: the old ones if nothing is new there, one if all fits in a page, and else those of its halves.
func (b *binding) cut(ctx context.Context, r almanac.Range, heads []loose, old []almanac.Label) bool {
	heads, old = within(heads, r), old[almanac.At(old, r.Lo()+1):almanac.At(old, r.Hi()+1)]
	if len(heads) == 0 && len(old) > 0 && old[len(old)-1].Range.Hi() == r.Hi() {
		b.labels = append(b.labels, old...)
		return true
	}
	if len(old) > 0 && (old[0].Range == r || fitInPage(heads, old)) {
		for i := range old {
			bound, ok := b.read(ctx, &old[i])
			if !ok {
				return false
			}
			for _, checkpoint := range bound {
				_, tree, _ := entry.Claim(checkpoint)
				heads = append(heads, loose{tree.N, checkpoint})
			}
		}
		slices.Reverse(heads) // Where one size has too many, those that were bound stay.
		slices.SortStableFunc(heads, func(x, y loose) int { return cmp.Compare(x.size, y.size) })
		old = nil
	}
	if r.Level > 0 && !fitInPage(heads, old) {
		left, right := r.Halves()
		return b.cut(ctx, left, heads, old) && b.cut(ctx, right, heads, old)
	}
	return b.addPage(r, heads)
}

func fitInPage(heads []loose, old []almanac.Label) bool {
	count, text := len(heads), int64(0)
	for i := 0; i < len(old) && count <= almanac.MaxHeads; i++ {
		count, text = count+old[i].Heads, text+old[i].Bytes
	}
	for i := 0; i < len(heads) && count <= almanac.MaxHeads; i++ {
		text += int64(len(heads[i].checkpoint))
	}
	return count <= almanac.MaxHeads && text <= almanac.MaxText
}

func (b *binding) addPage(r almanac.Range, heads []loose) bool {
	checkpoints := make([][]byte, len(heads))
	for i, h := range heads {
		checkpoints[i] = h.checkpoint
	}
	label, page, ok := almanac.Bind(r, checkpoints, b.hashes.Of)
	b.labels, b.pages[r] = append(b.labels, label), page
	return ok
}

// shorten gives up the oldest pages of contents that have grown too long.
func (b *binding) shorten() {
	if len(b.labels) <= almanac.MaxLabels {
		return
	}
	b.labels = b.labels[len(b.labels)-almanac.MaxLabels/16*15:]
	for peak := range almanac.Peaks(b.labels[0].Range.Lo()) {
		hash, _ := b.hashes.Of(peak)
		b.labels = slices.Insert(b.labels, 0, almanac.Label{Range: peak, Hash: hash})
		delete(b.pages, peak)
	}
}

// read returns the checkpoints of an old page, and keeps its hashes.
func (b *binding) read(ctx context.Context, label *almanac.Label) (checkpoints [][]byte, ok bool) {
	if checkpoints, ok = b.opened[label.Range]; ok || label.Heads == 0 {
		return checkpoints, true
	}
	_, checkpoints, err := almanac.Unbind(b.fetch(ctx, home.RelaysOf(b.directory), label), b.log.Origin, b.hashes)
	if err == nil {
		b.opened[label.Range] = checkpoints
	}
	return checkpoints, err == nil
}
