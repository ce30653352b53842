package mix

import (
	"container/heap"

	"keelstone.example/treepollen/head"
)

// lane keeps one log's flood from delaying another log, and heads that are
// offered again and again from delaying new ones.
type lane struct {
	log   head.LogID
	stale bool
}

// schedule orders the heads that have had their crowd.
type schedule struct {
	later byDue
	ready lanes[lane, *entry]
}

func (s *schedule) add(e *entry) { heap.Push(&s.later, e) }

// next removes and returns an entry that is due.
func (s *schedule) next(now int64) (*entry, bool) {
	for len(s.later) > 0 && s.later[0].due <= now {
		e := s.later[0]
		heap.Pop(&s.later)
		s.ready.push(lane{log: e.head.LogID(), stale: e.offers > 2}, e)
	}
	return s.ready.pop()
}

type byDue []*entry

func (q byDue) Len() int           { return len(q) }
func (q byDue) Less(i, j int) bool { return q[i].due < q[j].due }
func (q byDue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *byDue) Push(e any)        { *q = append(*q, e.(*entry)) }

func (q *byDue) Pop() any {
	last := len(*q) - 1
	e := (*q)[last]
	(*q)[last] = nil
	*q = (*q)[:last]
	return e
}
