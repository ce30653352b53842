package mix

import (
	"crypto/rand"
	mathrand "math/rand/v2"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/flow"
	"keelstone.example/treepollen/internal/shared/flow/runner"
	"keelstone.example/treepollen/internal/shared/home"
)

// mostDraws in vain mean that this relay reaches hardly any other. It is then the carrier itself.
const mostDraws = 24

func (m *Mix) allow(at runner.Stage, from string) bool {
	node, _ := m.env.Directory.Get().Node(from)
	return node.Role == directory.Relay && at != runner.Home
}

func (m *Mix) route(to runner.Stage, h head.Head, try runner.Try) string {
	switch {
	case try.Draws >= mostDraws && m.isCutOff():
		return flow.Nowhere
	case to == runner.Carrier:
		return m.drawCarrier(try)
	}
	return m.drawAuditor(h, try)
}

func (m *Mix) drawCarrier(try runner.Try) string {
	// A head that is drawn again stays here only if this relay leads on. Or else, cut off, it would
	// gather all its own heads as their carrier, and an auditor would know whose they are.
	isUp := func(name string) bool {
		if name == m.env.Self && try.Draws > 0 {
			return slices.ContainsFunc(*m.upstream.Load(), m.road.IsSteady)
		}
		return m.road.Reaches(name)
	}
	if try.Draws%mostDraws == mostDraws-1 && isUp(m.env.Self) {
		return m.env.Self
	}
	return m.roads.Load().Carrier(m.core.Lot(time.Now()), try, isUp)
}

// drawAuditor takes a head's homes and an upstream node in turn, so a slow one keeps no head for long. It waits for no home's connection.
// A repeat begins upstream: its home may be why it failed, and this relay's own auditors know which homes are well.
func (m *Mix) drawAuditor(h head.Head, try runner.Try) string {
	if m.hasAuditors.Load() {
		homes := m.env.Directory.Get().Shards(directory.Auditor)[home.SpotOf(h.LogID(), h.Size()).Shard()].Present
		for _, name := range homes[(try.Draws+try.Offers*len(homes))%(len(homes)+1):] {
			if m.road.IsOpen(name) {
				return name
			}
		}
	}
	return m.drawUpstream()
}

func (m *Mix) isCutOff() bool { return len(*m.upstream.Load()) == 0 }

// drawUpstream names an auditor or, if there is none in touch, a relay nearer to one, or nobody.
func (m *Mix) drawUpstream() string {
	if names := *m.upstream.Load(); len(names) > 0 {
		return names[mathrand.IntN(len(names))]
	}
	return ""
}

func (m *Mix) lookUpstream() (inReach bool) {
	names, relays := m.hooks.Upstream()
	inReach = len(names) > 0
	if m.hasAuditors.Store(inReach); !inReach {
		names, inReach = relays, m.follower.ReachesAuditor()
	}
	m.upstream.Store(&names)
	return inReach
}

// follow lays new roads for each edition.
func (m *Mix) follow(d *directory.Directory) {
	if d == m.followed {
		return
	}
	m.followed = d
	var names []string
	for _, node := range d.Relays() {
		names = append(names, node.Name)
	}
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // It never fails.
	m.roads.Store(NewRoads(names, runner.RoundCarriers, seed))
}
