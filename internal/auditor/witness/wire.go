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

// batchItems, and checkpoints of batchBytes, fit a message whatever the auditor's name.
const batchItems, batchBytes = 12_000, 256 << 10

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
	// Checkpoint is set if the head may not become pollen yet, so that relays may lack it.
	Checkpoint []byte `cbor:",omitempty"`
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
	newer := w.newerThan(after, logs)
	batch, room := Batch{Next: w.serial}, batchBytes
	for _, c := range newer {
		batch.Items = append(batch.Items, Cosignature{Key: c.key, Line: c.line, Checkpoint: c.checkpoint})
		if room -= len(c.checkpoint); room <= 0 || len(batch.Items) == batchItems {
			batch.Next = c.serial
			break
		}
	}
	return batch, nil
}

// newerThan lists what relays get of some logs, or of all, in order. It needs the lock.
func (w *Witness) newerThan(serial int64, logs map[head.LogID]bool) (newer []cosigned) {
	add := func(log head.LogID, c cosigned) {
		if c.serial > serial && (len(logs) == 0 || logs[log]) {
			newer = append(newer, c)
		}
	}
	for log := range w.offered {
		for _, c := range w.onOffer(log) {
			add(log, c)
		}
	}
	for log, c := range w.largest {
		if indexOf(w.offered[log], c.key) < 0 {
			add(log, c)
		}
	}
	slices.SortFunc(newer, func(a, b cosigned) int { return cmp.Compare(a.serial, b.serial) })
	return newer
}
