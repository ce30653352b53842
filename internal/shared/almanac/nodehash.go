package almanac

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"
	"sync"

	"keelstone.example/treepollen/head"
)

// A hasher gives tlog.NodeHash in about two thirds of its time. Every node's message has the same padding, so that is written once,
// and the hash is SHA-256's state after the two blocks. Package hash promises that the form of a saved state lasts.
type hasher struct {
	digest        savingHash
	blocks, state [2 * sha256.BlockSize]byte
}

type savingHash interface {
	hash.Hash
	encoding.BinaryAppender
}

var hashers = sync.Pool{New: func() any {
	const length = 1 + 2*sha256.Size
	h := new(hasher)
	h.digest, _ = sha256.New().(savingHash)
	h.blocks[0], h.blocks[length] = 1, 0x80
	binary.BigEndian.PutUint64(h.blocks[len(h.blocks)-8:], 8*length)
	return h
}}

func getHasher() *hasher {
	h, _ := hashers.Get().(*hasher)
	return h
}

func (h *hasher) node(left, right head.Hash) head.Hash {
	const magicLength = 4
	copy(h.blocks[1:], left[:])
	copy(h.blocks[1+sha256.Size:], right[:])
	h.digest.Reset()
	h.digest.Write(h.blocks[:])
	state, _ := h.digest.AppendBinary(h.state[:0]) // It never fails.
	return head.Hash(state[magicLength:])
}

// join gives the hash of a subtree that has a size, and its sibling, together.
func (h *hasher) join(subtree, sibling head.Hash, size int64, level int) head.Hash {
	if (size-1)>>level&1 == 1 {
		return h.node(sibling, subtree)
	}
	return h.node(subtree, sibling)
}
