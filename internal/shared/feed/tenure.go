package feed

import (
	"context"

	"keelstone.example/treepollen/internal/machine/peer"
)

// maxDropped is how many of the keys that it has dropped a node can still name.
const maxDropped = 1024

// StillHolds is Holds, and says which earlier answers are no longer true. Without keys it waits for no disk.
const StillHolds peer.Method[Inquiry, Holdings] = "feed.still-holds"

// A Tenure is one run of a node, and the number of entries that it has dropped in that run.
// An entry that the node had synced is there until either changes.
type Tenure struct{ Life, Drops uint64 }

// An Inquiry has the tenure that the caller last heard of.
type Inquiry struct {
	Known Tenure
	Keys  []Key `cbor:",omitempty"`
}

// Holdings answers an Inquiry. Held is no older than Tenure.
type Holdings struct {
	Tenure Tenure
	// Dropped has the last of the Tenure's drops. If those go back to the known one, there are no others.
	Dropped []Key  `cbor:",omitempty"`
	Held    []bool `cbor:",omitempty"`
}

// noteDrop needs s.mu.
func (s *Store) noteDrop(key Key) {
	if s.settles != nil && s.settles(key) {
		s.tenure.Drops++
		s.dropped = append(s.dropped[max(len(s.dropped)+1-maxDropped, 0):], key)
	}
}

func (s *Store) changesSince(known Tenure) Holdings {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := Holdings{Tenure: s.tenure}
	if missed := s.tenure.Drops - known.Drops; known.Life == s.tenure.Life && missed <= uint64(len(s.dropped)) {
		h.Dropped = s.dropped[len(s.dropped)-int(missed):]
	}
	return h
}

// serveStillHolds keeps a call without keys out of the peer's count of calls, which a slow disk fills.
func (f *Feed) serveStillHolds(ctx context.Context, from string, q Inquiry) (h Holdings, err error) {
	if h = f.changesSince(q.Known); len(h.Dropped) > 0 {
		err = f.charge(ctx, from, keyCost*len(h.Dropped))
	}
	if err == nil && len(q.Keys) > 0 {
		h.Held, err = counted(f, f.serveHolds)(ctx, from, q.Keys)
	}
	return h, err
}
