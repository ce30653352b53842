package main

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/host/hosttest"
	"keelstone.example/treepollen/internal/mix"
)

// stock is a supply of signed heads. They are verified once, here, and looked
// up from then on.
type stock struct {
	log    head.LogConfig
	heads  []head.Head
	number map[string]int // by canonical bytes; also a head's size less one
}

func newStock(n int) (*stock, error) {
	signer := headtest.NewSigner("study.example/log")
	logs, err := head.NewLogs([]head.LogConfig{signer.Config()})
	if err != nil {
		return nil, err
	}
	s := &stock{log: signer.Config(), number: make(map[string]int, n)}
	for i := range n {
		root := sha256.Sum256(binary.AppendVarint(nil, int64(i)))
		h, err := logs.Open(signer.Sign(head.Tree{N: int64(i + 1), Hash: root}))
		if err != nil {
			return nil, err
		}
		s.heads = append(s.heads, h)
		s.number[string(h.Bytes())] = i
	}
	return s, nil
}

func (s *stock) open(raw []byte) (head.Head, error) {
	i, ok := s.number[string(raw)]
	if !ok {
		return head.Head{}, errors.New("not in stock")
	}
	return s.heads[i], nil
}

// world is one draw of a ring and of the colluders. A relay's number is its
// rank in popularity, from 0.
type world struct {
	names    []string
	number   map[string]int
	views    []mix.View
	place    []int     // on the ring
	share    []float64 // of all hand-ins, Zipf(1)
	colludes []bool
}

func newWorld(relays, colluders int, seed uint64, heads *stock) (*world, error) {
	w := &world{number: map[string]int{}, place: make([]int, relays), colludes: make([]bool, relays)}
	spec := directory.Spec{Serial: 1, Salt: fmt.Sprint("study-", seed), Logs: []head.LogConfig{heads.log}}
	spec.Nodes = []directory.Node{hosttest.Node("auditor", directory.Auditor)}
	harmonic := 0.0
	for i := range relays {
		name := fmt.Sprint("relay-", i)
		w.names, w.number[name] = append(w.names, name), i
		spec.Nodes = append(spec.Nodes, hosttest.Node(name, directory.Relay))
		harmonic += 1 / float64(i+1)
	}
	dir, err := directory.Sign(spec, hosttest.Key("keeper"))
	if err != nil {
		return nil, err
	}
	for i, node := range dir.Relays() {
		w.place[w.number[node.Name]] = i
		view := mix.ViewOf(dir, w.names[i])
		view.Open = heads.open
		w.views = append(w.views, view)
		w.share = append(w.share, 1/float64(i+1)/harmonic)
	}
	// The busiest relay stays honest, so that every world has the same baseline.
	for _, i := range rand.New(rand.NewPCG(seed, 1)).Perm(relays - 1)[:colluders] {
		w.colludes[i+1] = true
	}
	return w, nil
}

// carries reports whether carrier is one of sender's carriers.
func (w *world) carries(carrier, sender int) bool {
	distance := (w.place[carrier] - w.place[sender] + len(w.place)) % len(w.place)
	return distance >= 1 && distance <= w.views[sender].Carriers
}

// fakeable counts the honest relays with enough colluding senders to fake a
// pooled crowd.
func (w *world) fakeable() (count int) {
	for relay, view := range w.views {
		liars := 0
		for _, name := range view.Others[len(view.Others)-view.Carriers:] {
			if w.colludes[w.number[name]] {
				liars++
			}
		}
		if liars >= view.Senders && !w.colludes[relay] {
			count++
		}
	}
	return count
}
