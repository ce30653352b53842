package almanac

import (
	"bytes"
	"encoding/binary"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"keelstone.example/treepollen/head"
)

// A relay has an Index of each page in memory, so that is half the size of the page's header. For each block it has a record:
//
//	the filter, folded to 4 bytes, which spares five of six absent sizes their read
//	where the block starts, in 3 bytes
//	its first size, counted from the range's, in as many bytes as the range needs
//
// One more record has the end of the page.
const startAt, firstAt = 4, 7

// IndexBytes is about how much memory a page takes at a relay that has it, with its label and the list of who else has it.
func (p Page) IndexBytes() int64 { return 700 + int64(p.Heads)*10/blockHeads }

// An Index finds the blocks of a size in a page.
type Index struct {
	Range
	count int
	// table has the records, and then the usual signer.
	table []byte
	// hash and halves are the page's. The halves are zero unless its first block has shown them.
	hash   head.Hash
	halves [2]head.Hash
}

func (x *Index) recordBytes() int { return firstAt + max(x.Level+7, 8)/8 }

func (x *Index) appendRecord(filter uint64, start uint32, first int64) {
	var record [firstAt + 8]byte
	binary.LittleEndian.PutUint32(record[:], fold(filter))
	binary.LittleEndian.PutUint32(record[startAt:], start)
	binary.LittleEndian.PutUint64(record[firstAt:], uint64(first-x.Lo()-1))
	x.table = append(x.table, record[:x.recordBytes()]...)
}

func fold(filter uint64) uint32 { return uint32(filter | filter>>32) }

func (x *Index) filter(block int) uint32 {
	return binary.LittleEndian.Uint32(x.table[block*x.recordBytes():])
}

func (x *Index) start(block int) int {
	return int(binary.LittleEndian.Uint32(x.table[block*x.recordBytes()+startAt-1:]) >> 8)
}

// first reads backwards from the record's end, since a record is at least 8 bytes long.
func (x *Index) first(block int) int64 {
	end := (block + 1) * x.recordBytes()
	return x.Lo() + 1 + int64(binary.LittleEndian.Uint64(x.table[end-8:])>>(64-8*(x.recordBytes()-firstAt)))
}

func (x *Index) usual() []byte { return x.table[(x.count+1)*x.recordBytes():] }

// ParseIndex reads the start of a page, and keeps no reference to it.
func ParseIndex(start []byte) (*Index, error) {
	x, err := parseHeader(start, func(Range, head.Hash) {})
	if err != nil || x.count == 0 || x.start(1) > len(start) {
		return x, err
	}
	if b, ok := parseBlock(start[x.start(0):x.start(1)], x.Range, x.usual()); ok && cuts(b.lines, x.Range) {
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
	if !ok || !in.ReadUint16LengthPrefixed(&usual) {
		return nil, ErrDamaged
	}
	x.table = make([]byte, 0, (len(in)/20+1)*x.recordBytes()+len(usual))
	start, least := length, uint64(x.Lo()+1)
	for ; !in.Empty(); x.count++ {
		var first, filter uint64
		var end uint32
		isWhole := in.ReadUint64(&first) && in.ReadUint64(&filter) && in.ReadUint32(&end)
		if !isWhole || end > MaxPage || length+end <= start || first < least || first > uint64(x.Hi()) {
			return nil, ErrDamaged
		}
		x.appendRecord(filter, start, int64(first))
		start, least = length+end, first
	}
	x.appendRecord(0, start, x.Hi())
	x.table = append(x.table, usual...)
	return x, nil
}

// Bytes is the length of the whole page.
func (x *Index) Bytes() int64 { return int64(x.start(x.count)) }

func (x *Index) blocksOf(size int64) (first, end int) {
	// Heads are spread about evenly, and each step of a binary search would miss the processor's cache.
	share := float64(size-x.Lo()) / float64(x.Hi()-x.Lo())
	for first = int(min(max(share, 0), 1) * float64(x.count)); first > 0 && x.first(first-1) >= size; {
		first--
	}
	for first < x.count && x.first(first) < size {
		first++
	}
	for end = first; end < x.count && x.first(end) == size; {
		end++
	}
	if bits := fold(bitsOf(size)); first > 0 && x.filter(first-1)&bits == bits {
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
	data, err := read(int64(x.start(first)), x.start(end)-x.start(first))
	if err != nil {
		return Excerpt{}, err
	}
	return Excerpt{Usual: x.usual(), Blocks: x.appendBlocks(room[:0], data, first, end), index: x}, nil
}

func (x *Index) appendBlocks(blocks [][]byte, data []byte, first, end int) [][]byte {
	for i := first; i < end; i++ {
		length := x.start(i+1) - x.start(i)
		blocks, data = append(blocks, data[:length]), data[length:]
	}
	return blocks
}

// HasChecksums reports whether the bytes are a whole page that no fault has changed. That is far quicker than its digest.
func (x *Index) HasChecksums(page []byte) bool {
	if int64(len(page)) != x.Bytes() {
		return false
	}
	for i, start := 0, 0; i <= x.count; i, start = i+1, x.start(i) {
		if _, ok := cutChecksum(page[start:x.start(i)]); !ok {
			return false
		}
	}
	return true
}
