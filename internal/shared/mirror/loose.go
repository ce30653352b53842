package mirror

import "keelstone.example/treepollen/head"

// Only witness calls move the branch of a log that nobody polls. If the proof of one is lost with a
// disk, later proofs pass the tip by. That tip is a loose end, which only the log can tie.

// maxTies bounds the tries for one loose end, which may be on another branch.
const maxTies = 3

// noAuditor names the loose end that an earlier branch needs.
const noAuditor = ""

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

// wantFromCall makes a loose end with no hash of a size whose root is missing, if the log has no url.
func (m *Mirror) wantFromCall(size int64) {
	if log, listed := m.log(); listed && log.URL == "" {
		m.mu.Lock()
		defer m.mu.Unlock()
		// A proof from a power of two does not hold its root. One from the next size does.
		m.noteLooseEnd(noAuditor, head.Tree{N: size | 1})
	}
}

// TakeLooseEnd returns a tip, this auditor's or another's, that is not known to be a prefix of h.
// The caller is to ask the log for the proof. If the tree has no hash, any root will do.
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
