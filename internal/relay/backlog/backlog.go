// Package backlog keeps a relay's heads on its disk until the road has room. No node uses it yet.
//
// Logs take turns, and within a log its clients do, each with its oldest head. The disk has only
// each log's heads in the order in which they came. Whose turn it is stays in memory, at eight bytes a head.
package backlog

import (
	"bytes"
	"encoding/binary"
	"sync"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
)

// recordBytes is about what a head takes on the disk beside its own bytes.
const recordBytes = 32

// Entry is a head that has had its turn. It stays on the disk until it is removed.
type Entry struct {
	// Head must be opened again, since the directory may have changed.
	Head []byte

	key []byte
}

// Backlog is the heads that wait for one road. It is safe for concurrent use.
type Backlog struct {
	store  kv.Store
	prefix []byte

	mu    sync.Mutex
	room  int64
	heads int
	lines map[head.LogID]*line
	// turns has the lines that are not empty, the next one first.
	turns []*line
}

// Open returns the backlog under a prefix of keys, which may take budget bytes. Heads that were not removed wait again.
func Open(store kv.Store, prefix []byte, budget int64) *Backlog {
	b := &Backlog{store: store, prefix: prefix, room: budget, lines: map[head.LogID]*line{}}
	store.Scan(prefix, kv.End(prefix), func(key, value []byte) bool {
		l := b.lineOf(head.LogID(key[len(prefix):]))
		b.giveTurn(l)
		l.restore(binary.BigEndian.Uint64(key[len(key)-8:]))
		b.heads, b.room = b.heads+1, b.room-cost(value)
		return true
	})
	return b
}

// Add reports whether there was room for h. client is any number that stands for its client.
// The head is durable after the store's next sync.
func (b *Backlog) Add(h head.Head, client uint64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.room < cost(h.Bytes()) || b.heads >= maxHeads {
		return false
	}
	b.heads, b.room = b.heads+1, b.room-cost(h.Bytes())
	l := b.lineOf(h.LogID())
	b.giveTurn(l)
	var batch kv.Batch
	batch.Set(b.key(l, l.add(client)), h.Bytes())
	b.store.Write(&batch)
	return true
}

// Next returns the head whose turn it is.
func (b *Backlog) Next() (e Entry, ok bool) {
	if e.key = b.nextKey(); e.key != nil {
		e.Head, ok = b.store.Get(e.key)
	}
	return e, ok
}

func (b *Backlog) nextKey() []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.turns) == 0 {
		return nil
	}
	l := b.turns[0]
	key := b.key(l, l.next())
	if b.turns = b.turns[1:]; len(l.places) > 0 {
		b.turns = append(b.turns, l)
	}
	return key
}

// Remove ends an entry. Call it once.
func (b *Backlog) Remove(e Entry) {
	var batch kv.Batch
	batch.Delete(e.key)
	b.store.Write(&batch)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.heads, b.room = b.heads-1, b.room+cost(e.Head)
}

// Len counts the heads that have not been removed.
func (b *Backlog) Len() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.heads
}

func (b *Backlog) lineOf(log head.LogID) *line {
	if b.lines[log] == nil {
		b.lines[log] = newLine(log)
	}
	return b.lines[log]
}

// giveTurn is for a line that is about to grow.
func (b *Backlog) giveTurn(l *line) {
	if len(l.places) == 0 {
		b.turns = append(b.turns, l)
	}
}

func (b *Backlog) key(l *line, number uint64) []byte {
	return bytes.Join([][]byte{b.prefix, l.log[:], kv.Uint(number)}, nil)
}

func cost(head []byte) int64 { return int64(len(head) + recordBytes) }
