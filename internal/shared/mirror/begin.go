package mirror

import (
	"context"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
)

const (
	// inheritLimit is how long Inherit waits for one auditor.
	inheritLimit = 2 * time.Second
	// pledgeWait is how long the first poll waits if the mirror has a tip. It could not move that yet.
	pledgeWait = 3 * time.Second
)

// An auditor keeps to its branch, so one on an empty or old disk must not take the first that it
// is shown. A tip moves only once the auditor has read its last pledge, and only along that.

// ExpectPledges makes each mirror wait for Resume. Call it before Run.
func (s *Set) ExpectPledges() { s.expectsPledges.Store(true) }

// AwaitsPledge reports whether the mirror waits for Resume.
func (m *Mirror) AwaitsPledge() bool {
	select {
	case <-m.resumed:
		return false
	default:
		return m.set.expectsPledges.Load()
	}
}

// Resume ends the wait. It must not be called concurrently.
func (m *Mirror) Resume() {
	if m.AwaitsPledge() {
		close(m.resumed)
	}
}

// Bind makes the branch go through a tree, in place of the last one. Size 0 binds nothing. If a head of the tree
// verifies, a branch begins there, and else Adopt takes no head of another tree. The lineage need not be verified.
func (m *Mirror) Bind(tree head.Tree, signed head.Head, lineage []byte) {
	if m.IsUnbound() && m.hasBegun() {
		return
	}
	m.update(head.MaxTreeSize, func() bool { return tree.N > 0 && signed.IsZero() && m.restoreUnpinned(tree) })
	m.bind(tree, signed, lineage)
}

func (m *Mirror) bind(tree head.Tree, signed head.Head, lineage []byte) {
	m.mu.Lock()
	if m.unsigned.Swap(nil) != nil {
		m.anchor = head.Tree{}
	}
	if m.lineage = lineage; signed.IsZero() && tree.N > 0 {
		m.anchor = tree
		m.unsigned.Store(&tree)
		m.pledged.Store(nil)
	}
	m.mu.Unlock()
	if !signed.IsZero() && !m.Adopt(signed) {
		m.pledged.Store(&signed)
	}
	m.TakeLineage(lineage)
}

// Pin is Bind for the directory's pin.
func (m *Mirror) Pin(tree head.Tree) {
	m.mu.Lock()
	m.pins = append(slices.DeleteFunc(m.pins, func(pin head.Tree) bool { return pin == tree }), tree)
	m.mu.Unlock()
	m.bind(tree, head.Head{}, nil)
}

// anchorForOthers leaves out a bare pin. They have their own directory, and must not keep a pin that it has taken back.
func (m *Mirror) anchorForOthers() head.Tree {
	tree := m.Anchor()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.shown.IsZero() && slices.Contains(m.pins, tree) {
		return head.Tree{}
	}
	return tree
}

// NotePledgesRead says that the mirrors have been given the last pledge, and not just those found so far.
func (s *Set) NotePledgesRead() { s.pledgesRead.Store(true) }

// MayLackPledges reports whether this auditor may have cosigned more than its mirrors know.
func (s *Set) MayLackPledges() bool { return s.expectsPledges.Load() && !s.pledgesRead.Load() }

// anchorAt notes a tree that this auditor has pledged, or that another follows. The pledge counts, or else the largest.
func (m *Mirror) anchorAt(tree head.Tree) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if pledged := m.unsigned.Load(); pledged != nil {
		m.anchor = *pledged
	} else if tree.N > m.anchor.N && tree.N <= head.MaxTreeSize {
		m.anchor = tree
	}
}

// Anchor returns the tree that the branch must go through, even if no listed key has signed it.
// Its size is 0 if this node knows of no branch.
func (m *Mirror) Anchor() head.Tree {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.shown.IsZero() {
		return m.shown.Tree()
	}
	return m.anchor
}

// pledgeAhead returns the pledged tree, and whether an old or empty disk has left the tip below it. It needs the lock.
func (m *Mirror) pledgeAhead() (tree head.Tree, ahead bool) {
	if pledged := m.pledged.Load(); pledged != nil {
		tree = pledged.Tree()
	} else if unsigned := m.unsigned.Load(); unsigned != nil {
		tree = *unsigned
	}
	return tree, tree.N > m.branch.size()
}

// keepsPledge reports whether the tip may move by p, which may come from an auditor on another branch. It needs the lock.
func (m *Mirror) keepsPledge(p patch) bool {
	if log, listed := m.log(); listed && log.URL == "" && len(m.set.env.Directory.Get().Authors()) == 1 {
		return true // Only its own witness calls can have given p.
	}
	pledged, ahead := m.pledgeAhead()
	return m.KnowsPledge() && (!ahead || p.contains(pledged))
}

// KnowsPledge reports whether the mirror is bound by all that this auditor has cosigned.
func (m *Mirror) KnowsPledge() bool { return !m.AwaitsPledge() && !m.set.MayLackPledges() }

// heedPledge keeps a poll from moving the tip to a head that may be off the pledge. The scout follows that instead.
func (p *poller) heedPledge(ctx context.Context, log *head.Log, h head.Head) error {
	knew := p.KnowsPledge()
	if p.fitsPledge(ctx, h.Tree()) {
		return nil
	}
	if p.sendScout(ctx, log, h); !knew {
		return errPledgeUnread
	}
	return errOffPledge
}

func (p *poller) fitsPledge(ctx context.Context, tree head.Tree) bool {
	if !p.KnowsPledge() { // This is read first: pledges reach the mirrors before they count as read.
		return false
	}
	p.mu.Lock()
	pledged, ahead := p.pledgeAhead()
	p.mu.Unlock()
	if !ahead {
		p.scout.Store(nil)
	}
	return !ahead || p.AreLinked(ctx, pledged, tree)
}

// SetOffPledge says whether the branch conflicts, or cannot be linked, with what this auditor's key has cosigned.
func (m *Mirror) SetOffPledge(off bool) { m.offPledge.Store(off) }

// IsOffPledge reports that of a log. Its branch is then good only for evidence.
func (s *Set) IsOffPledge(log head.LogID) bool {
	m := s.Of(log)
	return m != nil && m.offPledge.Load()
}

// Repledge replaces the pledged head by one that is known to extend it.
func (m *Mirror) Repledge(h head.Head) { m.pledged.Store(&h) }

// awaitPledge holds back a mirror without a tip. It reports whether ctx is still alive.
func (m *Mirror) awaitPledge(ctx context.Context) bool {
	if _, begun := m.Tip(); !begun && m.AwaitsPledge() {
		select {
		case <-m.resumed:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// awaitPledges also holds back the mirrors that have a tip, which may be a backup's.
func (s *Set) awaitPledges(ctx context.Context) {
	for slices.ContainsFunc(s.allKept(), (*Mirror).AwaitsPledge) {
		if !clock.Sleep(ctx, recheck) {
			return
		}
	}
}

// Inherit begins the mirrors that have no pledge either at the tips of other auditors.
func (s *Set) Inherit(ctx context.Context, auditors []string, mirrors []*Mirror) {
	for _, m := range mirrors {
		m.awaitPledge(ctx)
	}
	var asking sync.WaitGroup
	for _, name := range auditors {
		asking.Go(func() { s.inheritFrom(ctx, name, slices.Clone(mirrors)) })
	}
	asking.Wait()
}

func (s *Set) inheritFrom(ctx context.Context, auditor string, left []*Mirror) {
	ctx, cancel := context.WithTimeout(ctx, inheritLimit)
	defer cancel()
	// One reply may not have room for every log.
	for moved := true; moved; {
		left = slices.DeleteFunc(left, func(m *Mirror) bool { return !m.view.Load().shown.IsZero() })
		open, reply, err := s.call(ctx, auditor, left, false)
		if err == nil {
			moved, err = s.takeReply(auditor, left, open, reply)
		}
		if err != nil {
			return
		}
	}
}
