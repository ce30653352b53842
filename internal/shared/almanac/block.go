package almanac

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strconv"

	"golang.org/x/crypto/cryptobyte"

	"keelstone.example/treepollen/head"
)

// A block has a few heads of a page, and all that their proofs need of it, so that a look-up is one read.
//
//	count            1 byte
//	for each head    the size, as a varint above the last; the signer, with 2 bytes of length, or none for
//	                 the page's usual one; the signature, likewise
//	row              the hashes of those proofs, each once, in the order of walk (row.go)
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

func appendText(b []byte, origin string, tree head.Tree) []byte {
	b = strconv.AppendInt(append(append(b, origin...), '\n'), tree.N, 10)
	return append(base64.StdEncoding.AppendEncode(append(b, '\n'), tree.Hash[:]), '\n')
}

func (l line) checkpoint(origin string, root head.Hash) []byte {
	b := make([]byte, 0, len(origin)+len(l.signer)+len(l.signature)*4/3+72)
	b = append(appendText(b, origin, head.Tree{N: l.size, Hash: root}), l.signer...)
	return append(base64.StdEncoding.AppendEncode(b, l.signature), '\n')
}

// lineOf fails for a checkpoint that is spelled in an unusual way.
func lineOf(checkpoint []byte, origin string, tree head.Tree) (line, bool) {
	rest := bytes.TrimPrefix(checkpoint, appendText(nil, origin, tree))
	space := bytes.LastIndexByte(rest, ' ') + 1
	signature, err := base64.StdEncoding.AppendDecode(nil, rest[space:])
	l := line{tree.N, rest[:space], signature}
	return l, err == nil && space > 0 && bytes.Equal(l.checkpoint(origin, tree.Hash), checkpoint)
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
	for _, part := range walk(nil, r, lines) {
		hash, known := hashOf(part)
		b, whole = append(b, hash[:]...), whole && known
	}
	return appendChecksum(b, start), whole
}

// block points into the bytes that it was parsed from.
type block struct {
	Range
	lines []line
	row   []byte
}

func parseBlock(data []byte, r Range, usual []byte) (block, bool) {
	return parseBlockIn(make([]line, blockHeads), data, r, usual) // This is inlined, so the lines may stay on the caller's stack.
}

func parseBlockIn(room []line, data []byte, r Range, usual []byte) (b block, ok bool) {
	content, ok := cutChecksum(data)
	in, count := cryptobyte.String(content), uint8(0)
	if !ok || !in.ReadUint8(&count) || count > blockHeads {
		return b, false
	}
	b, last := block{Range: r, lines: room[:count]}, r.Lo()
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
