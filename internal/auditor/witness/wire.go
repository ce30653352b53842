package witness

import (
	"cmp"
	"context"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/feed"
)

// Cosignatures gives an auditor's recent cosignatures.
const Cosignatures peer.Method[Wanted, Batch] = "witness.cosignatures"

// batchItems fit a message whatever the auditor's name.
const batchItems = 12_000

// Wanted is the request of Cosignatures.
type Wanted struct {
	// After is the Next of the last reply.
	After int64
	// Logs is empty for all logs.
	Logs []head.LogID `cbor:",omitempty"`
}

// Batch is the reply to Cosignatures.
type Batch struct {
	Items []Cosignature
	Next  int64
}

// Cosignature is a signature line for the public head of a key.
type Cosignature struct {
	Key  feed.Key
	Line []byte
}

func (w *Witness) serveCosignatures(_ context.Context, _ string, wanted Wanted) (Batch, error) {
	after, logs := wanted.After, map[head.LogID]bool{}
	for _, log := range wanted.Logs {
		logs[log] = true
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if after > w.serial {
		after = 0 // From a life with another clock.
	}
	var newer []cosigned
	for log, recent := range w.offered {
		for _, c := range recent {
			if c.serial > after && (len(logs) == 0 || logs[log]) {
				newer = append(newer, c)
			}
		}
	}
	batch := Batch{Next: w.serial}
	if len(newer) > batchItems {
		slices.SortFunc(newer, func(a, b cosigned) int { return cmp.Compare(a.serial, b.serial) })
		newer, batch.Next = newer[:batchItems], newer[batchItems-1].serial
	}
	for _, c := range newer {
		batch.Items = append(batch.Items, Cosignature{Key: c.key, Line: c.line})
	}
	return batch, nil
}
