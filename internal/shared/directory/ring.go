package directory

import (
	"bytes"
	"crypto/sha256"
	"slices"
)

type place [sha256.Size]byte

func placeOf(salt, name string) place {
	return sha256.Sum256([]byte("treepollen ring 1\n" + salt + "\n" + name))
}

func comparePlaces(a, b place) int { return bytes.Compare(a[:], b[:]) }

// ring holds its nodes twice over, so that a lap from any place is a subslice.
type ring struct {
	places []place
	twice  []Node
}

func newRing(spec Spec, role Role) ring {
	var r ring
	at := make(map[place]int)
	for i, node := range spec.Nodes {
		if node.Role == role {
			p := placeOf(spec.Salt, node.Name)
			at[p] = i
			r.places = append(r.places, p)
		}
	}
	slices.SortFunc(r.places, comparePlaces)
	r.twice = make([]Node, 0, 2*len(r.places))
	for _, p := range r.places {
		r.twice = append(r.twice, spec.Nodes[at[p]])
	}
	r.twice = append(r.twice, r.twice...)
	return r
}

func (r ring) all() []Node { return slices.Clip(r.twice[:len(r.places)]) }

func (r ring) after(p place) []Node {
	start, member := slices.BinarySearchFunc(r.places, p, comparePlaces)
	end := start + len(r.places)
	if member {
		start++
	}
	return slices.Clip(r.twice[start:end])
}
