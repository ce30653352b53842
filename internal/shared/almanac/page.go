package almanac

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/entry"
)

// A page is its header, and then its blocks.
//
//	magic, and the header's length in 4 bytes
//	the range's level in 1 byte, its index in 8, and its hash
//	the hashes of the peaks before the range, right to left
//	the usual signer, with 2 bytes of length
//	for each block, its first size in 8 bytes, a filter of its sizes in 8, and in 4 where it ends, counted from the header's end
//	CRC-32C
const magic = "almanac1"

const (
	// MaxHeads and MaxText bound a page's heads, and their checkpoints together.
	MaxHeads, MaxText = 1024, 512 << 10
	// MaxCheckpoint has room for an ML-DSA signature.
	MaxCheckpoint = 4 << 10
	// MaxPage allows for heads as far apart as they can be.
	MaxPage = 3 << 20
	// MaxHeader is how much of a page ParseIndex may need.
	MaxHeader = 10 << 10
	// MaxOfOneSize bounds a look-up to three blocks.
	MaxOfOneSize = 2 * blockHeads
)

// ErrDamaged marks bytes that are not the page which they should be.
var ErrDamaged = errors.New("a page of the almanac is damaged")

// Digest is the SHA-256 of a page, and its name.
type Digest [sha256.Size]byte

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// Bind makes the page of a range. It leaves out the checkpoints that are not in that part of that tree, or that
// a page cannot spell. If none is left there is only a label. It fails if hashOf lacks a hash.
func Bind(r Range, checkpoints [][]byte, hashOf HashSource) (label Label, page []byte, ok bool) {
	label.Range = r
	label.Hash, ok = hashOf(r)
	lines := linesOf(r, checkpoints, hashOf)
	if len(lines) == 0 {
		return label, nil, ok
	}
	page = encode(r, lines, hashOf)
	label.Pages = []Page{{sha256.Sum256(page), int32(len(lines)), int32(len(page))}}
	return label, page, page != nil
}

func encode(r Range, lines []line, hashOf HashSource) (page []byte) {
	page = binary.BigEndian.AppendUint64(append([]byte(magic), 0, 0, 0, 0, byte(r.Level)), uint64(r.Index))
	for _, part := range slices.AppendSeq([]Range{r}, Peaks(r.Lo())) {
		hash, known := hashOf(part)
		if page = append(page, hash[:]...); !known {
			return nil
		}
	}
	page = appendSized(page, lines[0].signer)
	var blocks []byte
	for some := range slices.Chunk(lines, blockHeads) {
		var whole bool
		if blocks, whole = appendBlock(blocks, r, lines[0].signer, some, hashOf); !whole {
			return nil
		}
		var filter uint64
		for _, l := range some {
			filter |= bitsOf(l.size)
		}
		page = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(page, uint64(some[0].size)), filter)
		page = binary.BigEndian.AppendUint32(page, uint32(len(blocks)))
	}
	binary.BigEndian.PutUint32(page[len(magic):], uint32(len(page)+crc32.Size))
	return append(appendChecksum(page, 0), blocks...)
}

// bitsOf gives a size two bits of a block's filter, which spares 19 of 20 absent sizes their read.
func bitsOf(size int64) uint64 {
	mixed := uint64(size) * 0x9e3779b97f4a7c15
	return 1<<(mixed>>58) | 1<<(mixed>>52&63)
}

func linesOf(r Range, checkpoints [][]byte, hashOf HashSource) (lines []line) {
	text, ofSize, seen := 0, map[int64]int{}, map[string]bool{}
	for _, checkpoint := range checkpoints {
		origin, claimed, ok := entry.Claim(checkpoint)
		if !ok || claimed.N <= r.Lo() || claimed.N > r.Hi() || seen[string(checkpoint)] ||
			len(checkpoint) > min(MaxCheckpoint, MaxText-text) || len(lines) == MaxHeads || ofSize[claimed.N] == MaxOfOneSize {
			continue
		}
		tree, _ := hashOf.treeAt(claimed.N)
		if l, ok := lineOf(checkpoint, string(origin), claimed); ok && tree == claimed {
			lines, text, seen[string(checkpoint)] = append(lines, l), text+len(checkpoint), true
			ofSize[claimed.N]++
		}
	}
	slices.SortStableFunc(lines, func(a, b line) int { return cmp.Compare(a.size, b.size) })
	return lines
}

// IndexBytes is about how much memory a page takes at a relay that has it.
func (p Page) IndexBytes() int64 { return 500 + int64(p.Heads)*20/blockHeads }

// An Index finds the blocks of a size in a page.
type Index struct {
	Range
	usual   []byte
	firsts  []int64
	filters []uint64
	bounds  []uint32 // of the blocks, so one more than those
	// hash and halves are the page's. The halves are zero unless its first block has shown them.
	hash   head.Hash
	halves [2]head.Hash
}

// ParseIndex reads the start of a page, and keeps no reference to it.
func ParseIndex(start []byte) (*Index, error) {
	x, err := parseHeader(start, func(Range, head.Hash) {})
	if err != nil || len(x.firsts) == 0 || int(x.bounds[1]) > len(start) {
		return x, err
	}
	if b, ok := parseBlock(start[x.bounds[0]:x.bounds[1]], x.Range, x.usual); ok && cuts(b.lines, x.Range) {
		var p path
		b.readPath(&p, b.lines[0].size, x.hash)
		if side := (p.size - 1) >> (x.Level - 1) & 1; p.climb(x.Level) == x.hash {
			x.halves[side], x.halves[1-side] = p.climb(x.Level-1), p.siblingAt(x.Level-1)
		}
	}
	return x, nil
}

// knows reports whether a path, from a block whose checksum holds, is of a label's subtree and not from another page's file.
// The page was verified when it came, so that spares a look-up the hashes up to the label's. x may be nil.
func (x *Index) knows(label *Label, p *path) bool {
	if x == nil || x.Range != label.Range || x.hash != label.Hash || x.halves[0] == (head.Hash{}) || p.level == x.Level {
		return false
	}
	return p.siblingAt(x.Level-1) == x.halves[(p.size-1)>>(x.Level-1)&1^1]
}

func parseHeader(page []byte, visit func(Range, head.Hash)) (*Index, error) {
	rest, ok := bytes.CutPrefix(page, []byte(magic))
	in, length := cryptobyte.String(rest), uint32(0)
	if !ok || !in.ReadUint32(&length) || int64(length) > int64(min(len(page), MaxHeader)) {
		return nil, ErrDamaged
	}
	var level uint8
	var index uint64
	in, ok = cutChecksum(page[:length])
	ok = ok && in.Skip(len(magic)+4) && in.ReadUint8(&level) && in.ReadUint64(&index)
	x := &Index{Range: Range{Level: int(level), Index: int64(index)}}
	if !ok || !x.isValid() {
		return nil, ErrDamaged
	}
	for _, part := range slices.AppendSeq([]Range{x.Range}, Peaks(x.Lo())) {
		var hash head.Hash
		ok = ok && in.CopyBytes(hash[:])
		visit(part, hash)
		if part == x.Range {
			x.hash = hash
		}
	}
	var usual cryptobyte.String
	ok = ok && in.ReadUint16LengthPrefixed(&usual)
	count := len(in) / 20
	x.filters = make([]uint64, 0, count)
	x.usual, x.firsts, x.bounds = bytes.Clone(usual), make([]int64, 0, count), append(make([]uint32, 0, count+1), length)
	for ok && !in.Empty() {
		var first, filter uint64
		var end uint32
		ok = in.ReadUint64(&first) && in.ReadUint64(&filter) && in.ReadUint32(&end) && end <= MaxPage && length+end > x.bounds[len(x.firsts)]
		x.firsts, x.filters, x.bounds = append(x.firsts, int64(first)), append(x.filters, filter), append(x.bounds, length+end)
	}
	if !ok || !slices.IsSorted(x.firsts) {
		return nil, ErrDamaged
	}
	return x, nil
}

// Bytes is the length of the whole page.
func (x *Index) Bytes() int64 { return int64(x.bounds[len(x.firsts)]) }

func (x *Index) blocksOf(size int64) (first, end int) {
	// Heads are spread about evenly, and each step of a binary search would miss the processor's cache.
	share := float64(size-x.Lo()) / float64(x.Hi()-x.Lo())
	for first = int(min(max(share, 0), 1) * float64(len(x.firsts))); first > 0 && x.firsts[first-1] >= size; {
		first--
	}
	for first < len(x.firsts) && x.firsts[first] < size {
		first++
	}
	for end = first; end < len(x.firsts) && x.firsts[end] == size; {
		end++
	}
	if bits := bitsOf(size); first > 0 && x.filters[first-1]&bits == bits {
		first--
	}
	return first, end
}

// MayHave reports whether the page is worth reading for a size.
func (x *Index) MayHave(size int64) bool {
	first, end := x.blocksOf(size)
	return first < end
}

// Excerpt has read fetch the bytes of the page in which the heads of a size would be. It lists the blocks in room, if that has any.
func (x *Index) Excerpt(room [][]byte, size int64, read func(offset int64, length int) ([]byte, error)) (Excerpt, error) {
	first, end := x.blocksOf(size)
	if first == end {
		return Excerpt{}, nil
	}
	data, err := read(int64(x.bounds[first]), int(x.bounds[end]-x.bounds[first]))
	if err != nil {
		return Excerpt{}, err
	}
	return Excerpt{Usual: x.usual, Blocks: x.appendBlocks(room[:0], data, first, end), index: x}, nil
}

func (x *Index) appendBlocks(blocks [][]byte, data []byte, first, end int) [][]byte {
	for i := first; i < end; i++ {
		blocks = append(blocks, data[x.bounds[i]-x.bounds[first]:x.bounds[i+1]-x.bounds[first]])
	}
	return blocks
}

// HasChecksums reports whether the bytes are a whole page that no fault has changed. That is far quicker than its digest.
func (x *Index) HasChecksums(page []byte) bool {
	if int64(len(page)) != x.Bytes() {
		return false
	}
	var start uint32
	for _, end := range x.bounds {
		if _, ok := cutChecksum(page[start:end]); !ok {
			return false
		}
		start = end
	}
	return true
}

// Unbind returns a page's checkpoints, and adds its hashes to those given, if any. It checks no signature.
func Unbind(page []byte, origin string, hashes Hashes) (checkpoints [][]byte, err error) {
	var peaks [maxLevel + 1]head.Hash
	x, err := parseHeader(page, func(r Range, hash head.Hash) { peaks[r.Level] = hash }) // A peak of the page's own level comes after the page.
	if err != nil || x.Bytes() != int64(len(page)) {
		return nil, ErrDamaged
	}
	var pacer clock.Pacer
	var p path
	for i, data := range x.appendBlocks(nil, page[x.bounds[0]:], 0, len(x.firsts)) {
		pacer.Pace()
		b, ok := parseBlock(data, x.Range, x.usual)
		if !ok || len(b.lines) == 0 || b.lines[0].size != x.firsts[i] || countHashes(b.Range, b.lines)*len(head.Hash{}) != len(b.row) {
			return nil, ErrDamaged
		}
		if hashes != nil {
			for at, r := range walk(nil, b.Range, b.lines) {
				hashes[r] = b.hashAt(at)
			}
		}
		for _, l := range b.lines {
			b.readPath(&p, l.size, x.hash)
			if p.climb(x.Level) != x.hash {
				return nil, ErrDamaged
			}
			p.hashes = append(p.hashes, peaks[x.Level:]...)
			checkpoints = append(checkpoints, l.checkpoint(origin, p.tree().Hash))
		}
	}
	return checkpoints, nil
}

// Verify checks the checkpoints of a page, as a node must before it stores that.
func Verify(checkpoints [][]byte, logs *head.Logs) error {
	var pacer clock.Pacer
	for _, checkpoint := range checkpoints {
		pacer.Pace()
		h, err := logs.Open(checkpoint)
		if err != nil {
			return err
		}
		if !entry.IsCanonical(h, checkpoint) {
			return errors.New("a head in a page has a signature that this node cannot check")
		}
	}
	return nil
}
