package plan

import (
	"fmt"
	"slices"
)

// Relays lists the relays, the busiest first.
func (p *Plan) Relays() []*Node { return p.Nodes[:p.Scenario.Network.Relays] }

// Auditors lists the auditors.
func (p *Plan) Auditors() []*Node { return p.Nodes[p.Scenario.Network.Relays:] }

// Names returns the nodes' names.
func Names(nodes []*Node) []string {
	names := make([]string, len(nodes))
	for i, n := range nodes {
		names[i] = n.Name
	}
	return names
}

func (p *Plan) node(name string) (*Node, error) {
	if i := slices.IndexFunc(p.Nodes, func(n *Node) bool { return n.Name == name }); i >= 0 {
		return p.Nodes[i], nil
	}
	return nil, fmt.Errorf("there is no node %q", name)
}

func (p *Plan) log(name string) (*Log, error) {
	if i := slices.IndexFunc(p.Logs, func(l *Log) bool { return l.Name == name }); i >= 0 {
		return p.Logs[i], nil
	}
	return nil, fmt.Errorf("there is no log %q", name)
}

// selectNodes resolves names, ranges such as "relay-[1-5]", zones, places, "relays" and "auditors".
func (p *Plan) selectNodes(patterns []string, known places) ([]*Node, error) {
	chosen := map[*Node]bool{}
	for _, pattern := range patterns {
		names, err := expand(pattern)
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			nodes, err := p.resolve(name, known)
			if err != nil {
				return nil, err
			}
			for _, n := range nodes {
				chosen[n] = true
			}
		}
	}
	return filter(p.Nodes, func(n *Node) bool { return chosen[n] }), nil
}

func (p *Plan) resolve(name string, known places) ([]*Node, error) {
	switch {
	case name == "relays":
		return p.Relays(), nil
	case name == "auditors":
		return p.Auditors(), nil
	case known[name] != nil:
		return known[name], nil
	}
	if zone := filter(p.Nodes, func(n *Node) bool { return n.Zone == name }); name != "" && len(zone) > 0 {
		return zone, nil
	}
	n, err := p.node(name)
	return []*Node{n}, err
}

func filter[T any](all []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), func(v T) bool { return !keep(v) })
}

func without(all, some []*Node) []*Node {
	return filter(all, func(n *Node) bool { return !slices.Contains(some, n) })
}

// OriginOf returns the origin of the log with a name.
func OriginOf(log string) string { return "keelstone.example/" + log }
