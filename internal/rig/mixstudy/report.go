package main

import (
	"fmt"
	"math"
	"slices"
	"sync"
)

// forksPerTrial is the number of forks whose worst must meet a goal.
const forksPerTrial = 100

// exposures are seconds from hand-in until every auditor has the head, sorted.
type exposures []float64

func (e exposures) quantile(q float64) float64 { return e[int(q*float64(len(e)-1))] }

// worstOfTrial is a quantile, over trials, of the worst fork of a trial.
func (e exposures) worstOfTrial(q float64) float64 { return e.quantile(math.Pow(q, 1.0/forksPerTrial)) }

// result is one setting measured in several worlds.
type result struct {
	setting
	exposures
	// Shares of tags placed rightly: from popularity alone, and by the guesser.
	popularity, linked float64
}

func measure(s setting, worlds []*world) result {
	var (
		total   = result{setting: s}
		mu      sync.Mutex
		running sync.WaitGroup
	)
	for i, w := range worlds {
		running.Go(func() {
			r := newRun(w, s, uint64(i))
			r.play()
			linked := linkage(r)
			mu.Lock()
			defer mu.Unlock()
			total.exposures = append(total.exposures, r.forkExposures()...)
			total.popularity += r.busiestShare() / float64(len(worlds))
			total.linked += linked / float64(len(worlds))
		})
	}
	running.Wait()
	slices.Sort(total.exposures)
	return total
}

func (r *run) forkExposures() (e exposures) {
	for _, t := range r.traces {
		switch {
		case t.isTag:
		case t.arrived == 0:
			e = append(e, math.Inf(1))
		default:
			e = append(e, (t.arrived - t.handedIn + r.feed).Seconds())
		}
	}
	return e
}

const tableHead = `| hand-ins/s | crowds | road | attack | median s | worst of 100, s | in 19 trials of 20, s | worst of all, s | by popularity | placed |
|---|---|---|---|---|---|---|---|---|---|`

func (r result) String() string {
	return fmt.Sprintf("| %.0f | %s | %s | %s | %.1f | %.1f | %.1f | %.1f (of %d) | %.1f%% | %.1f%% |",
		r.rate, r.crowds, r.road, r.attack, r.quantile(0.5), r.worstOfTrial(0.5), r.worstOfTrial(0.95),
		r.quantile(1), len(r.exposures), 100*r.popularity, 100*r.linked)
}
