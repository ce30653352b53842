package mirror

import (
	"time"

	"keelstone.example/treepollen/head"
)

// view is a mirror as of its last write. It never changes, so questions take no
// lock that is held across the disk, and one slow read or write holds up no others.
type view struct {
	*branch
	// shown is the newest tip that is durable. Callers see nothing beyond it.
	shown    head.Head
	timeline timeline
	tips     *agedTips
}

func (v *view) shows(size int64) bool { return !v.shown.IsZero() && size <= v.shown.Size() }

// publish lets questions see what has been written. It needs the lock.
func (m *Mirror) publish() {
	b := *m.branch
	b.dirty, b.grown = nil, nil
	m.view.Store(&view{&b, m.shown, m.timeline, m.tips})
}

// Tip returns the largest head of the branch. It is durable, and every later
// tip extends it, except where Epoch says otherwise.
func (m *Mirror) Tip() (head.Head, bool) {
	tip := m.view.Load().shown
	return tip, !tip.IsZero()
}

// RootAt returns the branch's root at size, if the mirror has the hashes.
func (m *Mirror) RootAt(size int64) (head.Hash, bool) {
	v := m.view.Load()
	switch {
	case !v.shows(size):
		return head.Hash{}, false
	case size == v.shown.Size():
		return v.shown.Tree().Hash, true
	}
	return v.rootAt(size)
}

// Prove returns the consistency proof between two sizes of the branch. It works
// whenever RootAt works for both.
func (m *Mirror) Prove(from, to int64) (head.Proof, bool) {
	if v := m.view.Load(); v.shows(to) {
		return v.prove(from, to)
	}
	return nil, false
}

// ownLink returns the link from size to a head, if that is on the branch and the mirror has the hashes.
func (m *Mirror) ownLink(size int64, to head.Head) (Link, bool) {
	v := m.view.Load()
	if !v.shows(to.Size()) || !v.contains(to.Tree()) {
		return Link{}, false
	}
	b, ok := v.bridge(size, to.Tree())
	return Link{From: b.From, To: to, Proof: b.Proof}, ok
}

// Seen dates a size by this node's own polls, as far as the tip has followed
// them. after is when the largest polled size below size was first seen, and
// before when the smallest above it was. Either is zero if there is no such
// size, and both always are at a relay, which never polls.
func (m *Mirror) Seen(size int64) (after, before time.Time) {
	return m.view.Load().timeline.around(max(size, 0))
}
