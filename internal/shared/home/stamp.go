package home

import (
	"crypto/sha256"

	"github.com/fxamacker/cbor/v2"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/mirror"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// Relays are not trusted, so an auditor stamps the copies that it leaves with them. A stamp is
// signed like a receipt, under a name that no head has.
func stampID(body entry.Body) head.ID {
	body.Stamp = nil
	return sha256.Sum256(append([]byte("treepollen copy 1\n"), peer.Encode(body)...))
}

func (k *Keeper) stamp(copies []feed.Entry) []feed.Entry {
	bodies, findings := make([]entry.Body, len(copies)), make([]receipt.Finding, len(copies))
	for i, e := range copies {
		bodies[i], _ = entry.Decode(e.Body) // The relay verifies it.
		findings[i].Head = stampID(bodies[i])
	}
	stamped := make([]feed.Entry, len(copies))
	for i, stamp := range receipt.Issue(k.env.Self, k.env.Key, findings) {
		bodies[i].Stamp = peer.Encode(stamp)
		stamped[i] = feed.Entry{Key: copies[i].Key, Time: copies[i].Time, Body: peer.Encode(bodies[i])}
	}
	return stamped
}

func (k *Keeper) isStamped(d *directory.Directory, e feed.Entry) bool {
	body, _ := entry.Decode(e.Body)
	stamp, err := decodeStamp(body.Stamp)
	return err == nil && k.stamps.VerifyID(d, stampID(body), stamp)
}

// arrayStamp is a stamp in a store of format 3.
type arrayStamp struct {
	_         struct{} `cbor:",toarray"`
	Auditor   string
	Signature []byte
	Salt      [16]byte
	Index     int64
	Path      mirror.Hashes
	// These only hold their places.
	Held, Bridge, Evidence cbor.RawMessage
}

func decodeStamp(encoded []byte) (receipt.Receipt, error) {
	if s, err := peer.Decode[arrayStamp](encoded); err == nil {
		return receipt.Receipt{Auditor: s.Auditor, Signature: s.Signature, Salt: s.Salt, Index: s.Index, Path: s.Path}, nil
	}
	return peer.Decode[receipt.Receipt](encoded)
}
