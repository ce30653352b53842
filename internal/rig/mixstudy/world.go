package main

import (
	"fmt"
	"math/rand/v2"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/round"
)

// world is one draw of a ring and of the colluders. A relay's number is its place on the ring.
type world struct {
	names    []string
	number   map[string]int
	rules    round.Rules
	rank     []int     // in popularity, from 0
	share    []float64 // of all hand-ins, Zipf(1)
	colludes []bool
}

func newWorld(relays, colluders int, seed uint64) (*world, error) {
	spec := directory.Spec{Serial: 1, Predictable: true, Logs: []head.LogConfig{headtest.NewSigner("study.example/log").Config()}}
	spec.Nodes = []directory.Node{hosttest.Node("auditor", directory.Auditor)}
	harmonic := 0.0
	for i := range relays {
		spec.Nodes = append(spec.Nodes, hosttest.Node(fmt.Sprint("relay-", i), directory.Relay))
		harmonic += 1 / float64(i+1)
	}
	dir, err := directory.Sign(spec, hosttest.Key("keeper"))
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(seed, 1))
	w := &world{number: map[string]int{}, rules: round.RulesOf(dir), rank: random.Perm(relays)}
	// The busiest relay stays honest, so that every world has the same baseline.
	colluding := map[int]bool{}
	for _, rank := range random.Perm(relays - 1)[:colluders] {
		colluding[rank+1] = true
	}
	for i, node := range dir.Relays() {
		w.names, w.number[node.Name] = append(w.names, node.Name), i
		w.share = append(w.share, 1/float64(w.rank[i]+1)/harmonic)
		w.colludes = append(w.colludes, colluding[w.rank[i]])
	}
	return w, nil
}

// after is the relay that many places further along the ring.
func (w *world) after(relay, places int) int { return (relay + places) % len(w.names) }

// distance is how many places to lies after from.
func (w *world) distance(from, to int) int { return (to - from + len(w.names)) % len(w.names) }

// busiestShare is what guessing the busiest relay places, of the tags at honest relays.
func (w *world) busiestShare() float64 {
	honest, most := 0.0, 0.0
	for relay, share := range w.share {
		if !w.colludes[relay] {
			honest, most = honest+share, max(most, share)
		}
	}
	return most / honest
}
