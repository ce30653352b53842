// Package fair shares a queue among those who fill it.
package fair

// Queue is a set of queues served in turn, so that a long one delays no other.
// It counts their bytes, and leaves the bounds to its user. The zero value is ready.
type Queue[K comparable, V any] struct {
	lanes map[K]lane[V]
	turns []K // the keys with a lane, next first
	bytes int
}

type lane[V any] struct {
	items []item[V]
	bytes int
}

type item[V any] struct {
	value V
	bytes int
}

// Push adds a value to the end of key's queue.
func (q *Queue[K, V]) Push(key K, value V, bytes int) {
	if q.lanes == nil {
		q.lanes = make(map[K]lane[V])
	}
	l, waiting := q.lanes[key]
	if !waiting {
		q.turns = append(q.turns, key)
	}
	q.lanes[key] = lane[V]{append(l.items, item[V]{value, bytes}), l.bytes + bytes}
	q.bytes += bytes
}

// Pop removes the first value of the queue whose turn it is.
func (q *Queue[K, V]) Pop() (value V, ok bool) {
	if len(q.turns) == 0 {
		return value, false
	}
	key := q.turns[0]
	q.turns = q.turns[1:]
	l := q.lanes[key]
	first := l.items[0]
	clear(l.items[:1])
	q.bytes -= first.bytes
	if len(l.items) == 1 {
		delete(q.lanes, key)
	} else {
		q.lanes[key] = lane[V]{l.items[1:], l.bytes - first.bytes}
		q.turns = append(q.turns, key)
	}
	return first.value, true
}

// Of measures one key's queue.
func (q *Queue[K, V]) Of(key K) (values, bytes int) {
	l := q.lanes[key]
	return len(l.items), l.bytes
}

// All returns how many keys have a queue, and the bytes in all of them.
func (q *Queue[K, V]) All() (keys, bytes int) { return len(q.turns), q.bytes }
