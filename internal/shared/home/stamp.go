package home

import (
	"crypto/sha256"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/mirror"
	"keelstone.example/treepollen/internal/shared/receipt"
	"keelstone.example/treepollen/internal/shared/replica"
)

// Relays are not trusted, so an auditor stamps the copies that it leaves with them. A stamp is
// signed like a receipt, under a name that no head has.
type stamp struct {
	Receipt receipt.Receipt `cbor:"r"`
	// Time is the record's, which decides when it goes. A stamp of format 3 has none.
	Time *int64 `cbor:"t"`
}

func stampID(b body, time *int64) head.ID {
	b.Stamp = nil
	data := b.appendTo([]byte("treepollen copy 1\n"))
	if time != nil {
		data = append(data, kv.Uint(*time)...)
	}
	return sha256.Sum256(data)
}

const (
	// stampedAtOnce records share a signature, and each has a path to it.
	stampedAtOnce = 16
	maxStamp      = 1024
)

func (k *Holder) stamp(records []replica.Record) []replica.Record {
	stamped := make([]replica.Record, 0, len(records))
	for part := range slices.Chunk(records, stampedAtOnce) {
		parsed, findings := make([]record, len(part)), make([]receipt.Finding, len(part))
		for i, r := range part {
			parsed[i] = parse(r.Value)
			findings[i].Head = stampID(parsed[i].body, &parsed[i].time)
		}
		for i, signed := range receipt.Issue(k.env.Self, k.env.Key, findings) {
			parsed[i].Stamp = peer.Encode(stamp{signed, &parsed[i].time})
			stamped = append(stamped, replica.Record{Key: part[i].Key, Value: parsed[i].value()})
		}
	}
	return stamped
}

func (k *Holder) stampOf(d *directory.Directory, b body) (s stamp, valid bool) {
	s, err := decodeStamp(b.Stamp)
	return s, err == nil && len(b.Stamp) <= maxStamp && k.stamps.VerifyID(d, stampID(b, s.Time), s.Receipt)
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

func decodeStamp(encoded []byte) (stamp, error) {
	if s, err := peer.Decode[arrayStamp](encoded); err == nil {
		return stamp{Receipt: receipt.Receipt{Auditor: s.Auditor, Signature: s.Signature, Salt: s.Salt, Index: s.Index, Path: s.Path}}, nil
	}
	return peer.Decode[stamp](encoded)
}
