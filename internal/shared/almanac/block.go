package almanac

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strconv"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/head"
)

// A block has a few heads of a page, and all that their proofs need of it, so that a look-up is one read.
//
//	count            1 byte
//	for each head    the size, as a varint above the last; the signer, with 2 bytes of length, or none for
//	                 the page's usual one; the signature, likewise
//	row              the hashes of the largest subtrees of the page that no size cuts, left to right
//	CRC-32C
//
// A root is left out, since the hashes give it.
const blockHeads = 8

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func appendChecksum(data []byte, from int) []byte {
	return binary.BigEndian.AppendUint32(data, crc32.Checksum(data[from:], castagnoli))
}

func cutChecksum(data []byte) (content []byte, ok bool) {
	end := len(data) - crc32.Size
	if end < 0 {
		return nil, false
	}
	return data[:end], binary.BigEndian.Uint32(data[end:]) == crc32.Checksum(data[:end], castagnoli)
}

// A line is a checkpoint without its origin and root.
type line struct {
	size int64
	// signer is all between the root's line and the last signature: mostly a blank line and a key's name.
	signer, signature []byte
}

func appendText(b, origin []byte, tree head.Tree) []byte {
	b = strconv.AppendInt(append(append(b, origin...), '\n'), tree.N, 10)
	return append(base64.StdEncoding.AppendEncode(append(b, '\n'), tree.Hash[:]), '\n')
}

func (l line) checkpoint(origin []byte, root head.Hash) []byte {
	b := make([]byte, 0, len(origin)+len(l.signer)+2*len(l.signature)+80)
	b = append(appendText(b, origin, head.Tree{N: l.size, Hash: root}), l.signer...)
	return append(base64.StdEncoding.AppendEncode(b, l.signature), '\n')
}

// lineOf fails for a checkpoint that is spelled in an unusual way.
func lineOf(checkpoint, origin []byte, tree head.Tree) (line, bool) {
	rest := bytes.TrimPrefix(checkpoint, appendText(nil, origin, tree))
	space := bytes.LastIndexByte(rest, ' ') + 1
	signature, err := base64.StdEncoding.AppendDecode(nil, rest[space:])
	l := line{tree.N, rest[:space], signature}
	return l, err == nil && space > 0 && bytes.Equal(l.checkpoint(origin, tree.Hash), checkpoint)
}

// fold computes the hash of r from those of its row, and shows visit every subtree on the way.
func fold(r Range, lines []line, row func(Range) head.Hash, visit func(Range, head.Hash)) (hash head.Hash) {
	for len(lines) > 0 && lines[0].size <= r.Lo() {
		lines = lines[1:]
	}
	if len(lines) == 0 || lines[0].size >= r.Hi() {
		hash = row(r)
	} else {
		left, right := r.Halves()
		hash = tlog.NodeHash(fold(left, lines, row, visit), fold(right, lines, row, visit))
	}
	visit(r, hash)
	return hash
}

func appendSized(b, field []byte) []byte {
	return append(binary.BigEndian.AppendUint16(b, uint16(len(field))), field...)
}

func appendBlock(b []byte, r Range, usual []byte, lines []line, hashOf HashSource) (_ []byte, whole bool) {
	start, last := len(b), r.Lo()
	b, whole = append(b, byte(len(lines))), true
	for _, l := range lines {
		if bytes.Equal(l.signer, usual) {
			l.signer = nil
		}
		b, last = appendSized(appendSized(binary.AppendUvarint(b, uint64(l.size-last)), l.signer), l.signature), l.size
	}
	fold(r, lines, func(part Range) head.Hash {
		hash, known := hashOf(part)
		b, whole = append(b, hash[:]...), whole && known
		return hash
	}, func(Range, head.Hash) {})
	return appendChecksum(b, start), whole
}

// block points into the bytes that it was parsed from.
type block struct {
	Range
	lines []line
	row   []byte
}

func parseBlock(data []byte, r Range, usual []byte) (b block, ok bool) {
	content, ok := cutChecksum(data)
	in, count := cryptobyte.String(content), uint8(0)
	if !ok || !in.ReadUint8(&count) || count > blockHeads {
		return b, false
	}
	b, last := block{Range: r, lines: make([]line, count)}, r.Lo()
	for i := range b.lines {
		var signer, signature cryptobyte.String
		step, n := binary.Uvarint(in)
		if n <= 0 || step > uint64(r.Hi()-last) || i == 0 && step == 0 ||
			!in.Skip(n) || !in.ReadUint16LengthPrefixed(&signer) || !in.ReadUint16LengthPrefixed(&signature) {
			return b, false
		}
		if last += int64(step); signer.Empty() {
			signer = usual
		}
		b.lines[i] = line{last, signer, signature}
	}
	b.row = in
	return b, true
}

func (b block) has(size int64) bool {
	return slices.ContainsFunc(b.lines, func(l line) bool { return l.size == size })
}

// unfold shows visit every subtree, and reports whether they add up to root.
func (b block) unfold(root head.Hash, visit func(Range, head.Hash)) bool {
	row, whole := cryptobyte.String(b.row), true
	got := fold(b.Range, b.lines, func(Range) (hash head.Hash) {
		whole = row.CopyBytes(hash[:]) && whole
		return hash
	}, visit)
	return whole && row.Empty() && got == root
}
