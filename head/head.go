// Package head reads and verifies signed tree heads: a log's signed statement
// of its size and root hash.
//
// The only way to a [Head] is to verify one with [Logs.Open] or an OpenSTH
// method, so code that is given a Head need not ask whether it is genuine.
//
// One statement has many spellings. Anyone can add signature lines, vary the
// spare bits of base64, flip an ECDSA signature or turn a Certificate
// Transparency (CT) head from JSON into a checkpoint, and the log can sign twice.
// Each spelling could mark the client that holds it. So a head's [ID] covers
// only its log and the message that the log signed, and [Head.Bytes] is a
// checkpoint with one signature of the log and nothing else.
package head

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"time"

	"golang.org/x/mod/sumdb/tlog"
)

type (
	// Hash is a node of an RFC 6962 Merkle tree.
	Hash = tlog.Hash
	// Tree is a size and a root.
	Tree = tlog.Tree
	// Proof is an RFC 6962 consistency proof.
	Proof = tlog.TreeProof
)

const (
	// MaxSize bounds a head in canonical form.
	MaxSize = 8 << 10
	// MaxRawSize bounds a head with all its signature lines. Sixteen
	// post-quantum cosignatures fit.
	MaxRawSize = 128 << 10
	// MaxTreeSize is the largest tree. Proof arithmetic overflows above it.
	MaxTreeSize = 1 << 62
)

// ID identifies a head by its log and the message that the log signed.
type ID [32]byte

func (id ID) String() string { return hex.EncodeToString(id[:]) }

func newID(origin string, message []byte) ID {
	buf := make([]byte, 0, 512)
	buf = append(buf, "treepollen head/1\n"...)
	buf = append(append(buf, origin...), '\n')
	return sha256.Sum256(append(buf, message...))
}

// Head is a verified, immutable tree head. Compare heads by their [Head.ID].
// The zero Head is no head, and its methods return zero values.
type Head struct{ v *verified }

type verified struct {
	id        ID
	tree      Tree
	key       *key
	log       *Log
	canonical []byte
	textLen   int
}

// IsZero reports whether h is no head.
func (h Head) IsZero() bool { return h.v == nil }

func (h Head) fields() *verified {
	if h.v == nil {
		return &verified{}
	}
	return h.v
}

// Log returns the log that signed h.
func (h Head) Log() *Log { return h.fields().log }

// Origin returns the name of the log that signed h.
func (h Head) Origin() string {
	if h.IsZero() {
		return ""
	}
	return h.v.log.Origin
}

// LogID returns the ID of the log that signed h.
func (h Head) LogID() LogID {
	if h.IsZero() {
		return LogID{}
	}
	return h.v.log.id
}

// ID returns the identity of h, which all its spellings share.
func (h Head) ID() ID { return h.fields().id }

// Tree returns the signed size and root.
func (h Head) Tree() Tree { return h.fields().tree }

// Size returns the signed number of entries.
func (h Head) Size() int64 { return h.fields().tree.N }

// Root returns the signed root hash.
func (h Head) Root() Hash { return h.fields().tree.Hash }

// Bytes returns the canonical checkpoint. The caller must not modify it.
func (h Head) Bytes() []byte { return h.fields().canonical }

// Text returns the checkpoint without its signature: the part that witnesses
// cosign. The caller must not modify it.
func (h Head) Text() []byte {
	v := h.fields()
	return v.canonical[:v.textLen:v.textLen]
}

// Timestamp returns the time that the log signed, if it signed one: that of an
// RFC 6962 signature, or of a "Timestamp: N" extension line.
func (h Head) Timestamp() (time.Time, bool) {
	if sth, ok := h.STH(); ok {
		return time.UnixMilli(int64(min(sth.Timestamp, MaxTreeSize))), true
	}
	return timestampLine(h.Text())
}

func (h Head) String() string {
	return fmt.Sprintf("%q at size %d with root %s", h.Origin(), h.Size(), h.Root())
}
