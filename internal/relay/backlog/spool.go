package backlog

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"sync"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
)

// A segment is closed once it has segmentBytes. It costs one write and one delete, whatever its heads.
const segmentBytes = 16 << 10

// A Spool keeps the heads that got "retry" unread, in order, until the relay has time for them. Nobody has
// verified them, so they are sealed on the disk. They are there within about a second, and nothing waits for that.
type Spool struct {
	store        kv.Store
	prefix       []byte
	seals        seals
	memory, room int
	added, fills clock.Signal

	mu sync.Mutex
	// A segment's key is its offset among all that were written. Those from first up to end are on the disk.
	first, end uint64
	unwritten  [][]byte
	// inMemory counts the bytes of unwritten segments, and of those that are being written.
	inMemory int
}

// NewSpool takes room bytes, of which memory may wait to be written. oldKey may be nil.
func NewSpool(store kv.Store, prefix []byte, memory, room int, key, oldKey ed25519.PrivateKey) *Spool {
	s := &Spool{
		store: store, prefix: prefix, seals: sealsOf("treepollen unread heads 1", key, oldKey),
		memory: memory, room: room, added: clock.NewSignal(), fills: clock.NewSignal(),
	}
	store.Scan(prefix, kv.End(prefix), func(key, _ []byte) bool {
		s.first = s.offsetOf(key)
		return false
	})
	store.ScanBack(prefix, kv.End(prefix), func(key, sealed []byte) bool {
		s.end = s.offsetOf(key) + uint64(len(sealed))
		return false
	})
	return s
}

func (s *Spool) key(offset uint64) []byte   { return slices.Concat(s.prefix, kv.Uint(offset)) }
func (s *Spool) offsetOf(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(s.prefix):]) }

// Add copies a record, and reports whether it had room.
func (s *Spool) Add(record []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.inMemory+len(record) > min(s.memory, s.room-int(s.end-s.first)) {
		return false
	}
	if len(s.unwritten) == 0 || len(s.unwritten[len(s.unwritten)-1]) >= segmentBytes {
		s.unwritten = append(s.unwritten, make([]byte, 0, segmentBytes*9/8))
	}
	last := &s.unwritten[len(s.unwritten)-1]
	s.inMemory -= len(*last)
	*last = append(binary.AppendUvarint(*last, uint64(len(record))), record...)
	s.inMemory += len(*last)
	s.added.Raise()
	if s.inMemory > s.memory/4 {
		s.fills.Raise()
	}
	return true
}

// Bytes is the size of what waits.
func (s *Spool) Bytes() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return int(s.end-s.first) + s.inMemory
}

// Take removes the oldest records, a segment's worth. One goroutine calls it.
func (s *Spool) Take() (records [][]byte) {
	segment, ok := s.takeFromDisk()
	if !ok {
		segment = s.takeFromMemory()
	}
	for len(segment) > 0 { // The seal shows that Add wrote these lengths.
		length, n := binary.Uvarint(segment)
		records, segment = append(records, segment[n:][:length]), segment[n:][length:]
	}
	return records
}

// takeFromDisk gives an empty segment for one that none of this relay's keys opens.
func (s *Spool) takeFromDisk() (segment []byte, ok bool) {
	s.mu.Lock()
	first, end := s.first, s.end
	s.mu.Unlock()
	if first == end {
		return nil, false
	}
	var b kv.Batch
	next := end
	s.store.Scan(s.key(first), s.key(end), func(key, sealed []byte) bool {
		segment, next = s.seals.open(sealed), s.offsetOf(key)+uint64(len(sealed))
		b.Delete(slices.Clone(key))
		return false
	})
	s.store.Write(&b) // A segment that a crash brings back is only read again.
	s.mu.Lock()
	defer s.mu.Unlock()
	s.first = next
	return segment, true
}

func (s *Spool) takeFromMemory() (segment []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.unwritten) > 0 {
		segment, s.unwritten = s.unwritten[0], s.unwritten[1:]
		s.inMemory -= len(segment)
	}
	return segment
}

// Run writes until ctx ends, and then what is left.
func (s *Spool) Run(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-s.added:
			s.fills.Wait(ctx, savePause)
		case <-ctx.Done():
		}
		s.write()
	}
	s.write()
}

func (s *Spool) write() {
	s.mu.Lock()
	due, end := s.unwritten, s.end
	s.unwritten = nil
	s.mu.Unlock()
	if len(due) == 0 {
		return
	}
	var b kv.Batch
	written := 0
	for _, segment := range due {
		sealed := s.seals.seal(segment)
		b.Set(s.key(end), sealed)
		end, written = end+uint64(len(sealed)), written+len(segment)
	}
	s.store.WriteSync(&b)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.end, s.inMemory = end, s.inMemory-written
}
