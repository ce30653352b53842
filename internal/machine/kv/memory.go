package kv

import (
	"bytes"
	"sync"

	"github.com/google/btree"
)

// Memory is a Store for simulations, which knows what a power cut would leave.
type Memory struct {
	mu               sync.Mutex
	current, synced  *btree.BTreeG[pair]
	size, syncedSize int64
}

type pair struct{ key, value []byte }

func (p pair) size() int64 { return int64(len(p.key) + len(p.value)) }

// NewMemory returns an empty store.
func NewMemory() *Memory {
	tree := btree.NewG(8, func(a, b pair) bool { return bytes.Compare(a.key, b.key) < 0 })
	return &Memory{current: tree, synced: tree.Clone()}
}

// CrashImage returns an independent store that holds only what was synced.
func (m *Memory) CrashImage() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &Memory{current: m.synced.Clone(), synced: m.synced.Clone(), size: m.syncedSize, syncedSize: m.syncedSize}
}

// Get implements Store.
func (m *Memory) Get(key []byte) ([]byte, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	found, ok := m.current.Get(pair{key: key})
	return bytes.Clone(found.value), ok
}

func (m *Memory) snapshot() *btree.BTreeG[pair] {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.current.Clone()
}

// Scan implements Store.
func (m *Memory) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	m.snapshot().AscendRange(pair{key: lo}, pair{key: hi}, func(p pair) bool { return visit(p.key, p.value) })
}

// ScanBack implements Store.
func (m *Memory) ScanBack(lo, hi []byte, visit func(key, value []byte) bool) {
	m.snapshot().DescendLessOrEqual(pair{key: hi}, func(p pair) bool {
		return bytes.Equal(p.key, hi) || bytes.Compare(p.key, lo) >= 0 && visit(p.key, p.value)
	})
}

// Write implements Store.
func (m *Memory) Write(b *Batch) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, c := range b.changes {
		switch c.kind {
		case set:
			p := pair{bytes.Clone(c.key), bytes.Clone(c.value)}
			old, _ := m.current.ReplaceOrInsert(p)
			m.size += p.size() - old.size()
		case remove:
			m.remove(c.key)
		case removeRange:
			m.current.Clone().AscendRange(pair{key: c.key}, pair{key: c.value}, func(p pair) bool {
				m.remove(p.key)
				return true
			})
		}
	}
}

func (m *Memory) remove(key []byte) {
	old, _ := m.current.Delete(pair{key: key})
	m.size -= old.size()
}

// WriteSync implements Store.
func (m *Memory) WriteSync(b *Batch) {
	m.Write(b)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.synced, m.syncedSize = m.current.Clone(), m.size
}

// ExpectMisses implements Store.
func (*Memory) ExpectMisses([]byte) {}

// Size implements Store.
func (m *Memory) Size() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.size
}
