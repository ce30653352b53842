package mirror

import (
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
)

// A branch that begins at a pledge is a bare root, from which no other auditor's hashes hang unless
// that one knows the pledged size. So a pledge carries its lineage: the hashes that lead from
// earlier trees to it.

// Lineage returns the hashes that open a tree of the branch at an earlier size, and at one that
// is older than any other auditor's tip should be, but newer than all folded heads.
func (m *Mirror) Lineage(tree head.Tree, earlier int64) []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.branch.tip.IsZero() || !m.branch.contains(tree) {
		return nil
	}
	aged, polled := m.timeline.sizeAt(clock.Now().Add(-min(m.set.timing().Window/2, denseFor)))
	if !polled {
		aged = m.began
	}
	return peer.Encode(m.branch.row(tree.N, order{sizes: []int64{earlier, aged}}))
}

// TakeLineage keeps what hangs from the branch of a Lineage, which need not be verified.
func (m *Mirror) TakeLineage(lineage []byte) {
	row, err := peer.Decode[Row](lineage)
	if err == nil && m.update(0, func() bool {
		p, ok := row.patch(m.branch)
		if ok = ok && !m.branch.tip.IsZero(); ok {
			m.branch.absorb(p)
		}
		return ok
	}) {
		m.set.gapped.Raise()
	}
}
