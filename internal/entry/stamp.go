package entry

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/kv"
	"keelstone.example/treepollen/internal/peer"
)

// Stamp says which node put an entry on the feeds. Every node counts entries
// against their publisher, not against the peer that passed them on, so a flood
// uses up the flooder's quota and nobody else's.
type Stamp struct {
	_         struct{} `cbor:",toarray"`
	Publisher string
	// Hour counts hours since 1970.
	Hour      int64
	Signature []byte
}

// HourOf is the Hour of a moment.
func HourOf(t time.Time) int64 { return t.Unix() / 3600 }

// NewStamp signs for the entry named key.
func NewStamp(publisher string, private []byte, key feed.Key, hour int64) Stamp {
	s := Stamp{Publisher: publisher, Hour: hour}
	s.Signature = ed25519.Sign(private, s.message(key))
	return s
}

// Verify reports whether the holder of public made s for key.
func (s Stamp) Verify(public []byte, key feed.Key) bool {
	return ed25519.Verify(public, s.message(key), s.Signature)
}

func (s Stamp) message(key feed.Key) []byte {
	return slices.Concat([]byte("treepollen stamp 1\n"), key[:], kv.Uint(s.Hour))
}

// Stamped is the body of a head or link entry.
type Stamped struct {
	_          struct{} `cbor:",toarray"`
	Checkpoint []byte
	Stamp      Stamp
	Link       *Link
}

// Link is a consistency proof from a smaller tree to a Stamped checkpoint.
type Link struct {
	_     struct{} `cbor:",toarray"`
	Size  int64
	Root  head.Hash
	Proof head.Proof
}

// Encode gives the entry's body.
func (s Stamped) Encode() []byte { return peer.Encode(s) }

// Decode is the inverse of Encode. It verifies nothing.
func Decode(body []byte) (Stamped, error) { return peer.Decode[Stamped](body) }

// OpenHead verifies the head in a stored record. It fails if the record is
// damaged, or if the directory no longer has the head's key.
func OpenHead(logs *head.Logs, record feed.Record) (head.Head, bool) {
	stamped, err := Decode(record.Body)
	if err != nil {
		return head.Head{}, false
	}
	h, err := logs.Open(stamped.Checkpoint)
	return h, err == nil && HeadKey(h) == record.Key
}

// TreeOf reads the size and root of the head in a stored record, without
// checking its signature again. It is for decisions that show the head to nobody.
func TreeOf(record feed.Record) (tree head.Tree, ok bool) {
	stamped, err := Decode(record.Body)
	lines := bytes.SplitN(stamped.Checkpoint, []byte("\n"), 4)
	if err != nil || len(lines) < 4 {
		return tree, false
	}
	root, err := tlog.ParseHash(string(lines[2]))
	return head.Tree{N: SizeOf(record.Key), Hash: root}, err == nil
}

// LacksKey reports whether err only says that this node's directory does not
// have a head's log or key. That is no forgery: directories change.
func LacksKey(err error) bool {
	refusal, ok := errors.AsType[*head.Refusal](err)
	return ok && refusal.Reason == head.UnknownKey
}
