package ledger

import (
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/entry"
)

// EvidenceOnTree is EvidenceOn for any head of a tree.
func (l *Ledger) EvidenceOnTree(log head.LogID, tree head.Tree) []byte {
	var found head.Head
	l.with(log, func(p *page) {
		for i := range p.forks.pins {
			for _, h := range p.forks.pins[i].pair {
				if found.IsZero() && h.Tree() == tree {
					found = h
				}
			}
		}
	})
	if found.IsZero() {
		return nil
	}
	return l.EvidenceOn(entry.HeadKey(found))
}
