package intake

import (
	"io"
	"sync"
)

// A source is light while it holds no more than an ordinary hand-in with its answer.
const lightSource = 4 * maxPooled

// A memory shares the bytes of large messages among sources. A slow client gives nothing
// back, so a share of what is free would not do: a dozen sources, one after the other,
// would leave none. When it is full, the source that holds the most loses a connection.
type memory struct {
	size int

	mu      sync.Mutex
	holders map[*holder]struct{}
	held    map[source]int
	// leaving is what closed connections have not given back yet.
	used, leaving int
}

// A holder is one exchange's part of a memory.
type holder struct {
	from   source
	conn   io.Closer
	bytes  int
	closed bool
}

// newMemory keeps a third of its bytes for what closed connections still hold.
func newMemory(bytes int) *memory {
	return &memory{size: bytes / 3 * 2, holders: map[*holder]struct{}{}, held: map[source]int{}}
}

// take reports false if there is no room, and none can be made at a heavier source's cost.
func (m *memory) take(h *holder, bytes int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	// Flooders push each other out faster than a starved relay frees what they held. They stop
	// short of a reserve, or they would stop everybody.
	limit := m.size + m.size/4
	if m.held[h.from]+bytes <= lightSource {
		limit += m.size / 4
	}
	if h.closed || m.used+m.leaving+bytes > limit {
		return false
	}
	for m.used+bytes > m.size {
		victim := m.heaviest()
		if victim == nil || m.held[victim.from] <= m.held[h.from]+bytes {
			return false
		}
		m.remove(victim)
		victim.closed, m.leaving = true, m.leaving+victim.bytes
		_ = victim.conn.Close()
	}
	m.holders[h] = struct{}{}
	h.bytes, m.used = h.bytes+bytes, m.used+bytes
	m.held[h.from] += bytes
	return true
}

func (m *memory) heaviest() (found *holder) {
	most := 0
	for h := range m.holders {
		if held := m.held[h.from]; held > most {
			found, most = h, held
		}
	}
	return found
}

// give returns all that h has taken.
func (m *memory) give(h *holder) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if h.closed {
		m.leaving -= h.bytes
	} else {
		m.remove(h)
	}
}

func (m *memory) remove(h *holder) {
	delete(m.holders, h)
	m.used -= h.bytes
	if m.held[h.from] -= h.bytes; m.held[h.from] == 0 {
		delete(m.held, h.from)
	}
}
