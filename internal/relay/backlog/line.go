package backlog

import (
	"container/heap"
	"hash/maphash"

	"keelstone.example/treepollen/head"
)

const (
	// A place has a head's round above its number. Both wrap, so the heads that wait
	// at one time must span less than half of all rounds.
	numberBits = 40
	numberMask = 1<<numberBits - 1
	maxHeads   = 1 << (64 - numberBits - 2)
	// recoveredClients is how many clients the heads from before a restart count as.
	recoveredClients = 64
	cells            = 1 << 13
)

// line orders one log's heads in rounds. A client has at most one head in each.
type line struct {
	log           head.LogID
	places        places
	round, number uint64
	// A client's latest round is in three cells, which others may only raise. So a client
	// waits behind a flood only if flooders have all three, and nobody can aim at that.
	seed   maphash.Seed
	latest [cells]uint64
}

func newLine(log head.LogID) *line { return &line{log: log, seed: maphash.MakeSeed()} }

// add returns the number of a client's new head.
func (l *line) add(client uint64) uint64 {
	hash := maphash.Comparable(l.seed, client)
	own := [...]*uint64{&l.latest[hash%cells], &l.latest[hash>>20%cells], &l.latest[hash>>40%cells]}
	round := max(l.round, min(*own[0], *own[1], *own[2])) + 1
	for _, cell := range own {
		*cell = max(*cell, round)
	}
	l.number = (l.number + 1) & numberMask
	heap.Push(&l.places, round<<numberBits|l.number)
	return l.number
}

// restore adds a head from the disk, whose client is no longer known.
func (l *line) restore(number uint64) {
	l.number = number
	heap.Push(&l.places, uint64(len(l.places)/recoveredClients)<<numberBits|number)
}

func (l *line) next() (number uint64) {
	place := heap.Pop(&l.places).(uint64)
	l.round += (place - l.round<<numberBits) >> numberBits
	return place & numberMask
}

// places is a heap.
type places []uint64

func (p places) Len() int           { return len(p) }
func (p places) Less(i, j int) bool { return int64(p[i]-p[j]) < 0 }
func (p places) Swap(i, j int)      { p[i], p[j] = p[j], p[i] }
func (p *places) Push(place any)    { *p = append(*p, place.(uint64)) }

func (p *places) Pop() any {
	last := (*p)[len(*p)-1]
	if *p = (*p)[:len(*p)-1]; len(*p) == 0 {
		*p = nil // A drained backlog gives its memory back.
	}
	return last
}
