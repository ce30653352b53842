package mirror

import (
	"maps"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
)

// A log may have lied to any one auditor, so no other auditor moves a tip that polls can move. But a
// log may also have gone back, and then only the others have its later hashes. So a new auditor
// notes their tips, and takes the largest that enough of them share.

// offer is a head that may become the tip, with the verified hashes that lead there.
type offer struct {
	tip    head.Head
	hashes patch
}

func bareOffer(h head.Head) offer { return offer{h, rootPatch(h.Tree())} }

// takesWordOf reports whether one node's word is enough for its tip. It needs the lock.
func (m *Mirror) takesWordOf(source string, tip head.Head) bool {
	return !m.followsLog() && m.disputed[source] != tip.Tree()
}

// followsLog reports whether polls have shown the tip, or are about to move it. It needs the lock.
func (m *Mirror) followsLog() bool {
	log, listed := m.log()
	if _, ahead := m.pledgeAhead(); !listed || !m.set.polls(log) || ahead || len(m.served.answers) == 0 || time.Since(m.served.last) >= m.Patience() {
		return false
	}
	if m.health.Declined && !m.health.Diverged { // The last poll came before the pledge was read.
		return true
	}
	return m.health.Err == "" && (m.branch.tip.IsZero() || m.served.has(m.branch.tip.Tree()))
}

// weigh notes an auditor's offer, and takes the largest that has enough backers. It needs the lock.
func (m *Mirror) weigh(auditor string, latest offer) {
	b := m.branch
	if !b.tip.IsZero() {
		b.openTail(latest.hashes)
		b.absorb(latest.hashes)
		if !m.isNew {
			return
		}
	}
	if m.offers == nil {
		m.offers = map[string]offer{}
	}
	m.offers[auditor] = latest
	m.dropPassedOffers()
	var best offer
	for _, o := range m.offers {
		if (best.tip.IsZero() || o.tip.Size() > best.tip.Size()) && m.backers(o.tip.Tree()) >= m.set.enoughBackers() {
			best = o
		}
	}
	m.takeOffer(best)
}

// LargestOffer returns the largest tree that waits for backers. Its size is 0 if there is none.
func (m *Mirror) LargestOffer() (largest head.Tree) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, o := range m.offers {
		if !m.branch.tip.IsZero() && o.tip.Size() > max(largest.N, m.branch.size()) {
			largest = o.tip.Tree()
		}
	}
	return largest
}

// TakeOffer moves the tip to such a tree, which has found them.
func (m *Mirror) TakeOffer(tree head.Tree) {
	m.update(tree.N, func() bool {
		for _, o := range m.offers {
			if o.tip.Tree() == tree {
				m.takeOffer(o)
				return true
			}
		}
		return false
	})
}

// takeOffer needs the lock.
func (m *Mirror) takeOffer(best offer) {
	switch {
	case best.tip.IsZero():
	case m.branch.tip.IsZero():
		m.isNew = m.moveTip(best, byPeer)
	default:
		m.extendBy(best, nil)
	}
	m.dropPassedOffers()
}

func (m *Mirror) backers(tree head.Tree) (count int) {
	for _, o := range m.offers {
		if o.tip.Size() >= tree.N && o.hashes.contains(tree) {
			count++
		}
	}
	return count
}

// enoughBackers is as many as could make a head pollen, or else all the others, but never one.
func (s *Set) enoughBackers() int {
	return max(min(len(s.OtherAuditors()), s.env.Directory.Get().Quorum()), 2)
}

// dropPassedOffers needs the lock.
func (m *Mirror) dropPassedOffers() {
	maps.DeleteFunc(m.offers, func(_ string, o offer) bool { return o.tip.Size() <= m.branch.size() })
}

// extendBy moves the tip to an offer, if that extends it. Its sender has nothing more to give within held. It needs the lock.
func (m *Mirror) extendBy(o offer, held spanSet) bool {
	grown := span{m.branch.frontier(), o.tip.Size()}
	if !m.moveTip(o, byPeer) {
		return false
	}
	m.gaps.add(grown)
	if m.closeGaps(o.hashes, held); m.gaps.overlaps(grown) {
		m.set.gapped.Raise()
		m.unfilled.Raise()
	}
	return true
}

// noteNovice lets a new auditor stay new across a restart, until [Set.NoteRefilled]. It needs the lock.
func (m *Mirror) noteNovice(batch *kv.Batch) {
	if m.isNew && m.set.options.Auditor && !m.set.refilled.Load() && !m.isNovice() {
		batch.Set(m.shelf.key(kindNovice), nil)
	}
}

func (m *Mirror) isNovice() bool {
	_, noted := m.shelf.store.Get(m.shelf.key(kindNovice))
	return noted
}

// NoteRefilled says that the auditor has taken the others' hashes. A later start is not a new auditor's.
func (s *Set) NoteRefilled() {
	s.refilled.Store(true)
	for _, m := range s.allKept() {
		var batch kv.Batch
		batch.Delete(m.shelf.key(kindNovice))
		m.mu.Lock()
		m.shelf.store.Write(&batch)
		m.mu.Unlock()
	}
}
