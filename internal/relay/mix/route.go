package mix

import (
	"crypto/rand"
	mathrand "math/rand/v2"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/flow"
	"keelstone.example/treepollen/internal/shared/flow/runner"
)

// mostDraws in vain mean that this relay reaches hardly any other. It is then the next hop itself.
const mostDraws = 24

func (m *Mix) allow(at runner.Stage, from string) bool {
	d := m.env.Directory.Get()
	columnOf := func(name string) int {
		return slices.IndexFunc(d.Relays(), func(node directory.Node) bool { return node.Name == name }) % runner.Columns(len(d.Relays()), MaxColumns)
	}
	node, _ := d.Node(from)
	return node.Role == directory.Relay && at != runner.Home && (at != runner.Exit || columnOf(from) == columnOf(m.env.Self))
}

func (m *Mix) route(to runner.Stage, _ head.Head, draws int) string {
	// A head that is drawn again stays here only if this relay leads on. Or else, cut off, it would
	// gather all its own heads as their exit, and an auditor would know whose they are.
	isUp := func(name string) bool {
		if name == m.env.Self && draws > 0 {
			return slices.ContainsFunc(*m.upstream.Load(), m.road.IsSteady)
		}
		return m.road.Reaches(name)
	}
	switch {
	case draws >= mostDraws && m.isCutOff():
		return flow.Nowhere
	case to == runner.Entry:
		return m.drawUpstream()
	case draws%mostDraws == mostDraws-1 && isUp(m.env.Self):
		return m.env.Self
	case to == runner.Carrier:
		return m.roads.Load().Carrier(isUp)
	}
	return m.roads.Load().Exit(isUp)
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
	if inReach = len(names) > 0; !inReach {
		names, inReach = relays, m.follower.ReachesAuditor()
	}
	m.upstream.Store(&names)
	return inReach
}

// follow lays new roads if the relays have changed.
func (m *Mix) follow(d *directory.Directory) {
	if d == m.followed {
		return
	}
	m.followed = d
	same := func(node directory.Node, name string) bool { return node.Name == name }
	if old := m.roads.Load(); old != nil && slices.EqualFunc(d.Relays(), old.relays, same) {
		return
	}
	var names []string
	for _, node := range d.Relays() {
		names = append(names, node.Name)
	}
	if !slices.Contains(names, m.env.Self) { // It has been removed, and has yet to stop.
		names = append(names, m.env.Self)
	}
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // It never fails.
	m.roads.Store(NewRoads(names, slices.Index(names, m.env.Self), MaxColumns, seed))
}
