package mirror

import (
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/head"
)

const (
	// pageHashes is about the most that one reply has of the sizes in some spans.
	pageHashes = 64 * tileWidth
	// pathHashes is the most that it takes to open the tree at one size.
	pathHashes = 2 * levels * tileHeight
)

// Row is how nodes pass hashes: a tree from Lo to its end as subtrees, left to
// right. They are single entries where the receiver wants every size, and as
// large as can be elsewhere.
type Row struct {
	Lo int64
	// Pieces holds runs of subtrees: a byte for their height, a byte for their
	// number less one, and their hashes.
	Pieces []byte
	Tail   tail
	// Held is the entries for which the receiver need not ask again.
	Held spanSet
}

func (r Row) hashes() int { return len(r.Pieces) / tlog.HashSize }

// wholeFrom is a size from which on a row of a page's budget has all that its sender could give.
// Held does not tell that of crumbs. The row must have passed patch.
func (r Row) wholeFrom() int64 {
	var starts []int64
	r.eachPiece(func(p piece) { starts = append(starts, p.Lo) })
	if len(starts) < pageHashes {
		return 0
	}
	return starts[len(starts)-pageHashes]
}

// order says what to put in a row.
type order struct {
	// The receiver knows the tree up to lo.
	lo int64
	// sizes are opened whatever it takes.
	sizes []int64
	// spans are opened as far as the branch can, newest first, up to about budget hashes.
	spans  spanSet
	budget int
	// ends opens the spans no further than to the ends of tiles.
	ends bool
}

type piece struct {
	span
	hash head.Hash
}

// row lays out the tree at size, which is a present or former tip.
func (b *branch) row(size int64, o order) Row {
	w := rowWalk{order: o, reader: b.reader()}
	w.sizes = append(slices.Clip(o.sizes), o.lo)
	end := min(size, b.frontier())
	row := Row{Lo: end, Tail: tail{Span: span{size, size}}, Held: slices.Clone(o.spans)}
	if end < size {
		row.Tail = b.tail
	}
	for _, s := range slices.Backward(subtrees(end)) {
		hash, _ := w.reader.hash(s)
		w.walk(piece{s, hash})
	}
	row.Held.remove(span{0, w.skipped})
	row.Pieces = make([]byte, 0, len(w.pieces)*(tlog.HashSize+2))
	lead := -1
	for _, p := range slices.Backward(w.pieces) {
		height := byte(bits.TrailingZeros64(uint64(p.len())))
		if lead >= 0 && row.Pieces[lead] == height && row.Pieces[lead+1] < 255 {
			row.Pieces[lead+1]++
		} else {
			lead, row.Pieces = len(row.Pieces), append(row.Pieces, height, 0)
		}
		row.Lo, row.Pieces = min(row.Lo, p.Lo), append(row.Pieces, p.hash[:]...)
	}
	return row
}

// rowWalk collects the pieces of a row, right to left.
type rowWalk struct {
	order
	reader *reader
	pieces []piece
	// skipped is the size at which the budget ran out.
	skipped int64
}

func (w *rowWalk) walk(p piece) {
	if p.Hi <= w.lo {
		return
	}
	if p.len() > 1 && w.opens(p.span) {
		left, right := p.split()
		if rightHash, ok := w.reader.hash(right); ok {
			leftHash, _ := w.reader.hash(left)
			w.walk(piece{right, rightHash})
			w.walk(piece{left, leftHash})
			return
		}
	}
	w.pieces = append(w.pieces, p)
}

func (w *rowWalk) opens(s span) bool {
	wanted := (!w.ends || s.len() > tileWidth) && w.spans.overlaps(s)
	if wanted && len(w.pieces) >= w.budget && (s.len() >= tileWidth || s.Hi <= w.skipped) {
		wanted, w.skipped = false, max(w.skipped, s.Hi)
	}
	return wanted || slices.ContainsFunc(w.sizes, func(size int64) bool { return s.Lo < size && size < s.Hi })
}

// subtrees lists the largest perfect subtrees of a tree, left to right.
func subtrees(size int64) []span {
	spans := make([]span, bits.OnesCount64(uint64(size)))
	for i := len(spans) - 1; i >= 0; i-- {
		spans[i] = span{size & (size - 1), size}
		size = spans[i].Lo
	}
	return spans
}

// patch unpacks a row, with the branch's own hashes before it. It checks the shape
// alone: every hash feeds the root of the tree that ends with the row's tail.
func (r Row) patch(b *branch) (patch, bool) {
	size := r.Tail.Span.Hi
	if r.Lo < 0 || r.Lo > size || size > head.MaxTreeSize || !r.Tail.fits(size) {
		return patch{}, false
	}
	p, own := newPatch(size), b.reader()
	p.tail = r.Tail
	for _, s := range subtrees(r.Lo) {
		hash, ok := own.hash(s)
		if !ok {
			return patch{}, false
		}
		p.add(s, hash)
	}
	if !r.eachPiece(func(next piece) { p.add(next.span, next.hash) }) {
		return patch{}, false
	}
	return p, true
}

// hasPieces reports whether the branch has the pieces of a row that end within some spans. The row must have passed patch.
func (b *branch) hasPieces(r Row, spans spanSet) bool {
	own, has := b.reader(), true
	r.eachPiece(func(p piece) {
		if has && spans.overlaps(span{p.Hi - 1, p.Hi}) {
			hash, _ := own.hash(p.span)
			has = hash == p.hash
		}
	})
	return has
}

// eachPiece visits the pieces, left to right, and reports whether they are aligned and reach the tail.
func (r Row) eachPiece(visit func(piece)) bool {
	size, next, data := r.Tail.Span.Hi, r.Lo, r.Pieces
	for len(data) >= 2 {
		height, run := int(data[0]), int(data[1])+1
		data = data[2:]
		if height >= bits.Len64(head.MaxTreeSize) || next%(1<<height) != 0 ||
			int64(run) > (size-next)>>height || len(data) < run*tlog.HashSize {
			return false
		}
		for range run {
			visit(piece{span{next, next + 1<<height}, head.Hash(data)})
			next, data = next+1<<height, data[tlog.HashSize:]
		}
	}
	return len(data) == 0 && next == r.Tail.Span.Lo
}
