package almanac

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// follow brings a node's contents up to an auditor's.
const follow peer.Method[[]position, updates] = "almanac.follow"

// A peer may be sent labelRate labels a second. A position counts as positionCost of them.
const labelRate, positionCost = 2000, 10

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

type update struct {
	Log head.LogID
	// Lease is what is left of it, so that no two clocks need agree.
	Lease     time.Duration
	Title     *Title         `cbor:",omitempty"`
	Signature []byte         `cbor:",omitempty"`
	Changed   []byte         `cbor:",omitempty"`
	Bridge    *mirror.Bridge `cbor:",omitempty"`
}

// A Volume is a log's contents, and the time until which its pages count.
type Volume struct {
	*Contents
	Until time.Time
}

// IsLeased reports whether the pages count now. The process's own clock stands still while the
// machine sleeps, and the wall clock can be set back, so either can end a lease.
func (v Volume) IsLeased() bool {
	now := time.Now()
	return v.Contents != nil && now.Before(v.Until) && now.Unix() <= v.Until.Unix()
}

// A Set is one node's volumes.
type Set struct {
	env     host.Env
	mirrors *mirror.Set
	shares  *peer.Shares
	volumes sync.Map
}

// NewSet returns an empty Set.
func NewSet(env host.Env, mirrors *mirror.Set) *Set {
	return &Set{env: env, mirrors: mirrors, shares: peer.NewShares(labelRate, 4*MaxLabels)}
}

// Of returns a log's volume, whose Contents may be nil.
func (s *Set) Of(log head.LogID) Volume {
	stored, _ := s.volumes.Load(log)
	v, _ := stored.(Volume)
	return v
}

// Put replaces a log's volume.
func (s *Set) Put(log head.LogID, v Volume) { s.volumes.Store(log, v) }

// Serve lets other nodes follow this auditor. A relay waits until the auditor has caught up, or it could take itself for the holder of nothing.
func (s *Set) Serve(caughtUp func(head.LogID) <-chan struct{}) {
	follow.Handle(s.env.Mux, func(ctx context.Context, from string, positions []position) (updates, error) {
		d := s.env.Directory.Get()
		if caller, _ := d.Node(from); caller.Role != directory.Auditor {
			for _, log := range d.Logs().All() {
				select {
				case <-caughtUp(log.ID()):
				case <-ctx.Done():
					return updates{}, ctx.Err()
				}
			}
		}
		return s.serveFollow(ctx, from, positions)
	})
}

// ServeNeighbours lets a relay that reaches no auditor learn from this one what it has promised.
func (s *Set) ServeNeighbours() {
	follow.Handle(s.env.Mux, s.serveFollow)
}

func (s *Set) serveFollow(ctx context.Context, from string, positions []position) (reply updates, err error) {
	if err := s.shares.Wait(ctx, from, len(positions)*positionCost); err != nil {
		return reply, err
	}
	sent, seen := 0, map[head.LogID]bool{}
	for _, p := range positions {
		v, m := s.Of(p.Log), s.mirrors.Of(p.Log)
		if v.Contents == nil || v.Signature == nil || m == nil || seen[p.Log] || p.Version.Life == v.Version.Life && p.Version.Serial > v.Version.Serial {
			continue
		}
		seen[p.Log] = true
		changed := v.changedSince(p.Version)
		if sent+len(changed) > MaxLabels {
			reply.More = true
			continue
		}
		u := update{Log: p.Log, Changed: packLabels(changed)}
		if v.IsLeased() {
			u.Lease = time.Until(v.Until)
		}
		if p.Version != v.Version {
			u.Title, u.Signature = &v.Title, v.Signature
		}
		if p.Version != v.Version || p.Unlinked {
			if bridge, ok := m.BridgeTo(v.End.N, p.Tip); ok {
				u.Bridge = &bridge
			}
		}
		reply.Logs, sent = append(reply.Logs, u), sent+len(changed)
	}
	return reply, s.shares.Wait(ctx, from, sent)
}

// Ask returns another node's volumes of some logs, and links them to the mirrors. It puts none of them in the Set.
func (s *Set) Ask(ctx context.Context, name string, logs []*head.Log) (volumes []Volume, more bool, err error) {
	var positions []position
	had := map[head.LogID]*Contents{}
	for _, log := range logs {
		if m := s.mirrors.Of(log.ID()); m != nil {
			tip, _ := m.Tip()
			p := position{Log: log.ID(), Tip: tip.Tree()}
			if c := s.Of(log.ID()).Contents; c != nil {
				had[log.ID()], p.Version, p.Unlinked = c, c.Version, !c.IsOn(m)
			}
			positions = append(positions, p)
		}
	}
	asked := time.Now()
	call, cancel := context.WithTimeout(ctx, 2*CallLimit)
	defer cancel()
	reply, err := follow.Call(call, s.env.Net, name, positions)
	for _, u := range reply.Logs {
		i := slices.IndexFunc(positions, func(p position) bool { return p.Log == u.Log })
		if i < 0 { // It was not asked for, or has come before.
			return nil, false, peer.ErrMalformed
		}
		positions = slices.Delete(positions, i, i+1)
		c, bad := s.apply(had[u.Log], u)
		if err = errors.Join(err, bad); bad != nil {
			continue
		}
		if m := s.mirrors.Of(u.Log); m != nil && u.Bridge != nil && u.Bridge.From == c.End {
			m.Graft(*u.Bridge)
		}
		volumes = append(volumes, Volume{c, asked.Add(min(u.Lease, Lease))})
	}
	return volumes, reply.More, err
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
		c.Labels = overlay(old.Labels, changed)
	}
	return c, c.check(s.env.Directory.Get())
}
