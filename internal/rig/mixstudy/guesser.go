package main

import (
	"math"
	"slices"
)

const (
	epochs    = 3
	firstRate = 0.05
	// A feature is a family and up to three small numbers.
	families     = 8
	featureRange = 32
)

// guesser names the relay that took a tag. It is a softmax over the honest relays that starts
// from their popularity, and is trained on labelled tags of the very network that it attacks.
type guesser struct {
	*run
	weights  []float64
	features [][]int32 // scratch, for each relay
	scores   []float64
}

// linkage trains on every other tag, and returns the share of the rest that it places rightly.
func linkage(r *run) float64 {
	g := &guesser{
		run: r, weights: make([]float64, families*featureRange*featureRange*featureRange),
		features: make([][]int32, len(r.cores)), scores: make([]float64, len(r.cores)),
	}
	tags := slices.DeleteFunc(slices.Clone(r.traces), func(t *trace) bool { return !t.isTag })
	r.rand.Shuffle(len(tags), func(i, j int) { tags[i], tags[j] = tags[j], tags[i] })
	for epoch := range epochs {
		for i := 0; i < len(tags); i += 2 {
			g.learn(tags[i], firstRate/math.Pow(4, float64(epoch)))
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
		if g.scores[relay] = math.Inf(-1); !g.possible(t, relay) {
			g.features[relay] = g.features[relay][:0]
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

// possible rules out what needs no training.
func (g *guesser) possible(t *trace, relay int) bool {
	for _, s := range t.sightings {
		if s.where == atCarrier && s.from != relay || s.where == atExit && g.relation(s.from, relay) == 0 {
			return false
		}
	}
	return !g.colludes[relay]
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
	rank, first, handedIn := band(g.rank[relay]), t.step, int(t.handedIn/g.rules.Step)
	for i, s := range t.sightings {
		first = min(first, s.step)
		add(0, s.where, g.relation(s.from, relay), min(i, 2))
		add(1, s.where, g.relation(s.from, relay), rank)
		same, near := 0, 0
		for _, marked := range s.company {
			if marked == relay {
				same++
			} else if g.neighbours(marked, relay) {
				near++
			}
		}
		add(2, s.where, min(same, 3), band(near))
	}
	last, next := g.releasesAround(relay, handedIn, first)
	add(4, last, 0, 0)
	add(4, last, 1+rank, 0)
	add(5, next, 0, 0)
	add(5, next, 1+rank, 0)
	add(6, rank, band(first-handedIn), 0)
	return features
}

// relation is 2 if seen is the relay, 1 if it is one of its carriers, and else 0.
func (g *guesser) relation(seen, relay int) int {
	switch {
	case seen == relay:
		return 2
	case !g.onRing() || g.distance(relay, seen) <= ringCarriers:
		return 1
	}
	return 0
}

// neighbours reports whether two relays share a carrier.
func (g *guesser) neighbours(a, b int) bool { return g.relation(a, b)+g.relation(b, a) > 0 }

// releasesAround gives the bands of the time to out, from relay's last crowd before that and from
// its first crowd after in. Each is 0 if unknown, and the second is 1 if there was none in between.
func (g *guesser) releasesAround(relay, in, out int) (last, next int) {
	steps := g.releases[relay]
	if i, _ := slices.BinarySearch(steps, out+1); i > 0 {
		last = 1 + band(out-steps[i-1])
	}
	if i, _ := slices.BinarySearch(steps, in+1); i < len(steps) && steps[i] <= out {
		return last, 2 + band(out-steps[i])
	}
	return last, min(len(steps), 1)
}

var bandStarts = []int{1, 2, 3, 4, 5, 6, 8, 11, 15, 20, 26, 34, 44, 56, 70, 86, 110, 140, 180, 240, 320, 450, 640, 900}

// band groups numbers: exactly while small, then by about a third.
func band(n int) int {
	i, _ := slices.BinarySearch(bandStarts, n+1)
	return i
}
