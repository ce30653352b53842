package mirror

import (
	"context"
	"errors"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/source"
)

var (
	errNotReached = errors.New("the mirror has no tip of that size yet")
	errOtherLog   = errors.New("the head is not of this mirror's log")
)

// Link shows that To has the tree From as a prefix.
type Link struct {
	From  head.Tree
	To    head.Head
	Proof head.Proof
}

// Check verifies the proof.
func (l Link) Check() error {
	if l.To.IsZero() {
		return errors.New("the link leads to no head")
	}
	return head.CheckConsistency(l.From, l.To.Tree(), l.Proof)
}

// Ask gets from the log the link between h and the tip. The link leads to the
// larger of the two, and its From need not agree with the smaller: that is a
// fork. The log learns the size of h, so only auditors may ask. Ask leaves the
// branch as it is; pass the link to Learn.
func (m *Mirror) Ask(ctx context.Context, h head.Head) (Link, error) {
	if h.IsZero() || h.LogID() != m.shelf.log {
		return Link{}, errOtherLog
	}
	if tip, ok := m.Tip(); ok && h.Size() > tip.Size() {
		return m.AskBetween(ctx, tip.Tree(), h)
	}
	return m.AskPrefix(ctx, h.Tree())
}

// AskPrefix is Ask for a tree that the tip has reached, and that needs no signature.
func (m *Mirror) AskPrefix(ctx context.Context, tree head.Tree) (Link, error) {
	tip, ok := m.Tip()
	if !ok || tree.N > tip.Size() {
		return Link{}, errNotReached
	}
	return m.AskBetween(ctx, tree, tip)
}

// PausedUntil is the end of the last pause that the log asked for.
func (m *Mirror) PausedUntil() time.Time {
	if log, listed := m.log(); listed {
		return m.source(log).PausedUntil()
	}
	return time.Time{}
}

// AskBetween is Ask for any pair, on the branch or not.
func (m *Mirror) AskBetween(ctx context.Context, smaller head.Tree, larger head.Head) (Link, error) {
	log, err := m.askable()
	if err != nil {
		return Link{}, err
	}
	if larger.IsZero() || larger.LogID() != m.shelf.log {
		return Link{}, errOtherLog
	}
	if link, ok := m.ownLink(smaller.N, larger); ok {
		return link, nil
	}
	from, proof, err := m.source(log).Link(ctx, smaller, larger.Tree())
	if err != nil {
		return Link{}, err
	}
	return Link{From: from, To: larger, Proof: proof}, nil
}

// AskLatest returns the head that the log serves, and changes nothing.
func (m *Mirror) AskLatest(ctx context.Context) (head.Head, error) {
	log, err := m.askable()
	if err != nil {
		return head.Head{}, err
	}
	return m.source(log).Latest(ctx, m.set.env.Directory.Get().Logs())
}

func (m *Mirror) askable() (*head.Log, error) {
	log, listed := m.log()
	switch {
	case !m.set.options.Auditor:
		return nil, errors.New("a relay never contacts a log")
	case !listed:
		return nil, errors.New("the log has left the directory")
	}
	return log, nil
}

// Learn takes in a link about public heads, and reports whether its To is on the
// branch now. If To was on it, the link's hashes are kept. If the link shows that
// To extends the tip, the tip moves there. A node that has no tip and never polls
// the log begins its branch at To.
func (m *Mirror) Learn(l Link) bool {
	log, listed := m.log()
	if !listed || l.Check() != nil || l.To.LogID() != log.ID() {
		return false
	}
	return m.update(l.To.Size(), func() bool {
		switch b, from := m.branch, m.branch.size(); {
		case b.tip.IsZero():
			return m.moveTip(offer{l.To, linkPatch(l)}, byProof)
		case l.To.Size() > from:
			if !m.moveTip(offer{l.To, linkPatch(l)}, byProof) {
				return false
			}
			if source.HasTiles(log) {
				m.addGap(span{from, l.To.Size()})
				m.unfilled.Raise()
			}
		case !b.contains(l.To.Tree()):
			return false
		case !b.contains(l.From):
			b.absorb(linkPatch(l))
		}
		return true
	})
}

// Adopt begins the branch at h, which must be public, unless there is a branch or the anchor is another tree.
func (m *Mirror) Adopt(h head.Head) bool {
	if h.IsZero() || h.LogID() != m.shelf.log {
		return false
	}
	return m.update(h.Size(), func() bool { return m.moveTip(bareOffer(h), byChoice) })
}
