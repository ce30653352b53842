package witness

import (
	"context"

	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// Cosignatures gives an auditor's recent cosignatures that are newer than the
// caller's. The request is the Next of the last reply.
const Cosignatures peer.Method[int64, Batch] = "witness.cosignatures/1"

// Batch is the reply to Cosignatures.
type Batch struct {
	_     struct{} `cbor:",toarray"`
	Items []Cosignature
	Next  int64
}

// Cosignature is a signature line for the public head of a key.
type Cosignature struct {
	_    struct{} `cbor:",toarray"`
	Key  feed.Key
	Line []byte
}

func (w *Witness) serveCosignatures(_ context.Context, _ string, after int64) (Batch, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if after > w.serial {
		after = 0 // From a life with another clock.
	}
	batch := Batch{Next: w.serial}
	for _, recent := range w.recent {
		for _, c := range recent {
			if c.serial > after {
				batch.Items = append(batch.Items, Cosignature{Key: entry.HeadKey(c.head), Line: c.line})
			}
		}
	}
	return batch, nil
}
