package mirror

import (
	"context"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
)

const (
	// inheritLimit is how long Inherit waits for one auditor.
	inheritLimit = 2 * time.Second
	// pledgeWait is how long the first poll waits if the mirror has a tip.
	pledgeWait = 3 * time.Second
	// holdLimit ends a poller's wait for its pledge. Some forks show only against a mirror, and must
	// within ten minutes. The keepers may be gone, or the pledged head be a thief's whose key is removed.
	holdLimit = 5 * time.Minute
)

// An auditor never changes branch, so one on an empty or old disk must not take the first that it
// is shown. Its mirrors wait until it has looked for the heads that it cosigned.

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

// Resume ends the wait. The branch begins at the pledged head or goes through it, unless that is zero.
// It may be called again with a pledge that is found later, but not concurrently.
func (m *Mirror) Resume(pledged head.Head) {
	if !pledged.IsZero() && !m.Adopt(pledged) {
		m.pledged.Store(&pledged)
	}
	if m.AwaitsPledge() {
		close(m.resumed)
	}
}

// NotePledgesRead says that the mirrors have been given every pledge, and not just those found so far.
func (s *Set) NotePledgesRead() { s.pledgesRead.Store(true) }

// MayLackPledges reports whether this auditor may have cosigned a log for which it has no branch.
func (s *Set) MayLackPledges() bool { return s.expectsPledges.Load() && !s.pledgesRead.Load() }

// ResumeAt is Resume for a pledged tree whose head no longer verifies. Adopt then takes no head of another tree.
func (m *Mirror) ResumeAt(pledged head.Tree) {
	m.unsigned.Store(&pledged)
	m.anchorAt(pledged)
	m.Resume(head.Head{})
}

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
	pledged, ahead := m.pledgeAhead()
	return !m.AwaitsPledge() && (!ahead || p.contains(pledged)) || len(m.set.env.Directory.Get().Auditors()) == 1
}

// heedPledge keeps a poll from moving the tip to a tree that may be off the pledge, for holdLimit at most.
// Meanwhile the keepers may answer, or another auditor may give the pledged branch.
func (p *poller) heedPledge(ctx context.Context, log *head.Log, tree head.Tree) error {
	if !p.heldSince.IsZero() && time.Since(p.heldSince) >= holdLimit || p.fitsPledge(ctx, log, tree) {
		return nil
	}
	if p.heldSince.IsZero() {
		p.heldSince = time.Now()
	}
	return errOffPledge
}

func (p *poller) fitsPledge(ctx context.Context, log *head.Log, tree head.Tree) bool {
	// This is read first: pledges reach the mirrors before they count as read.
	unread := p.set.MayLackPledges() && !p.set.env.KeyIsNew
	p.mu.Lock()
	pledged, ahead := p.pledgeAhead()
	begun := !p.branch.tip.IsZero()
	p.mu.Unlock()
	if !ahead {
		return begun || !unread
	}
	smaller, larger := pledged, tree
	if tree.N < pledged.N {
		smaller, larger = tree, pledged
	}
	prefix, _, err := p.source(log).Link(ctx, smaller, larger)
	return err == nil && prefix == smaller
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

// SetNewcomer says whether this auditor has yet to learn the others' branches in this run.
func (s *Set) SetNewcomer(is bool) { s.newcomer.Store(is) }

// Inherit begins the mirrors that have no pledge either at the tips of other auditors. It reports
// whether those that are left have no branch there: all have answered, or one that is no newcomer.
func (s *Set) Inherit(ctx context.Context, auditors []string, mirrors []*Mirror) bool {
	for _, m := range mirrors {
		m.awaitPledge(ctx)
	}
	answered, knows := make([]bool, len(auditors)), make([]bool, len(auditors))
	var asking sync.WaitGroup
	for i, name := range auditors {
		asking.Go(func() { answered[i], knows[i] = s.inheritFrom(ctx, name, slices.Clone(mirrors)) })
	}
	asking.Wait()
	return ctx.Err() == nil && (slices.Contains(knows, true) || !slices.Contains(answered, false))
}

func (s *Set) inheritFrom(ctx context.Context, auditor string, left []*Mirror) (answered, knows bool) {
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
			return false, false
		}
		knows = !reply.Newcomer
	}
	return true, knows
}
