// Package placement decides who holds what: each node's place on the ring, and
// the holders of each shard.
//
// Everything is drawn by lot, from a secret of whoever signs the directory, and
// then stays. Zones and operators are what nodes say of themselves, so they only
// choose among a few draws: a false one cannot reach a chosen place.
package placement

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
)

// Member is a node as placement sees it. With no zone or operator, it is its own.
type Member struct{ Name, Zone, Operator string }

// A kind of failure takes all members with one label at once.
type kind struct {
	name  string
	label func(Member) string
}

// kinds has zones last, since the last is spaced most evenly.
var kinds = []kind{
	{"operator", func(m Member) string { return m.Operator }},
	{"zone", func(m Member) string { return m.Zone }},
}

func (k kind) joins(a, b Member) bool { return k.label(a) != "" && k.label(a) == k.label(b) }

// Place is a point on the ring.
type Place uint64

// Lot is the text from which every draw follows. Who knows it can predict them.
type Lot string

// Draw gives the same place whenever it is asked about the same subject.
func (l Lot) Draw(subject string) Place {
	sum := l.sum(subject)
	return Place(binary.BigEndian.Uint64(sum[:]))
}

func (l Lot) sum(subject string) [sha256.Size]byte {
	return sha256.Sum256([]byte("treepollen ring 1\n" + string(l) + "\n" + subject))
}

const (
	// draws is how many places a joiner is offered, and so the most by which a label can multiply its chance of any.
	draws = 2
	// reach is how far to each side a joiner avoids its own zone and operator.
	reach = 8
)

// Places has the place of each node, by name.
type Places map[string]Place

// Compare orders two names as they stand on the ring.
func (p Places) Compare(a, b string) int { return cmp.Or(cmp.Compare(p[a], p[b]), cmp.Compare(a, b)) }

func (p Places) compareMembers(a, b Member) int { return p.Compare(a.Name, b.Name) }

// Seat places the members of one role, and returns them in ring order. Who has a place in last keeps it.
func Seat(members []Member, last Places, lot Lot) (ring []Member, places Places) {
	places = make(Places, len(members))
	var joiners []Member
	for _, m := range members {
		if place, seated := last[m.Name]; seated {
			places[m.Name], ring = place, append(ring, m)
		} else {
			places[m.Name], joiners = lot.Draw(m.Name), append(joiners, m)
		}
	}
	slices.SortFunc(ring, places.compareMembers)
	slices.SortFunc(joiners, places.compareMembers)
	if len(ring) == 0 {
		for _, k := range kinds {
			places.space(joiners, k, lot)
		}
		return joiners, places
	}
	for _, m := range joiners {
		ring = places.insert(ring, m, lot)
	}
	return ring, places
}

// space sets the members of each label at equal distances, in their drawn order and from a drawn start.
func (p Places) space(ring []Member, k kind, lot Lot) {
	groups := map[string][]string{}
	for _, m := range ring {
		groups[k.label(m)] = append(groups[k.label(m)], m.Name)
	}
	for label, names := range groups {
		if label == "" || len(names) == 1 {
			continue
		}
		step := math.MaxUint64 / Place(len(names))
		start := lot.Draw(k.name+" "+label) / Place(len(names))
		for i, name := range names {
			p[name] = start + Place(i)*step
		}
	}
	slices.SortFunc(ring, p.compareMembers)
}

// insert seats m at the one of its draws that is furthest from its like.
func (p Places) insert(ring []Member, m Member, lot Lot) []Member {
	best, bestRank, least := p[m.Name], 0, math.MaxInt
	for i := range draws {
		rank, _ := slices.BinarySearchFunc(ring, m, p.compareMembers)
		if near := nearness(ring, rank, m); near < least {
			best, bestRank, least = p[m.Name], rank, near
		}
		p[m.Name] = lot.Draw(fmt.Sprint(m.Name, " again ", i))
	}
	p[m.Name] = best
	return slices.Insert(ring, bestRank, m)
}

// nearness weighs the neighbours that m would fail with, if it stood before ring[rank].
func nearness(ring []Member, rank int, m Member) (weight int) {
	for i := range min(reach, len(ring)) {
		for _, neighbour := range []Member{ring[(rank+i)%len(ring)], ring[(rank+len(ring)-1-i)%len(ring)]} {
			for _, k := range kinds {
				if k.joins(m, neighbour) {
					weight += reach - i
				}
			}
		}
	}
	return weight
}
