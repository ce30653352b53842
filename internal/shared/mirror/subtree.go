package mirror

import "keelstone.example/treepollen/head"

// Subtree returns the hash of the entries from lo up to hi, which must be a node of the tree of size hi.
func (m *Mirror) Subtree(lo, hi int64) (head.Hash, bool) {
	if v := m.view.Load(); v.shows(hi) {
		return v.reader().hash(span{lo, hi})
	}
	return head.Hash{}, false
}
