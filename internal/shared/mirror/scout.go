package mirror

import (
	"context"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
)

// Some forks show only against a log's hashes, and the log may go dark. So while a pledge holds the
// tip back, a scout follows the polls: a second mirror, in memory, that is good only for evidence.

// scoutEntries bounds a scout's memory, at 32 bytes for each. After so many it begins again.
const scoutEntries = 1 << 19

func (p *poller) sendScout(ctx context.Context, log *head.Log, h head.Head) {
	scout := p.scout.Load()
	if scout == nil || scout.reached()-scout.Began() > scoutEntries {
		env := p.set.env
		env.Store, env.Mux = kv.NewMemory(), new(peer.Mux)
		scout = &poller{Mirror: NewSet(env, Options{Auditor: true}).open(log)}
		p.scout.Store(scout)
	}
	client := p.source(log) // The two share the log's pace.
	scout.mu.Lock()
	scout.client, scout.clientOf, scout.branch.grown = client, log.Config(), nil
	scout.mu.Unlock()
	_ = scout.advance(ctx, log, h) // The next poll tries again.
	scout.show()
}

// Scouted returns the link from a size to a head that the log has served, but the tip could not follow. It gives no verdict.
func (m *Mirror) Scouted(size int64) (Link, bool) {
	if scout := m.scout.Load(); scout != nil {
		if tip, begun := scout.Tip(); begun && size <= tip.Size() {
			return scout.ownLink(size, tip)
		}
	}
	return Link{}, false
}

// IsHeldBack reports whether the last poll's head was not followed for the sake of a pledge or pin.
func (m *Mirror) IsHeldBack() bool {
	if m.scout.Load() == nil || m.Health().Err == "" {
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	_, ahead := m.pledgeAhead()
	return ahead || !m.KnowsPledge()
}
