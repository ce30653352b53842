package mirror

import (
	"context"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
)

// The stored tiles hang from the tip's right edge. If an edition leaves an auditor unable to go on from
// its tip, it sets that edge aside. Once the log has linked it to the next branch, the tiles hang again.

func (m *Mirror) asides() []rightEdge { return m.shelf.asides() }

func (s shelf) asides() []rightEdge {
	data, _ := s.store.Get(s.key(kindAside))
	asides, _ := peer.Decode[[]rightEdge](data) // Having none is normal.
	return asides
}

// setAside moves the stored edge out of the way of the next branch. An unpinned tip stays stored until that begins.
func (m *Mirror) setAside(end tail) {
	if m.set.options.Auditor {
		var batch kv.Batch
		edge := rightEdge{m.stored.edge, end}
		others := slices.DeleteFunc(m.asides(), edge.equal)
		batch.Set(m.shelf.key(kindAside), peer.Encode(append(others, edge)))
		if m.unpinned == nil {
			batch.Delete(m.shelf.key(kindState))
		}
		m.shelf.store.Write(&batch)
	}
}

// A linker gets the links to the edges that were set aside, and to the pin, without which no new auditor could take this branch.
type linker struct {
	*Mirror
	// unhung has the edges that do not hang from the branch of that epoch yet.
	unhung []rightEdge
	epoch  int
}

func (l *linker) run(ctx context.Context) {
	var failing backoff
	for {
		if now := l.Epoch(); now != l.epoch {
			l.unhung, l.epoch, failing = l.asides(), now, backoff{}
		}
		log, listed := l.log()
		if !listed {
			return
		}
		l.unhung = slices.DeleteFunc(l.unhung, func(edge rightEdge) bool { return l.hang(ctx, edge) })
		tip, begun := l.Tip()
		l.awaitsLink.Store(slices.ContainsFunc(l.unhung, func(edge rightEdge) bool {
			if !begun { // A retired log, or a key that the directory has forgotten, holds nothing up.
				return !log.Retired && l.set.hasChangedKeys(log)
			}
			return log.URL != "" && edge.Tail.Span.Hi <= tip.Size() // A larger one may be a thief's.
		}))
		isDone := l.linkTo(ctx, log.Pin) && len(l.unhung) == 0
		failing.note(begun && !isDone)
		if isDone || !l.unlinked.raised.Wait(ctx, max(l.set.timing().Poll, failing.left())) {
			return
		}
	}
}

// HangAsides makes at once the try that the linker repeats.
func (m *Mirror) HangAsides(ctx context.Context) {
	for _, edge := range m.asides() {
		m.hang(ctx, edge)
	}
}

func (s *Set) hasChangedKeys(log *head.Log) bool {
	known, _ := s.env.Directory.Get().Known().ByID(log.ID())
	return known != nil && len(known.Config().Keys) > len(log.Config().Keys)
}

// linkTo reports whether the branch has a root at the size of a tree, if need be from the log.
func (m *Mirror) linkTo(ctx context.Context, tree head.Tree) bool {
	if _, known := m.RootAt(tree.N); known || tree.N == 0 {
		return true
	}
	if log, listed := m.log(); !listed || log.URL == "" {
		return false
	}
	return m.Fetch(ctx, tree) == nil
}

// hang reports whether the branch now has as much of an edge as it ever will.
func (m *Mirror) hang(ctx context.Context, edge rightEdge) bool {
	size := edge.Tail.Span.Hi
	p, ok := edge.patch(size)
	if !ok {
		return true
	}
	root, _ := p.hash(span{0, size})
	isLinked := m.linkTo(ctx, head.Tree{N: size, Hash: root})
	isLinked = m.linkShared(ctx, p, subtrees(edge.Tail.Span.Lo)) && isLinked
	m.update(0, func() bool {
		if m.branch.tip.IsZero() {
			return false
		}
		m.branch.grown.add(span{0, min(size, m.branch.size()) + 1}) // Stored tiles may hang again without a graft.
		return m.branch.graft(p)
	})
	return isLinked
}

// linkShared links an earlier branch's subtrees from left to right, and descends into the first that
// this branch does not share. So all below the fork hangs again. It adds the tiles on its way to old,
// and reports whether the log gave each link.
func (m *Mirror) linkShared(ctx context.Context, old patch, spans []span) bool {
	for _, s := range spans {
		root, known := old.hash(span{0, s.Hi})
		if !known {
			return true
		}
		if tip, _ := m.Tip(); s.Hi <= tip.Size() && !m.linkTo(ctx, head.Tree{N: s.Hi, Hash: root}) {
			m.wantFromCall(s.Hi)
			return false
		}
		if own, known := m.RootAt(s.Hi); known && own == root {
			continue
		}
		if s.len() == 1 {
			return true
		}
		left, right := s.split()
		if at, _ := left.locate(); old.tiles[at] == nil {
			hash, _ := old.hash(s)
			if t := m.shelf.tileWithRoot(at, hash); t != nil {
				old.tiles[at] = t
			}
		}
		return m.linkShared(ctx, old, []span{left, right})
	}
	return true
}

// tileWithRoot finds a finished tile of any branch, or returns nil.
func (s shelf) tileWithRoot(at place, root head.Hash) *tile {
	for _, key := range [][]byte{s.tileKey(at), s.key(kindOusted, root[:])} {
		data, _ := s.store.Get(key)
		t := decodeTile(data)
		if stored, ok := t.get(rootNode); ok && stored == root {
			return t
		}
	}
	return nil
}

// keepOusted saves the tiles of an earlier branch that are about to be overwritten. Those that a fork
// runs through have true hashes too. It needs the lock.
func (m *Mirror) keepOusted(batch *kv.Batch) {
	if !m.set.options.Auditor || len(m.branch.dirty) == 0 {
		return
	}
	if _, hasAsides := m.shelf.store.Get(m.shelf.key(kindAside)); !hasAsides {
		return
	}
	for at, t := range m.branch.dirty {
		data, _ := m.shelf.tile(at)
		root, _ := t.get(rootNode)
		if old, ok := decodeTile(data).get(rootNode); ok && old != root {
			batch.Set(m.shelf.key(kindOusted, old[:]), data)
		}
	}
}
