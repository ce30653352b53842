package budget

import (
	"math/rand/v2"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
)

// MaxWaitingTrees and MaxWaitingHeads bound each log's heads in each Room.
const (
	MaxWaitingTrees = 1024
	MaxWaitingHeads = 8192
)

// Room holds heads that may not go to the mix yet. The zero value is ready.
type Room struct {
	mu   sync.Mutex
	logs map[head.LogID]*roomLog
}

type roomLog struct {
	waiting []Waiting
	ids     map[head.ID]struct{}
	trees   map[head.Tree]int
}

// Waiting is a head in a Room.
type Waiting struct {
	Head  head.Head
	Since time.Time
}

func (r *Room) of(log head.LogID) *roomLog {
	if r.logs == nil {
		r.logs = map[head.LogID]*roomLog{}
	}
	if r.logs[log] == nil {
		r.logs[log] = &roomLog{ids: map[head.ID]struct{}{}, trees: map[head.Tree]int{}}
	}
	return r.logs[log]
}

// fullness is 1 at the bound.
func (l *roomLog) fullness() float64 {
	return max(float64(len(l.trees))/MaxWaitingTrees, float64(len(l.waiting))/MaxWaitingHeads)
}

func (l *roomLog) add(h head.Head) {
	if _, waits := l.ids[h.ID()]; !waits {
		l.waiting = append(l.waiting, Waiting{h, time.Now()})
		l.ids[h.ID()] = struct{}{}
		l.trees[h.Tree()]++
	}
}

func (l *roomLog) remove(i int) {
	h, last := l.waiting[i].Head, len(l.waiting)-1
	l.waiting[i], l.waiting[last] = l.waiting[last], Waiting{}
	l.waiting = l.waiting[:last]
	delete(l.ids, h.ID())
	if l.trees[h.Tree()]--; l.trees[h.Tree()] == 0 {
		delete(l.trees, h.Tree())
	}
}

// Admit takes h if its log is below the bound. Above it the chance falls, to
// none at twice the bound: a log cannot choose which of its heads get in. A head
// that is turned away costs no other its place.
func (r *Room) Admit(h head.Head) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	l := r.of(h.LogID())
	if l.fullness()-1 > rand.Float64() {
		return false
	}
	l.add(h)
	return true
}

// Keep takes h whatever the bound. It is for heads that were acknowledged.
func (r *Room) Keep(h head.Head) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.of(h.LogID()).add(h)
}

// Squeeze takes h, at the bound in place of a random other. It is for heads
// that were not acknowledged.
func (r *Room) Squeeze(h head.Head) {
	r.mu.Lock()
	defer r.mu.Unlock()
	l := r.of(h.LogID())
	if l.add(h); l.fullness() > 1 {
		l.remove(rand.IntN(len(l.waiting)))
	}
}

// Review shows leave every waiting head in random order, and lets go of those
// for which it returns true.
func (r *Room) Review(leave func(Waiting) bool) {
	var all []Waiting
	r.mu.Lock()
	for _, l := range r.logs {
		all = append(all, l.waiting...)
	}
	r.mu.Unlock()
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	left := map[head.ID]bool{}
	for _, w := range all {
		if leave(w) {
			left[w.Head.ID()] = true
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, l := range r.logs {
		for i := len(l.waiting) - 1; i >= 0; i-- {
			if left[l.waiting[i].Head.ID()] {
				l.remove(i)
			}
		}
	}
}
