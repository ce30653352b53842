package almanac

import (
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/head"
)

// walk appends the subtrees below r that are in the proof of any of the lines, whose sizes are in r.
// It leaves out those that only one line cuts, since that line's hashes give them cheaply.
func walk(ranges []Range, r Range, lines []line) []Range {
	if !cuts(lines, r) {
		return ranges
	}
	left, right := r.Halves()
	split, hasLeft, hasRight := divide(r, lines)
	if hasLeft {
		ranges = append(ranges, left)
	}
	if hasRight {
		ranges = append(ranges, right)
	}
	return walk(walk(ranges, left, lines[:split]), right, lines[split:])
}

// divide counts the lines in r's left half, and says which halves are in the row.
func divide(r Range, lines []line) (split int, hasLeft, hasRight bool) {
	left, right := r.Halves()
	for split < len(lines) && lines[split].size <= left.Hi() {
		split++
	}
	lower, upper := lines[:split], lines[split:]
	hasLeft = cuts(upper, right) && !cutsAlone(lower, left) || split > 0 && lower[split-1].size == left.Hi()
	return split, hasLeft, split > 0 && !cutsAlone(upper, right)
}

func cuts(lines []line, r Range) bool { return len(lines) > 0 && lines[0].size < r.Hi() }

func cutsAlone(lines []line, r Range) bool { return len(lines) == 1 && cuts(lines, r) }

// countHashes is the length of a walk.
func countHashes(r Range, lines []line) int {
	if !cuts(lines, r) {
		return 0
	}
	if len(lines) == 1 { // A sibling on each level, and the peak.
		return r.Level - lastPeak(lines[0].size).Level + 1
	}
	left, right := r.Halves()
	split, hasLeft, hasRight := divide(r, lines)
	return oneIf(hasLeft) + oneIf(hasRight) + countHashes(left, lines[:split]) + countHashes(right, lines[split:])
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

// hashAt gives zeros beyond the row's end.
func (b *block) hashAt(i int) head.Hash {
	if (i+1)*tlog.HashSize > len(b.row) {
		return head.Hash{}
	}
	return head.Hash(b.row[i*tlog.HashSize:])
}

// loneHash gives the hash of a subtree that only one size cuts. That size's hashes begin at a place in the row.
func (b *block) loneHash(r Range, size int64, at int) head.Hash {
	h := getHasher()
	defer hashers.Put(h)
	peak := lastPeak(size).Level
	hash := h.node(b.hashAt(at+r.Level-peak-1), b.hashAt(at+r.Level-peak))
	for level := peak + 1; level < r.Level; level++ {
		hash = h.join(hash, b.hashAt(at+r.Level-level-1), size, level)
	}
	return hash
}

// A path leads from a size to the root. Its first hash is that of a subtree which ends at the size: the last peak,
// or the whole page if that is smaller. The others are the siblings on that subtree's way up.
type path struct {
	size   int64
	level  int // of the first hash
	hashes []head.Hash
}

// readPath sets p as far as the page's level, for a size that the block has.
func (b *block) readPath(p *path, size int64, pageHash head.Hash) {
	p.size, p.level = size, min(lastPeak(size).Level, b.Level)
	count := 1 + b.Level - p.level
	p.hashes = slices.Grow(p.hashes[:0], count)[:count]
	p.hashes[0] = pageHash
	for r, lines, at := b.Range, b.lines, 0; r.Level > p.level; {
		left, right := r.Halves()
		split, hasLeft, hasRight := divide(r, lines)
		lower, upper := lines[:split], lines[split:]
		sibling, below := &p.hashes[r.Level-p.level], at+oneIf(hasLeft)+oneIf(hasRight)
		if size > left.Hi() {
			if hasLeft {
				*sibling = b.hashAt(at)
			} else {
				*sibling = b.loneHash(left, lower[0].size, below)
			}
			r, lines, at = right, upper, below+countHashes(left, lower)
			continue
		}
		if hasRight {
			*sibling = b.hashAt(below - 1)
		} else {
			*sibling = b.loneHash(right, upper[0].size, below+countHashes(left, lower))
		}
		if size == left.Hi() {
			p.hashes[0] = b.hashAt(at)
		}
		r, lines, at = left, lower, below
	}
}

func (p *path) siblingAt(level int) head.Hash { return p.hashes[1+level-p.level] }

// climb gives the hash of the subtree on a level that has the size.
func (p *path) climb(to int) head.Hash {
	h := getHasher()
	defer hashers.Put(h)
	hash := p.hashes[0]
	for level := p.level; level < to; level++ {
		hash = h.join(hash, p.siblingAt(level), p.size, level)
	}
	return hash
}

// tree needs the siblings to the left on every level.
func (p *path) tree() head.Tree {
	h := getHasher()
	defer hashers.Put(h)
	hash := p.hashes[0]
	for peak := range Peaks(p.size - 1<<p.level) {
		hash = h.node(p.siblingAt(peak.Level), hash)
	}
	return head.Tree{N: p.size, Hash: hash}
}
