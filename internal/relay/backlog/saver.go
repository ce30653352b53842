package backlog

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/fair"
	"keelstone.example/treepollen/internal/machine/kv"
)

// savePause gathers heads for one sync. Those that end meanwhile never reach the disk.
const savePause = time.Second

// A Saver keeps the heads that are not in custody over a restart, on this disk alone: each may be a fork
// whose client never comes back. Nothing waits for its writes, since a fork must get out past a disk that hangs.
type Saver struct {
	store  kv.Store
	prefix []byte
	seals  seals
	// earlier is the last number that an earlier life used.
	earlier uint64
	changed clock.Signal

	mu        sync.Mutex
	last      uint64
	room      *fair.Bound[uint16]
	unwritten map[uint64]unwritten
	ended     []uint64
}

type unwritten struct {
	checkpoint []byte
	at         fair.Place[uint16]
}

// NewSaver lets memory bytes of heads wait to be written. oldKey may be nil.
func NewSaver(store kv.Store, prefix []byte, memory int, key, oldKey ed25519.PrivateKey) *Saver {
	s := &Saver{store: store, prefix: prefix, changed: clock.NewSignal(), room: fair.NewBound[uint16](memory), unwritten: map[uint64]unwritten{}}
	s.seals = sealsOf("treepollen saved heads 1", key, oldKey)
	store.ScanBack(prefix, kv.End(prefix), func(key, _ []byte) bool {
		s.earlier = binary.BigEndian.Uint64(key[len(prefix):])
		return false
	})
	s.last = s.earlier
	return s
}

func (s *Saver) key(number uint64) []byte { return slices.Concat(s.prefix, kv.Uint(number)) }

// save returns the head's number, or zero if the disk is too far behind.
func (s *Saver) save(checkpoint []byte, at fair.Place[uint16]) (number uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.room.Take(at, len(checkpoint)) {
		return 0
	}
	s.last++
	s.unwritten[s.last] = unwritten{checkpoint, at}
	s.changed.Raise()
	return s.last
}

// Forget deletes a saved head. Zero stands for none.
func (s *Saver) Forget(number uint64) {
	if number == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if u, found := s.unwritten[number]; found {
		delete(s.unwritten, number)
		s.room.Give(u.at, len(u.checkpoint))
		return
	}
	s.ended = append(s.ended, number)
	s.changed.Raise()
}

// Run writes until ctx ends, and then what is left.
func (s *Saver) Run(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-s.changed:
			clock.Sleep(ctx, savePause)
		case <-ctx.Done():
		}
		s.write()
	}
	s.write()
}

func (s *Saver) write() {
	s.mu.Lock()
	due, ended := s.unwritten, s.ended
	s.unwritten, s.ended = map[uint64]unwritten{}, nil
	s.mu.Unlock()
	var b kv.Batch
	for number, u := range due {
		b.Set(s.key(number), s.seals.seal(u.checkpoint))
	}
	for _, number := range ended {
		b.Delete(s.key(number))
	}
	if len(due) > 0 {
		s.store.WriteSync(&b)
	} else if len(ended) > 0 { // A head that comes back only goes up again.
		s.store.Write(&b)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, u := range due {
		s.room.Give(u.at, len(u.checkpoint))
	}
}

// Earlier visits what earlier lives have saved, oldest first. A checkpoint is nil if none of this relay's keys opens it.
func (s *Saver) Earlier(yield func(number uint64, checkpoint []byte) bool) {
	for number := uint64(0); number < s.earlier; {
		var checkpoint []byte
		from := number + 1
		number = s.earlier
		s.store.Scan(s.key(from), s.key(s.earlier+1), func(key, sealed []byte) bool {
			number, checkpoint = binary.BigEndian.Uint64(key[len(s.prefix):]), s.seals.open(sealed)
			return false
		})
		if !yield(number, checkpoint) {
			return
		}
	}
}
