// Package entry defines what auditors publish: heads, evidence, and notices about logs.
//
// A key is a kind, a log, a number and part of a hash, so that one index both recognises a
// copy and lists a log's heads by size.
package entry

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/feed"
)

// The kinds of entry. A node skips a kind that it does not know.
const (
	KindEvidence = 'e' // The body is the evidence as JSON.
	KindHead     = 'h' // The body is a Body.
	// KindPolled is a head that its log served to the publisher. It is stored as KindHead.
	KindPolled = 'p'
	// KindRefused is a head with the proof from a witness call that was refused. Such a proof may
	// show a fork, but must move no branch, so it has a kind of its own.
	KindRefused = 'n'
	// KindRate reports a log for tagging. Its number is the time, and its body the keys of the heads.
	KindRate = 'r'
	// KindWithheld says that the log has long failed to prove the head of the same name.
	KindWithheld = 'w'
	// KindCleared says that a head which was unresolved is at its homes, with its proof. The
	// body is a tree that the proof shows to extend the head. It is not stored.
	KindCleared = 'c'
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

// OutsizedEvidenceKey names any evidence with an outsized head, so that a log has one such piece at most.
// It comes before the log's other pieces, since no fork has size 0.
func OutsizedEvidenceKey(log head.LogID) feed.Key { return key(KindEvidence, log, 0, [32]byte{}) }

// RateKey names a report of tagging.
func RateKey(log head.LogID, at time.Time, body []byte) feed.Key {
	return key(KindRate, log, at.Unix(), sha256.Sum256(body))
}

// As gives the key of another kind with the same name.
func As(kind byte, k feed.Key) feed.Key {
	k[0] = kind
	return k
}

// LogOf is the log that a key belongs to.
func LogOf(k feed.Key) head.LogID { return head.LogID(k[1:9]) }

// SizeOf is the tree size in a key.
func SizeOf(k feed.Key) int64 { return int64(binary.BigEndian.Uint64(k[9:])) }
