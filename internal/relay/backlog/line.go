package backlog

import (
	"container/heap"
	"hash/maphash"
	"slices"

	"keelstone.example/treepollen/head"
)

const (
	cells = 1 << 13
	// Beyond crowdedCells, others may have all of a seat's cells by chance. One round is forgiven, since it would double the wait.
	crowdedCells = cells / 32
	// Overdue heads have turnsByAge in a row. Of the other turns, consistent heads have one in consistentTurns while others wait.
	turnsByAge, consistentTurns = 2, 10
)

// queue gives lines their turns. The zero value is ready.
type queue struct {
	lines map[lineID]*line
	// turns has the lines that are not empty, the next one first.
	turns []*line
	// Heads with a number up to overdue have waited long.
	overdue uint64
	// byAge counts the turns in a row that overdue heads have had, and inTurn all the others.
	byAge, inTurn int
}

// A log has one line for its consistent heads, and one for the others.
type lineID struct {
	log        head.LogID
	consistent bool
}

func (q *queue) lineOf(id lineID) *line {
	if q.lines == nil {
		q.lines = map[lineID]*line{}
	}
	if q.lines[id] == nil {
		q.lines[id] = &line{lineID: id, seed: maphash.MakeSeed()}
	}
	return q.lines[id]
}

func (q *queue) push(l *line, s slot) {
	if len(l.slots) == 0 {
		q.turns = append(q.turns, l)
	}
	l.add(s)
}

// pop gives two turns in three to the oldest head, if that is overdue. So whatever comes
// later, an overdue head waits for no more than three turns for each two heads that came before it.
func (q *queue) pop(hasRoom func(head.LogID) bool) (slot, bool) {
	if l := q.oldest(hasRoom); q.byAge < turnsByAge && l != nil && l.slots[0].number <= q.overdue {
		q.byAge++
		return q.take(l, l.first), true
	}
	consistent := q.inTurn%consistentTurns == consistentTurns-1
	s, ok := q.popInTurn(consistent, hasRoom)
	if !ok {
		s, ok = q.popInTurn(!consistent, hasRoom)
	}
	if ok {
		q.byAge, q.inTurn = 0, q.inTurn+1
	}
	return s, ok
}

// oldest returns the line with the oldest head among some logs, or nil.
func (q *queue) oldest(among func(head.LogID) bool) (found *line) {
	for _, l := range q.turns {
		if (found == nil || l.slots[0].number < found.slots[0].number) && among(l.log) {
			found = l
		}
	}
	return found
}

func (q *queue) take(l *line, position uint32) slot {
	s := l.take(position)
	if len(l.slots) == 0 {
		q.turns = slices.DeleteFunc(q.turns, func(other *line) bool { return other == l })
	}
	return s
}

func (q *queue) popInTurn(consistent bool, hasRoom func(head.LogID) bool) (slot, bool) {
	i := slices.IndexFunc(q.turns, func(l *line) bool { return l.consistent == consistent && hasRoom(l.log) })
	if i < 0 {
		return slot{}, false
	}
	l := q.turns[i]
	s := l.next()
	q.turns = slices.Delete(q.turns, i, i+1)
	if len(l.slots) > 0 {
		q.turns = append(q.turns, l)
	}
	return s, true
}

// line orders one log's heads both by age and in rounds. A client's seat has at most one head in each round.
type line struct {
	lineID
	// slots is in the order of arrival. The first, whose position is first, has not been taken.
	slots []slot
	first uint32
	// calls has a call for each of the waiting slots, and for some that were taken for their age.
	calls   calls
	waiting int
	round   uint32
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
	heap.Push(&l.calls, call{round: s.turn, position: l.first + uint32(len(l.slots))})
	l.slots = append(l.slots, s)
	l.waiting++
}

// next takes the head whose round has come.
func (l *line) next() slot {
	c := heap.Pop(&l.calls).(call)
	for l.isSpent(c) {
		c = heap.Pop(&l.calls).(call)
	}
	if l.round = c.round; l.round >= 1<<31 {
		l.countAnew()
	}
	return l.take(c.position)
}

func (l *line) isSpent(c call) bool {
	i := c.position - l.first
	return i >= uint32(len(l.slots)) || l.slots[i].class == taken
}

func (l *line) take(position uint32) slot {
	s := l.slots[position-l.first]
	l.slots[position-l.first].class = taken
	for len(l.slots) > 0 && l.slots[0].class == taken {
		l.slots, l.first = l.slots[1:], l.first+1
	}
	l.waiting--
	if l.waiting == 0 {
		*l = line{lineID: l.lineID, seed: l.seed} // A drained line gives its memory back.
	} else if len(l.calls) > 2*l.waiting {
		l.calls = slices.DeleteFunc(l.calls, l.isSpent)
		heap.Init(&l.calls)
	}
	return s
}

// countAnew keeps the rounds of a line that never drains from wrapping.
func (l *line) countAnew() {
	for i := range l.calls {
		l.calls[i].round -= l.round
	}
	for cell, round := range l.latest {
		l.latest[cell] = max(round, l.round) - l.round
	}
	l.round = 0
}

// A call gives the slot at a position its round. Positions wrap.
type call struct{ round, position uint32 }

// calls is a heap.
type calls []call

func (c calls) Len() int      { return len(c) }
func (c calls) Swap(i, j int) { c[i], c[j] = c[j], c[i] }
func (c *calls) Push(one any) { *c = append(*c, one.(call)) }

func (c calls) Less(i, j int) bool {
	return c[i].round < c[j].round || c[i].round == c[j].round && int32(c[i].position-c[j].position) < 0
}

func (c *calls) Pop() any {
	last := (*c)[len(*c)-1]
	*c = (*c)[:len(*c)-1]
	return last
}
