// Package recent is a bounded map that keeps what was used last.
package recent

// Map has two generations. An entry that is not used while one fills is forgotten with the one before.
// It is not safe for concurrent use.
type Map[K comparable, V any] struct {
	// Room is the size of a generation. With none, the map stays empty.
	Room int

	young, old map[K]V
}

// Get counts as a use.
func (m *Map[K, V]) Get(key K) (V, bool) {
	value, ok := m.young[key]
	if !ok {
		if value, ok = m.old[key]; ok {
			m.Put(key, value)
		}
	}
	return value, ok
}

// Put adds or replaces an entry.
func (m *Map[K, V]) Put(key K, value V) {
	if m.Room == 0 {
		return
	}
	if m.young == nil || len(m.young) >= m.Room {
		m.young, m.old = map[K]V{}, m.young
	}
	m.young[key] = value
}

// Delete forgets an entry.
func (m *Map[K, V]) Delete(key K) {
	delete(m.young, key)
	delete(m.old, key)
}
