// Package entry defines what travels on feeds: heads, evidence, and links (the
// proofs that auditors get from logs).
//
// A key is a kind, a log, a tree size and part of a hash, so that one index
// both recognises a copy and lists a log's heads by size.
package entry

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/kv"
	"keelstone.example/treepollen/internal/source"
)

// The kinds of entry. A node skips a kind that it does not know.
const (
	KindEvidence = 'e' // The body is the evidence as JSON.
	KindHead     = 'h' // The body is a Stamped head.
	KindLink     = 'l' // The body is a Stamped head with a Link to it.
)

// Prefix is the start of the keys of one kind and log.
func Prefix(kind byte, log head.LogID) []byte { return kv.Key(kind, log[:]) }

// SizePrefix is the start of the keys of one kind, log and size.
func SizePrefix(kind byte, log head.LogID, size int64) []byte {
	return kv.Key(kind, log[:], kv.Uint(size))
}

func key(kind byte, log head.LogID, size int64, hash [32]byte) (k feed.Key) {
	k[0] = kind
	copy(k[1:], log[:])
	binary.BigEndian.PutUint64(k[9:], uint64(size))
	copy(k[17:], hash[:])
	return k
}

// HeadKey names a head.
func HeadKey(h head.Head) feed.Key { return key(KindHead, h.LogID(), h.Size(), h.ID()) }

// EvidenceKey names evidence by its first head, so that the pieces which many
// nodes build against one head count as copies.
func EvidenceKey(accused head.Head) feed.Key {
	return key(KindEvidence, accused.LogID(), accused.Size(), accused.ID())
}

// LinkKey names a link. Nodes that follow a log's tiles can use a link to any
// recent tip, so for them all links from one tree are copies.
func LinkKey(from head.Tree, to head.Head) feed.Key {
	if source.HasTiles(to.Log()) {
		return key(KindLink, to.LogID(), from.N, from.Hash)
	}
	root := to.Root()
	return key(KindLink, to.LogID(), from.N, sha256.Sum256(slices.Concat(from.Hash[:], kv.Uint(to.Size()), root[:])))
}

// LogOf is the log that a key belongs to.
func LogOf(k feed.Key) head.LogID { return head.LogID(k[1:9]) }

// SizeOf is the tree size in a key.
func SizeOf(k feed.Key) int64 { return int64(binary.BigEndian.Uint64(k[9:])) }
