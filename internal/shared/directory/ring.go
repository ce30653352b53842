package directory

import (
	"cmp"
	"slices"

	"keelstone.example/treepollen/internal/shared/placement"
)

type seat struct {
	place placement.Place
	name  string
}

func compareSeats(a, b seat) int {
	if a.place != b.place {
		return cmp.Compare(a.place, b.place)
	}
	return cmp.Compare(a.name, b.name)
}

// ring holds its nodes twice over, so that a lap from any place is a subslice.
type ring struct {
	seats []seat
	twice []Node
}

func newRing(p Placement, nodes []Node) ring {
	slices.SortFunc(nodes, func(a, b Node) int { return p.places.Compare(a.Name, b.Name) })
	r := ring{twice: slices.Concat(nodes, nodes)}
	for _, node := range nodes {
		r.seats = append(r.seats, p.seatOf(node.Name))
	}
	return r
}

func (r ring) all() []Node { return slices.Clip(r.twice[:len(r.seats)]) }

func (r ring) after(s seat) []Node {
	start, member := slices.BinarySearchFunc(r.seats, s, compareSeats)
	end := start + len(r.seats)
	if member {
		start++
	}
	return slices.Clip(r.twice[start:end])
}

func firstOf(nodes []Node, count int) []Node { return slices.Clip(nodes[:min(len(nodes), count)]) }

// NamesOf gives the names of some nodes.
func NamesOf(nodes []Node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}
