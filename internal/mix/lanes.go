package mix

// lanes is a set of queues served in turn, so that a long one delays no other.
type lanes[K comparable, V any] struct {
	queues map[K][]V
	turns  []K // the keys with a queue, next first
}

func (l *lanes[K, V]) push(key K, value V) {
	if l.queues == nil {
		l.queues = make(map[K][]V)
	}
	if len(l.queues[key]) == 0 {
		l.turns = append(l.turns, key)
	}
	l.queues[key] = append(l.queues[key], value)
}

func (l *lanes[K, V]) pop() (value V, ok bool) {
	if len(l.turns) == 0 {
		return value, false
	}
	key := l.turns[0]
	l.turns = l.turns[1:]
	queue := l.queues[key]
	value = queue[0]
	clear(queue[:1])
	if len(queue) == 1 {
		delete(l.queues, key)
	} else {
		l.queues[key] = queue[1:]
		l.turns = append(l.turns, key)
	}
	return value, true
}
