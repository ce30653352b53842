package entry

import (
	"bytes"
	"errors"

	"github.com/fxamacker/cbor/v2"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/machine/vouched"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// Body is a head as it is published and stored.
type Body struct {
	_          struct{} `cbor:",toarray"`
	Checkpoint []byte
	// Stamp is null, except in a relay's copies for auditors, and in records from a store of format 2.
	Stamp cbor.RawMessage
	// Bridge, if there is one, ties the head to the branch of nodes whose mirrors cannot. It leads
	// from the head, or to it if the log gave the proof as it called a witness.
	Bridge *mirror.Bridge
}

// Encode gives the body of a head.
func Encode(h head.Head, bridge *mirror.Bridge) []byte {
	return peer.Encode(Body{Checkpoint: h.Bytes(), Bridge: bridge})
}

// Decode is the inverse of Encode. It verifies nothing.
func Decode(body []byte) (Body, error) { return peer.Decode[Body](body) }

// ErrWrongKey marks an entry that no honest node would pass on.
var ErrWrongKey = errors.New("an entry is not what its key says")

// IsOtherName reports whether an honest node may have named a body by key, though own is its name here.
// The identity of a head with several signatures follows the first that a node knows. Its log and size do not.
func IsOtherName(key, own feed.Key, signed []byte) bool {
	heads := 1
	if own[0] == KindEvidence {
		heads = 2
	}
	outsized := key == OutsizedEvidenceKey(LogOf(own)) || own == OutsizedEvidenceKey(LogOf(key))
	return bytes.Count(signed, []byte("\u2014 ")) > heads && LogOf(key) == LogOf(own) && (SizeOf(key) == SizeOf(own) || outsized)
}

// PresentKey gives the name that a stored head has under logs, or else the one that it has. It checks no signature.
func PresentKey(logs *head.Logs, stored feed.Entry) feed.Key {
	body, _ := Decode(stored.Body) // One that is damaged has no signers.
	if len(SignersOf(body.Checkpoint)) > 1 {
		if id, listed := logs.Identify(vouched.For(body.Checkpoint)); listed {
			return key(KindHead, LogOf(stored.Key), SizeOf(stored.Key), id)
		}
	}
	return stored.Key
}

// Open verifies the head in an entry, and its bridge. Store it under its [HeadKey], which need not be the entry's.
func Open(logs *head.Logs, e feed.Entry) (head.Head, *mirror.Bridge, error) {
	return OpenKnown(logs, e, head.Head{})
}

// OpenKnown is Open, but checks no signature if the entry has the very bytes of h, which logs have verified.
func OpenKnown(logs *head.Logs, e feed.Entry, h head.Head) (head.Head, *mirror.Bridge, error) {
	body, err := Decode(e.Body)
	if err == nil && (h.IsZero() || !bytes.Equal(h.Bytes(), body.Checkpoint)) {
		h, err = logs.Open(body.Checkpoint)
	}
	if err != nil {
		return head.Head{}, nil, err
	}
	if HeadKey(h) != As(KindHead, e.Key) && !IsOtherName(e.Key, HeadKey(h), body.Checkpoint) {
		return head.Head{}, nil, ErrWrongKey
	}
	if b := body.Bridge; b != nil && (b.From != h.Tree() && b.To != h.Tree() || b.Check() != nil) {
		return head.Head{}, nil, ErrWrongKey
	}
	return h, body.Bridge, nil
}

// Outdates reports whether a checkpoint verifies, and the stored copy of its head is under a key that logs lack.
// A head's key leaves out the signature, so such a copy must give way.
func Outdates(logs *head.Logs, checkpoint []byte, stored feed.Entry) bool {
	if len(stored.Body) == 0 || bytes.Contains(stored.Body, checkpoint) {
		return false
	}
	if _, _, err := Open(logs, stored); !Unverifiable(err) {
		return false
	}
	_, err := logs.Open(checkpoint)
	return err == nil
}

// TreeOf reads the size and root of the head in a stored entry, without checking its signature
// again. It is for decisions that accuse nobody.
func TreeOf(e feed.Entry) (head.Tree, bool) {
	body, err := Decode(e.Body)
	_, tree, ok := Claim(body.Checkpoint)
	return tree, ok && err == nil
}

// Unverifiable reports whether err only says that this node cannot verify a head. That is no
// forgery: directories change, and so does what a release takes for well formed.
func Unverifiable(err error) bool {
	refusal, ok := errors.AsType[*head.Refusal](err)
	return ok && refusal.Reason != head.BadSignature
}
