package main

import (
	"math"
	"slices"
)

const (
	epochs    = 3
	firstRate = 0.1
	// A feature is a family and up to three small numbers.
	families     = 6
	featureRange = 32
)

// guesser names the relay that took a tag. It knows the ring, each relay's
// popularity, every publisher and time, all that colluders received, and when
// the relays that they carry for had their crowds. It is a softmax over the
// honest relays that starts from popularity and is trained on labelled tags of
// the very network that it attacks.
type guesser struct {
	*run
	knowsHandIn bool // it also knows when the victim handed the tag in
	weights     []float64
	features    [][]int32 // scratch, for each relay
	scores      []float64
}

// linkage trains on every other tag, and returns the share of the rest that it
// places rightly.
func linkage(r *run, knowsHandIn bool) float64 {
	g := &guesser{
		run: r, knowsHandIn: knowsHandIn,
		weights:  make([]float64, families*featureRange*featureRange*featureRange),
		features: make([][]int32, len(r.cores)), scores: make([]float64, len(r.cores)),
	}
	tags := r.tracesOf(tag)
	for epoch := range epochs {
		for i := 0; i < len(tags); i += 2 {
			g.learn(tags[i], firstRate/float64(1+2*epoch))
		}
	}
	right := 0
	for i := 1; i < len(tags); i += 2 {
		if g.guess(tags[i]) == tags[i].relay {
			right++
		}
	}
	return float64(right) / float64(len(tags)/2)
}

func (g *guesser) guess(t *trace) (best int) {
	for relay := range g.scores {
		if g.colludes[relay] {
			g.scores[relay] = math.Inf(-1)
			continue
		}
		g.features[relay] = g.describe(g.features[relay][:0], t, relay)
		g.scores[relay] = math.Log(g.share[relay])
		for _, f := range g.features[relay] {
			g.scores[relay] += g.weights[f]
		}
		if g.scores[relay] > g.scores[best] {
			best = relay
		}
	}
	return best
}

// learn takes one step of gradient ascent on the likelihood of the truth.
func (g *guesser) learn(t *trace, rate float64) {
	top, total := g.scores[g.guess(t)], 0.0
	for relay, score := range g.scores {
		g.scores[relay] = math.Exp(score - top)
		total += g.scores[relay]
	}
	for relay, odds := range g.scores {
		miss := -odds / total
		if relay == t.relay {
			miss++
		}
		for _, f := range g.features[relay] {
			g.weights[f] += rate * miss
		}
	}
}

// describe appends what the evidence looks like if relay took the tag.
func (g *guesser) describe(features []int32, t *trace, relay int) []int32 {
	add := func(family, a, b, c int) {
		features = append(features, int32(((family*featureRange+a)*featureRange+b)*featureRange+c))
	}
	rank, retried := band(relay), min(len(t.publishers), 3)
	for _, publisher := range t.publishers {
		add(0, g.relation(publisher, relay), retried, 0)
		add(1, g.relation(publisher, relay), rank, 0)
	}
	first := t.published
	for _, s := range t.sightings {
		how := g.relation(s.from, relay)
		if s.dealt {
			how += 3
		}
		add(2, how, 0, 0)
		add(2, how, 1+rank, 0)
		add(3, how, retried, band(max(t.published-s.step, 0)))
		first = min(first, s.step)
	}
	if !g.knowsHandIn {
		add(4, rank, g.sinceCrowd(relay, first), 0)
		return features
	}
	add(4, rank, g.sinceNextCrowd(relay, int(t.handedIn)+1, first), 0)
	add(5, rank, band(first-int(t.handedIn)), 0)
	return features
}

func (g *guesser) relation(seen, relay int) int {
	switch {
	case seen == relay:
		return 2
	case g.carries(seen, relay):
		return 1
	}
	return 0
}

// sinceCrowd is the band of the time from relay's last crowd to step; 0 if unknown.
func (g *guesser) sinceCrowd(relay, step int) int {
	i, _ := slices.BinarySearch(g.crowds[relay], step+1)
	if i == 0 {
		return 0
	}
	return 1 + band(step-g.crowds[relay][i-1])
}

// sinceNextCrowd is the band of the time from relay's first crowd after from to
// step; 0 if unknown, and 1 if there was none in between.
func (g *guesser) sinceNextCrowd(relay, from, step int) int {
	crowds := g.crowds[relay]
	i, _ := slices.BinarySearch(crowds, from)
	switch {
	case len(crowds) == 0:
		return 0
	case i == len(crowds) || crowds[i] > step:
		return 1
	}
	return 2 + band(step-crowds[i])
}

var bandStarts = []int{1, 2, 3, 4, 5, 6, 8, 11, 15, 20, 26, 34, 44, 56, 70, 86, 110, 140, 180, 240, 320, 450, 640, 900}

// band groups numbers: exactly while small, then by about a third.
func band(n int) int {
	i, _ := slices.BinarySearch(bandStarts, n+1)
	return i
}
