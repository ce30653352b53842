package almanac

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"slices"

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

// bitsOf gives a size two bits of a block's filter.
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

// Unbind returns a page's checkpoints, and adds its hashes to those given, if any. It checks no signature.
func Unbind(page []byte, origin string, hashes Hashes) (checkpoints [][]byte, err error) {
	var peaks [maxLevel + 1]head.Hash
	x, err := parseHeader(page, func(r Range, hash head.Hash) { peaks[r.Level] = hash }) // A peak of the page's own level comes after the page.
	if err != nil || x.Bytes() != int64(len(page)) {
		return nil, ErrDamaged
	}
	var pacer clock.Pacer
	var p path
	for i, data := range x.appendBlocks(nil, page[x.start(0):], 0, x.count) {
		pacer.Pace()
		b, ok := parseBlock(data, x.Range, x.usual())
		if !ok || len(b.lines) == 0 || b.lines[0].size != x.first(i) || countHashes(b.Range, b.lines)*len(head.Hash{}) != len(b.row) {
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
