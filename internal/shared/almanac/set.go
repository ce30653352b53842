package almanac

import (
	"context"
	"errors"
	"slices"
	"sync"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// follow brings a node's contents up to another's.
const follow peer.Method[[]position, updates] = "almanac.follow"

const (
	// A peer may be sent followRate bytes of labels a second. A position counts as positionCost of them.
	followRate, positionCost = 200 << 10, 1 << 10
	// A reply has up to replyBytes, in which an update counts as its labels and proof, and updateBytes for the rest.
	replyBytes, updateBytes = peer.MaxMessage / 8 * 7, 512
)

type position struct {
	Log     head.LogID
	Version Version
	// Tip is the caller's. Unlinked is set if its mirror cannot tell whether the contents lead there.
	Tip      head.Tree
	Unlinked bool `cbor:",omitempty"`
}

type updates struct {
	Logs []update
	// More is set if not all fit.
	More bool `cbor:",omitempty"`
}

// An update without a title has only a bridge for the caller's own contents.
type update struct {
	Log       head.LogID
	Title     *Title         `cbor:",omitempty"`
	Signature []byte         `cbor:",omitempty"`
	Changed   []byte         `cbor:",omitempty"`
	Bridge    *mirror.Bridge `cbor:",omitempty"`
}

// A Set has one node's contents of each log, and keeps them in its store.
type Set struct {
	env      host.Env
	mirrors  *mirror.Set
	shares   *peer.Shares
	contents sync.Map
}

// NewSet reads nothing yet.
func NewSet(env host.Env, mirrors *mirror.Set) *Set {
	return &Set{env: env, mirrors: mirrors, shares: peer.NewShares(followRate, 3*peer.MaxMessage)}
}

// Of returns a log's contents, or nil.
func (s *Set) Of(log head.LogID) *Contents {
	stored, known := s.contents.Load(log)
	if !known {
		stored, _ = s.contents.LoadOrStore(log, load(s.env.Store, log))
	}
	c, _ := stored.(*Contents)
	return c
}

// Put replaces a log's contents, durably. Calls for one log must not overlap.
func (s *Set) Put(log head.LogID, c *Contents) {
	save(s.env.Store, log, s.Of(log), c)
	s.contents.Store(log, c)
}

// Serve lets other nodes follow this one. If await is not nil, each call first waits for it.
func (s *Set) Serve(await func(ctx context.Context, from string) error) {
	follow.Handle(s.env.Mux, func(ctx context.Context, from string, positions []position) (updates, error) {
		if err := s.shares.Wait(ctx, from, len(positions)*positionCost); err != nil {
			return updates{}, err
		}
		if await != nil {
			if err := await(ctx, from); err != nil {
				return updates{}, err
			}
		}
		reply, bytes := s.updatesFor(positions)
		return reply, s.shares.Wait(ctx, from, bytes)
	})
}

func (s *Set) updatesFor(positions []position) (reply updates, bytes int) {
	d, seen := s.env.Directory.Get(), map[head.LogID]bool{}
	for _, p := range positions {
		if seen[p.Log] || !d.Lists(p.Log) {
			continue
		}
		seen[p.Log] = true
		c, m, u := s.Of(p.Log), s.mirrors.Of(p.Log), update{Log: p.Log}
		switch {
		case c == nil || c.Signature == nil || m == nil:
			continue
		case c.Version.Serial > p.Version.Serial:
			u.Title, u.Signature, u.Changed = &c.Title, c.Signature, packLabels(c.changedSince(p.Version))
		case c.Version.Serial < p.Version.Serial || !p.Unlinked:
			continue
		}
		size := updateBytes + len(u.Changed)
		if bridge, ok := m.BridgeTo(c.End.N, p.Tip); ok {
			u.Bridge, size = &bridge, size+len(bridge.Proof)*len(head.Hash{})
		}
		if bytes+size > replyBytes {
			reply.More = true
			break
		}
		if u.Title != nil || u.Bridge != nil {
			reply.Logs, bytes = append(reply.Logs, u), bytes+size
		}
	}
	return reply, bytes
}

// Ask returns another node's news of some logs, and links those contents to the mirrors. It puts none of them in the Set.
func (s *Set) Ask(ctx context.Context, name string, logs []*head.Log) (news []*Contents, more bool, err error) {
	var positions []position
	had := map[head.LogID]*Contents{}
	for _, log := range logs {
		if m := s.mirrors.Of(log.ID()); m != nil {
			tip, _ := m.Tip()
			p := position{Log: log.ID(), Tip: tip.Tree()}
			if c := s.Of(log.ID()); c.Suit(log) {
				had[log.ID()], p.Version, p.Unlinked = c, c.Version, !c.IsOn(m)
			}
			positions = append(positions, p)
		}
	}
	reply, err := follow.Call(ctx, s.env.Net, name, positions)
	for _, u := range reply.Logs {
		i := slices.IndexFunc(positions, func(p position) bool { return p.Log == u.Log })
		if i < 0 { // It was not asked for, or has come before.
			return nil, false, peer.ErrMalformed
		}
		positions = slices.Delete(positions, i, i+1)
		c, bad := s.apply(had[u.Log], u)
		if bad != nil {
			err = errors.Join(err, bad)
			continue
		}
		if m := s.mirrors.Of(u.Log); m != nil && u.Bridge != nil && u.Bridge.From == c.End {
			m.Graft(*u.Bridge)
		}
		news = append(news, c)
	}
	return news, reply.More, err
}

func (s *Set) apply(old *Contents, u update) (*Contents, error) {
	if u.Title == nil && old != nil {
		return old, nil
	}
	changed, ok := unpackLabels(u.Changed)
	if u.Title == nil || u.Title.Log != u.Log || !ok {
		return nil, peer.ErrMalformed
	}
	c := &Contents{Title: *u.Title, Labels: changed, Signature: u.Signature}
	if old != nil && old.Version.Life == c.Version.Life {
		c.Labels = Overlay(old.Labels, changed)
	}
	if !c.IsSigned(s.env.Directory.Get()) {
		return nil, errors.New("no listed auditor has signed an almanac")
	}
	return c, c.checkShape()
}
