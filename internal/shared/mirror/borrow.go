package mirror

import (
	"context"
	"encoding/binary"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/source"
)

// A tile of level 1 lies above the ranges of many homes, and each of them needs it. In a cold network of 80 auditors
// those repeats are two fifths of all requests. So while a log limits its rate, one auditor fetches each such tile, and lends it.
// Without a limit they all ask the log, which is quicker and cheaper than a call.

// borrowTile gives the hashes of an old tile of level 1, or none.
const borrowTile peer.Method[tileRequest, []byte] = "mirror.tile"

const (
	// lendTimeout outlasts the lender's wait for its turn at the log.
	lendTimeout = 8 * time.Second
	// lenderRest is how long an auditor is not asked after it has failed to answer.
	lenderRest = time.Minute
)

type tileRequest struct {
	Log   head.LogID
	Index int64
}

// lenderOf names the other auditor that fetches a tile, or else nobody.
func (m *Mirror) lenderOf(at place) string {
	auditors := m.set.env.Directory.Get().Auditors()
	if len(auditors) == 0 {
		return ""
	}
	name := auditors[(binary.BigEndian.Uint64(m.shelf.log[:])+uint64(at.index))%uint64(len(auditors))].Name
	stored, _ := m.set.silentLenders.Load(name)
	if failed, _ := stored.(time.Time); name == m.set.env.Self || time.Since(failed) < lenderRest {
		return ""
	}
	return name
}

// isLent reports whether a tile is one that auditors lend. It needs the lock.
func (m *Mirror) isLent(at place) bool { return at.level == 1 && at.entries().Hi <= m.began }

// borrow spools a tile from its lender, and reports whether that fits the branch.
func (m *Mirror) borrow(ctx context.Context, at place) bool {
	lender := m.lenderOf(at)
	root, known := m.view.Load().reader().node(at.parent(), at.slot())
	if lender == "" || !known {
		return false
	}
	call, cancel := context.WithTimeout(ctx, lendTimeout)
	defer cancel()
	slots, err := borrowTile.Call(call, m.set.env.Net, lender, tileRequest{m.shelf.log, at.index})
	if err != nil && ctx.Err() == nil {
		m.set.silentLenders.Store(lender, time.Now())
	}
	return len(slots) == source.TileBytes && m.set.spool.put(m.shelf.log, at, slots) == root
}

func (s *Set) serveTile(ctx context.Context, from string, request tileRequest) ([]byte, error) {
	m, at := s.Of(request.Log), place{1, request.Index}
	if m == nil || at.index < 0 || at.index >= m.view.Load().edgeOf(at.level).index || !s.copiers.Take(from, 1) {
		return nil, nil
	}
	log, listed := m.log()
	if slots := m.slotsOf(at); slots != nil || !listed || !s.polls(log) || !source.HasTiles(log) {
		return slots, nil
	}
	client := m.source(log)
	m.mu.Lock()
	// The borrower has spent a turn on the tile below, which is of no use without this one.
	flights := m.board(source.Admitted(ctx), m.branch.lacking(at, m.branch.reader().node), m.fetchTile(client))
	m.mu.Unlock()
	_ = m.land(ctx, flights, nil) // The borrower then asks the log itself.
	return m.slotsOf(at), nil
}

// slotsOf returns all the hashes of a finished tile, or nil.
func (m *Mirror) slotsOf(at place) []byte {
	r := m.spoolReader(m.view.Load().branch)
	defer r.close()
	slots := make([]byte, 0, source.TileBytes)
	for n := node(tileWidth); n < 2*tileWidth; n++ {
		hash, known := r.node(at, n)
		if !known {
			return nil
		}
		slots = append(slots, hash[:]...)
	}
	return slots
}
