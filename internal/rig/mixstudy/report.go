package main

import (
	"fmt"
	"math"
	"slices"
	"sync"
)

// forksPerTrial is the number of forks whose worst must meet a goal.
const forksPerTrial = 100

// goalSeconds is the exposure goal at a rate; ten minutes where none is set.
func goalSeconds(rate float64) float64 {
	if goal, ok := map[float64]float64{110_000: 15, 11_000: 10, 460: 120, 140: 400}[rate]; ok {
		return goal
	}
	return 600
}

func (r *run) tracesOf(k kind) (found []*trace) {
	for _, t := range r.traces {
		if t.kind == k {
			found = append(found, t)
		}
	}
	return found
}

// exposures are seconds from hand-in until every auditor has the head, sorted.
type exposures []float64

func (e *exposures) add(traces []*trace, feed float64) {
	for _, t := range traces {
		seconds := math.Inf(1)
		if t.published > 0 {
			seconds = (float64(t.published)-t.handedIn)/stepsPerSecond + feed
		}
		*e = append(*e, seconds)
	}
	slices.Sort(*e)
}

func (e exposures) quantile(q float64) float64 { return e[int(q*float64(len(e)-1))] }

// typicalWorst is the median, over trials, of the worst fork of a trial.
func (e exposures) typicalWorst() float64 { return e.quantile(math.Pow(0.5, 1.0/forksPerTrial)) }

// passes is the share of trials in which every fork meets the goal.
func (e exposures) passes(goal float64) float64 {
	within, _ := slices.BinarySearch(e, goal)
	return math.Pow(float64(within)/float64(len(e)), forksPerTrial)
}

// result is one setting measured in several worlds.
type result struct {
	setting
	forks, inherited exposures
	// Shares of tags placed rightly: from popularity alone, by the guesser, and
	// by the guesser that knows the time of the hand-in.
	popularity, linked, linkedTimed float64
}

func measure(s setting, worlds []*world, heads *stock) result {
	type outcome struct {
		*run
		linked, linkedTimed float64
	}
	outcomes := make([]outcome, len(worlds))
	var running sync.WaitGroup
	for i, w := range worlds {
		running.Go(func() {
			r := newRun(w, s, heads, uint64(i))
			r.play()
			outcomes[i] = outcome{r, linkage(r, false), linkage(r, true)}
		})
	}
	running.Wait()

	total, n := result{setting: s}, float64(len(worlds))
	for _, o := range outcomes {
		total.forks.add(o.tracesOf(fork), s.feed)
		total.inherited.add(o.tracesOf(inherited), s.feed)
		total.popularity += o.busiestShare() / n
		total.linked += o.linked / n
		total.linkedTimed += o.linkedTimed / n
	}
	return total
}

func (w *world) busiestShare() float64 {
	honest := 0.0
	for relay, share := range w.share {
		if !w.colludes[relay] {
			honest += share
		}
	}
	return w.share[0] / honest
}

const tableHead = `| hand-ins/s | road | hold | median s | worst of 100, s | worst of all, s | trials in goal | inherited, worst of 100, s | by popularity | linked | linked, time known |
|---|---|---|---|---|---|---|---|---|---|---|`

func (r result) String() string {
	return fmt.Sprintf("| %.0f | %s | %t | %.1f | %.1f | %.1f (of %d) | %.1f%% | %.1f | %.1f%% | %.1f%% | %.1f%% |",
		r.rate, r.road, r.hold, r.forks.quantile(0.5), r.forks.typicalWorst(), r.forks.quantile(1), len(r.forks),
		100*r.forks.passes(goalSeconds(r.rate)), r.inherited.typicalWorst(),
		100*r.popularity, 100*r.linked, 100*r.linkedTimed)
}
