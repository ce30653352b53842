package main

import (
	"net/netip"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/relay/mix"
)

const (
	ringCarriers = 16
	ringSenders  = 4
	maxHoldSteps = 60 * stepsPerSecond
)

// local models the first design's rule, for comparison. A head leaves with its relay's own 50
// clients, or once 4 of its 16 senders have each had 50. It is then held for a random part of
// the age of the latest such pooled crowd. The real source takes over from there.
type local struct {
	*run
	count     []int
	lastCrowd []int
	// pooledSince is the step since which enough senders have had a crowd.
	pooledSince []int
	waiting     [][]waiting
	due         map[int][]waiting
}

type waiting struct {
	*trace
	came int
}

func newLocal(r *run) *local {
	n := len(r.cores)
	return &local{r, make([]int, n), make([]int, n), make([]int, n), make([][]waiting, n), map[int][]waiting{}}
}

func (l *local) handIn(relay int, _ netip.Addr, t *trace, _ time.Duration) {
	if l.count[relay]++; t != nil {
		l.waiting[relay] = append(l.waiting[relay], waiting{t, l.step})
	}
}

func (l *local) beforeStep() {
	for relay := range l.cores {
		own := l.count[relay] >= mix.CrowdSize
		if own || l.colludes[relay] && l.active() {
			l.count[relay], l.lastCrowd[relay] = 0, l.step
		}
		if !l.colludes[relay] {
			l.release(relay, own)
		}
	}
	for _, w := range l.due[l.step] {
		l.heads[w.relay].backlog = append(l.heads[w.relay].backlog, w.trace)
	}
	delete(l.due, l.step)
}

func (l *local) release(relay int, own bool) {
	var crowds [ringCarriers]int
	overheard := false
	for i := range crowds {
		crowds[i] = l.lastCrowd[l.after(relay, len(l.cores)-1-i%(len(l.cores)-1))]
		overheard = overheard || l.colludes[l.after(relay, i+1)]
	}
	slices.Sort(crowds[:])
	since := crowds[ringCarriers-ringSenders]
	if !own && since == l.pooledSince[relay] {
		return
	}
	l.pooledSince[relay] = since
	longest := min(l.step-since, maxHoldSteps)
	if !own {
		longest /= 2
	}
	holdUntil := func() int { return l.step + l.rand.IntN(longest+1) }
	l.waiting[relay] = slices.DeleteFunc(l.waiting[relay], func(w waiting) bool {
		if !own && w.came >= since {
			return false
		}
		step := holdUntil()
		w.pooled, l.due[step] = !own, append(l.due[step], w)
		return true
	})
	if own {
		if l.mark(relay, holdUntil); overheard && !l.active() {
			l.releases[relay] = append(l.releases[relay], l.step)
		}
	}
}
