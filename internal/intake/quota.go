package intake

import "sync"

// A quota shares a bounded resource between sources. A source may take more
// only if that leaves at least as much free as it then holds. So a busy site
// behind one address can use half, and yet nobody can take the last of it.
type quota struct {
	mu   sync.Mutex
	free int
	held map[source]int
}

func newQuota(size int) *quota {
	return &quota{free: size, held: make(map[source]int)}
}

func (q *quota) take(from source, amount int) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	held := q.held[from] + amount
	if held > q.free-amount {
		return false
	}
	q.held[from] = held
	q.free -= amount
	return true
}

func (q *quota) give(from source, amount int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.free += amount
	if q.held[from] -= amount; q.held[from] == 0 {
		delete(q.held, from)
	}
}
