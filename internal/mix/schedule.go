package mix

import (
	"container/heap"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/fair"
)

// lane keeps one log's flood from delaying another log, and heads that are
// offered again and again from delaying new ones.
type lane struct {
	log   head.LogID
	stale bool
}

// schedule orders the heads that have had their crowd.
type schedule struct {
	held    agenda // not yet offered; timed in rounds
	offered agenda // timed in steps
	ready   fair.Queue[lane, *entry]
}

func (s *schedule) makeReady(e *entry) {
	s.ready.Push(lane{log: e.head.LogID(), stale: e.offers >= publishAtOffer}, e, 0)
}

type appointment struct {
	due   float64
	entry *entry
}

// agenda is a heap of appointments, earliest first.
type agenda []appointment

func (a *agenda) add(e *entry, due float64) { heap.Push(a, appointment{due, e}) }

// takeDue removes up to limit entries whose time has come. take may add others.
func (a *agenda) takeDue(now float64, limit int, take func(*entry)) {
	for ; limit > 0 && len(*a) > 0 && (*a)[0].due <= now; limit-- {
		take(heap.Pop(a).(appointment).entry)
	}
}

func (a *agenda) Len() int           { return len(*a) }
func (a *agenda) Less(i, j int) bool { return (*a)[i].due < (*a)[j].due }
func (a *agenda) Swap(i, j int)      { (*a)[i], (*a)[j] = (*a)[j], (*a)[i] }
func (a *agenda) Push(item any)      { *a = append(*a, item.(appointment)) }

func (a *agenda) Pop() any {
	last := len(*a) - 1
	item := (*a)[last]
	(*a)[last] = appointment{}
	*a = (*a)[:last]
	return item
}
