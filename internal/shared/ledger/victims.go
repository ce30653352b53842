package ledger

import (
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/entry"
)

// EvidenceOnTree is EvidenceOn for any head of a tree.
func (l *Ledger) EvidenceOnTree(log head.LogID, tree head.Tree) []byte {
	if h, _ := l.pinnedAt(log, tree); !h.IsZero() {
		return l.EvidenceOn(entry.HeadKey(h))
	}
	return nil
}

// EvidenceAgainstTree is EvidenceOnTree if the other head of the evidence is on this node's branch.
func (l *Ledger) EvidenceAgainstTree(log head.LogID, tree head.Tree) []byte {
	if h, other := l.pinnedAt(log, tree); !h.IsZero() && l.Check(log, other.Tree()) == Consistent {
		return l.EvidenceOn(entry.HeadKey(h))
	}
	return nil
}

func (l *Ledger) pinnedAt(log head.LogID, tree head.Tree) (found, other head.Head) {
	l.with(log, func(p *page) {
		for i := range p.forks.pins {
			for side, h := range p.forks.pins[i].pair {
				if h.Tree() == tree {
					found, other = h, p.forks.pins[i].pair[1-side]
					return
				}
			}
		}
	})
	return found, other
}
