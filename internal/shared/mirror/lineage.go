package mirror

import (
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
)

// A branch that begins at a pledge is a bare root, from which no other auditor's hashes hang unless
// that one knows the pledged size. So a pledge carries its lineage: the hashes that lead from
// earlier trees to it.

// Lineage returns the hashes that open l.To at l.From, and at agedSize. If l.To is not on the branch, l must have
// passed Check, and before is the lineage of the last pledge.
func (m *Mirror) Lineage(l Link, before []byte) []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	b, o := m.branch, order{sizes: []int64{l.From.N, m.agedSize()}}
	if len(m.set.OtherAuditors()) < 2 { // Relays' archives must hang from it.
		o.sizes = append(o.sizes, m.legacy())
	}
	if !b.contains(l.To.Tree()) { // A witness call's proof can pass the tip by.
		from, _ := decodeStoredRow(before) // Without one, the proof is all that there is.
		if b.contains(l.From) {
			from = b.row(l.From.N, o)
		}
		b = newBranch(shelf{store: kv.NewMemory()}, newResident())
		b.start(l.To, linkPatch(l))
		if p, ok := from.patch(b); ok {
			b.graft(p)
		}
	}
	return b.row(l.To.Size(), o).stored()
}

// agedSize is a size that is older than any other auditor's tip should be, but newer than all folded heads. It needs the lock.
func (m *Mirror) agedSize() int64 {
	if aged, polled := m.timeline.sizeAt(clock.Now().Add(-min(m.set.timing().Window/2, denseFor))); polled {
		return aged
	}
	return m.began
}

// TakeLineage keeps what hangs from the branch of a Lineage, which need not be verified.
func (m *Mirror) TakeLineage(lineage []byte) {
	m.update(0, func() bool { return m.absorbLineage(lineage) })
}

// absorbLineage needs the lock.
func (m *Mirror) absorbLineage(lineage []byte) bool {
	row, err := decodeStoredRow(lineage)
	if err != nil || m.branch.tip.IsZero() {
		return false
	}
	p, ok := row.patch(m.branch)
	if ok {
		m.branch.absorb(p)
		m.set.gapped.Raise()
	}
	return ok
}
