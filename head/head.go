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
// checkpoint with one signature for each of the log's keys, and nothing else.
//
// Other verifiers pass some heads that break their format, so a log could fork their
// users with one. Such a head is taken too, and has a canonical form of its own.
package head

import (
	"crypto/sha256"
	"encoding/binary"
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
	MaxSize = 64 << 10
	// MaxLongSize is that bound under [Logs.WithOutsized]. The go command takes a
	// text of a million bytes.
	MaxLongSize = 1 << 20
	// MaxRawSize bounds a head with all its signature lines. Sixteen
	// post-quantum cosignatures fit beside an ordinary text.
	MaxRawSize = 128 << 10
	// MaxTreeSize is the largest tree that is not outsized. The arithmetic of tiles overflows above it.
	MaxTreeSize = 1<<62 - 1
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
	tree      fullTree
	key       *key
	log       *Log
	canonical []byte
	unchecked []byte // signature lines: see AsHeld
	textLen   int
	irregular bool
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

// Tree returns [Head.Size] and the signed root.
func (h Head) Tree() Tree { return Tree{N: h.Size(), Hash: h.Root()} }

// Size returns the signed number of entries. Any number above [MaxTreeSize], which only an
// outsized head has, gives MaxTreeSize+1, a size that [CheckConsistency] refuses.
func (h Head) Size() int64 { return int64(min(h.FullSize(), MaxTreeSize+1)) }

// FullSize returns the signed number of entries, however large.
func (h Head) FullSize() uint64 { return h.fields().tree.size }

// Root returns the signed root hash.
func (h Head) Root() Hash { return h.fields().tree.root }

// Bytes returns the canonical checkpoint. The caller must not modify it.
func (h Head) Bytes() []byte { return h.fields().canonical }

// IsOutsized reports whether h is above [MaxSize] or [MaxTreeSize], so that nodes take it only within evidence.
func (h Head) IsOutsized() bool { return len(h.Bytes()) > MaxSize || h.FullSize() > MaxTreeSize }

// Text returns the checkpoint without its signature: the part that witnesses
// cosign. The caller must not modify it.
func (h Head) Text() []byte {
	v := h.fields()
	return v.canonical[:v.textLen:v.textLen]
}

// signature returns the log's first signature, without the key ID.
func (h Head) signature() []byte {
	line, _ := cutLine(h.v.canonical[h.v.textLen+1:])
	_, encoded, _ := cutSignatureLine(line)
	_, sig, _ := decodeSignature(encoded)
	return sig
}

// Timestamp returns the time that the log signed, if it signed one: that of an
// RFC 6962 signature or a cosignature, or of a "Timestamp: N" extension line.
func (h Head) Timestamp() (time.Time, bool) {
	if sth, ok := h.STH(); ok {
		return time.UnixMilli(int64(min(sth.Timestamp, MaxTreeSize))), true
	}
	if !h.IsZero() && h.v.key.isCosigner() {
		if seconds := binary.BigEndian.Uint64(h.signature()); seconds > 0 { // Zero means no time.
			return time.Unix(int64(min(seconds, MaxTreeSize/1000)), 0), true
		}
	}
	return timestampLine(h.Text())
}

func (h Head) String() string {
	return fmt.Sprintf("%q at size %d with root %s", h.Origin(), h.FullSize(), h.Root())
}
