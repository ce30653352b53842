package home

import (
	"crypto/sha256"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/mirror"
	"keelstone.example/treepollen/internal/shared/receipt"
	"keelstone.example/treepollen/internal/shared/replica"
)

// Relays are not trusted, so an auditor stamps the copies that it leaves with them. A stamp is
// signed like a receipt, under a name that no head has.
func stampID(b body) head.ID {
	b.Stamp = nil
	return sha256.Sum256(append([]byte("treepollen copy 1\n"), peer.Encode(b)...))
}

const (
	// stampedAtOnce records share a signature, and each has a path to it.
	stampedAtOnce = 16
	maxStamp      = 1024
)

func (k *Keeper) stamp(records []replica.Record) []replica.Record {
	stamped := make([]replica.Record, 0, len(records))
	for part := range slices.Chunk(records, stampedAtOnce) {
		parsed, findings := make([]record, len(part)), make([]receipt.Finding, len(part))
		for i, r := range part {
			parsed[i] = parse(r.Value)
			findings[i].Head = stampID(parsed[i].body)
		}
		for i, stamp := range receipt.Issue(k.env.Self, k.env.Key, findings) {
			parsed[i].Stamp = peer.Encode(stamp)
			stamped = append(stamped, replica.Record{Key: part[i].Key, Value: parsed[i].value()})
		}
	}
	return stamped
}

func (k *Keeper) isStamped(d *directory.Directory, b body) bool {
	stamp, err := decodeStamp(b.Stamp)
	return err == nil && len(b.Stamp) <= maxStamp && k.stamps.VerifyID(d, stampID(b), stamp)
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
