package mirror

import "keelstone.example/treepollen/head"

// Only witness calls move the branch of a log that nobody polls. If the proof of one is lost with a
// disk, later proofs pass the tip by. That tip is a loose end, which only the log can tie.

// maxTies bounds the tries for one loose end, which may be on another branch.
const maxTies = 3

type looseEnd struct {
	tree  head.Tree
	tries int
}

// noteLooseEnd records an auditor's tip, which may be one. It needs the lock.
func (m *Mirror) noteLooseEnd(auditor string, tip head.Tree) {
	if m.looseEnds[auditor].tree != tip {
		m.looseEnds[auditor] = looseEnd{tree: tip}
	}
}

// TakeLooseEnd returns a tip, this auditor's or another's, that is not known to be a prefix of h.
// The caller is to ask the log for the proof.
func (m *Mirror) TakeLooseEnd(h head.Head) (loose head.Tree, found bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	b := m.branch
	if b.tip.IsZero() {
		return loose, false
	}
	isLoose := func(tree head.Tree) bool {
		_, known := b.rootAt(tree.N)
		return !known
	}
	if !b.contains(h.Tree()) { // The others' tips can wait until this one moves.
		m.noteLooseEnd(m.set.env.Self, b.tip.Tree())
		isLoose = func(tree head.Tree) bool { return tree == b.tip.Tree() }
	}
	for auditor, end := range m.looseEnds {
		if end.tree.N > 0 && end.tree.N < h.Size() && end.tries < maxTies && (!found || end.tree == loose) && isLoose(end.tree) {
			loose, found = end.tree, true
			m.looseEnds[auditor] = looseEnd{loose, end.tries + 1}
		}
	}
	return loose, found
}
