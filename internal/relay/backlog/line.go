package backlog

import (
	"container/heap"
	"hash/maphash"

	"keelstone.example/treepollen/head"
)

const (
	cells = 1 << 13
	// Beyond crowdedCells, others may have all of a seat's cells by chance. One round is forgiven, since it would double the wait.
	crowdedCells = cells / 32
)

// queue gives logs their turns. The zero value is ready.
type queue struct {
	lines map[head.LogID]*line
	// turns has the lines that are not empty, the next one first.
	turns []*line
}

func (q *queue) lineOf(log head.LogID) *line {
	if q.lines == nil {
		q.lines = map[head.LogID]*line{}
	}
	if q.lines[log] == nil {
		q.lines[log] = &line{log: log, seed: maphash.MakeSeed()}
	}
	return q.lines[log]
}

func (q *queue) push(l *line, s slot) {
	if len(l.slots) == 0 {
		q.turns = append(q.turns, l)
	}
	l.add(s)
}

func (q *queue) pop(hasRoom func(head.LogID) bool) (s slot, ok bool) {
	for i := 0; i < len(q.turns) && !ok; i++ {
		l := q.turns[0]
		if ok = hasRoom(l.log); ok {
			s = l.next()
		}
		if q.turns = q.turns[1:]; len(l.slots) > 0 {
			q.turns = append(q.turns, l)
		}
	}
	return s, ok
}

// line orders one log's heads in rounds. A client's seat has at most one head in each.
type line struct {
	log   head.LogID
	slots slots
	round uint32
	// A seat's latest round is in three cells, which others may only raise. So a client
	// waits behind a flood only if flooders have all three, and nobody can aim at that.
	seed   maphash.Seed
	latest map[uint16]uint32
}

func (l *line) add(s slot) {
	if l.latest == nil {
		l.latest = map[uint16]uint32{}
	}
	hash := maphash.Comparable(l.seed, s.turn)
	own := [...]uint16{uint16(hash % cells), uint16(hash >> 20 % cells), uint16(hash >> 40 % cells)}
	s.turn = max(l.round, min(l.latest[own[0]], l.latest[own[1]], l.latest[own[2]])) + 1
	for _, cell := range own {
		l.latest[cell] = max(l.latest[cell], s.turn)
	}
	if len(l.latest) > crowdedCells {
		s.turn = max(s.turn-1, l.round+1)
	}
	heap.Push(&l.slots, s)
}

func (l *line) next() slot {
	s := heap.Pop(&l.slots).(slot)
	if l.round = s.turn; len(l.slots) == 0 {
		*l = line{log: l.log, seed: l.seed} // A drained line gives its memory back.
	} else if l.round >= 1<<31 {
		l.countAnew()
	}
	return s
}

// countAnew keeps the rounds of a line that never drains from wrapping.
func (l *line) countAnew() {
	for i := range l.slots {
		l.slots[i].turn -= l.round
	}
	for cell, round := range l.latest {
		l.latest[cell] = max(round, l.round) - l.round
	}
	l.round = 0
}

// slots is a heap.
type slots []slot

func (s slots) Len() int      { return len(s) }
func (s slots) Swap(i, j int) { s[i], s[j] = s[j], s[i] }
func (s *slots) Push(one any) { *s = append(*s, one.(slot)) }

func (s slots) Less(i, j int) bool {
	return s[i].turn < s[j].turn || s[i].turn == s[j].turn && s[i].number < s[j].number
}

func (s *slots) Pop() any {
	last := (*s)[len(*s)-1]
	*s = (*s)[:len(*s)-1]
	return last
}
