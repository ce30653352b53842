package fair

import "keelstone.example/treepollen/head"

// Place says whose a head is, for the purposes of fairness.
type Place[S comparable] struct {
	// Urgent is set for a head that conflicts with the mirror.
	Urgent bool
	Log    head.LogID
	Sender S
}

// Line is the order in which a hop serves heads: the urgent ones first, then the logs in turn,
// and within a log the senders in turn. The zero value is ready.
type Line[S comparable, V any] struct {
	urgent, rest byLog[S, V]
	len          int
}

type byLog[S comparable, V any] struct {
	turns   []head.LogID
	senders map[head.LogID]*Queue[S, V]
}

// Push adds a value.
func (l *Line[S, V]) Push(at Place[S], value V) {
	class := &l.rest
	if at.Urgent {
		class = &l.urgent
	}
	if class.senders == nil {
		class.senders = map[head.LogID]*Queue[S, V]{}
	}
	if class.senders[at.Log] == nil {
		class.senders[at.Log], class.turns = new(Queue[S, V]), append(class.turns, at.Log)
	}
	class.senders[at.Log].Push(at.Sender, value, 0)
	l.len++
}

// Pop removes the value whose turn it is.
func (l *Line[S, V]) Pop() (value V, ok bool) {
	return l.PopWhere(func(head.LogID) bool { return true })
}

// PopWhere is Pop, but passes over the logs that have no room further on. Urgent values need none.
func (l *Line[S, V]) PopWhere(hasRoom func(head.LogID) bool) (value V, ok bool) {
	if value, ok = l.urgent.pop(func(head.LogID) bool { return true }); !ok {
		value, ok = l.rest.pop(hasRoom)
	}
	if ok {
		l.len--
	}
	return value, ok
}

// Each visits the values, in no order.
func (l *Line[S, V]) Each(visit func(V)) {
	for _, class := range []byLog[S, V]{l.urgent, l.rest} {
		for _, queue := range class.senders {
			for _, lane := range queue.lanes {
				for _, item := range lane.items {
					visit(item.value)
				}
			}
		}
	}
}

// Len is the number of values.
func (l *Line[S, V]) Len() int { return l.len }

// Senders is how many wait for a turn with values of a log that are not urgent.
func (l *Line[S, V]) Senders(log head.LogID) (senders int) {
	if q := l.rest.senders[log]; q != nil {
		senders, _ = q.All()
	}
	return senders
}

func (b *byLog[S, V]) pop(hasRoom func(head.LogID) bool) (value V, ok bool) {
	for range b.turns {
		log := b.turns[0]
		b.turns = b.turns[1:]
		if hasRoom(log) {
			value, ok = b.senders[log].Pop()
		}
		if senders, _ := b.senders[log].All(); senders > 0 {
			b.turns = append(b.turns, log)
		} else {
			delete(b.senders, log)
		}
		if ok {
			break
		}
	}
	return value, ok
}
