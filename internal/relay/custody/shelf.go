package custody

import (
	"bytes"
	"context"
	"encoding/binary"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
)

// A shelf keeps parcels on disk in their order of arrival.
//
// A key is a running number and a label. The value is the parcel, behind its share
// if it is another relay's.
type shelf struct {
	store shelfStore

	gathering sync.Mutex // Guards the next three. It comes before mu.
	next      *write
	// farthest is how long after its beat the last parcel lately came, at farthestAt.
	farthest   time.Duration
	farthestAt time.Time

	mu      sync.Mutex
	last    uint64
	numbers map[label]uint64
}

// shelfStore is a real node's reel, or a simulated node's store.
type shelfStore interface {
	Get(key []byte) ([]byte, bool)
	Scan(lo, hi []byte, visit func(key, value []byte) bool)
	Write(b *kv.Batch)
	WriteSync(b *kv.Batch)
}

// moveToReel takes over the parcels that earlier releases kept in the store. After a crash it goes on.
func moveToReel(disk *kv.Disk) {
	var copies, erasure kv.Batch
	moved := false
	move := func() {
		if copies.Len() > 0 {
			disk.Reel().WriteSync(&copies)
			disk.WriteSync(&erasure)
			moved = true
		}
		copies, erasure = kv.Batch{}, kv.Batch{}
	}
	disk.Scan(shelfPrefix, kv.End(shelfPrefix), func(key, value []byte) bool {
		copies.Set(bytes.Clone(key), bytes.Clone(value))
		if erasure.Delete(bytes.Clone(key)); copies.Len() == movedAtOnce {
			move()
		}
		return true
	})
	if move(); moved {
		disk.Purge(shelfPrefix, kv.End(shelfPrefix)) // They have shares.
	}
}

const movedAtOnce = 32

// linger is about how far apart the parcels of one beat arrive from one place, and longestLinger from any.
const linger, longestLinger = 10 * time.Millisecond, 60 * time.Millisecond

// noteArrival returns how long a parcel on a beat should wait for the others. Its
// owner waits for far custodians anyway. It needs s.gathering.
func (s *shelf) noteArrival() time.Duration {
	late := beat - clock.UntilBeat(beat)
	if late <= longestLinger && (late >= s.farthest-linger/2 || time.Since(s.farthestAt) > trafficSpan) {
		s.farthest, s.farthestAt = late, time.Now()
	}
	return max(s.farthest-late+linger/2, linger)
}

// write is the values that share a sync.
type write struct {
	batch  kv.Batch
	due    clock.Signal
	synced chan struct{}
}

type label struct {
	name  Name
	owner string // Empty for this relay's own.
}

const numberSize = 8

var shelfPrefix = kv.Key(kv.SpaceCustody)

func (l label) key(number uint64) []byte {
	return kv.Key(kv.SpaceCustody, kv.Uint(number), l.name[:], []byte(l.owner))
}

func openShelf(store kv.Store) *shelf {
	s := &shelf{store: store, numbers: map[label]uint64{}}
	if disk, isReal := store.(*kv.Disk); isReal {
		moveToReel(disk)
		s.store = disk.Reel()
	}
	s.store.Scan(shelfPrefix, kv.End(shelfPrefix), func(key, _ []byte) bool {
		if key = key[len(shelfPrefix):]; len(key) >= numberSize+hashSize {
			s.last = binary.BigEndian.Uint64(key)
			s.numbers[label{Name(key[numberSize:]), string(key[numberSize+hashSize:])}] = s.last
		}
		return true
	})
	return s
}

// labels lists this relay's own parcels, or else the others.
func (s *shelf) labels(own bool) (found []label) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for l := range s.numbers {
		if own == (l.owner == "") {
			found = append(found, l)
		}
	}
	return found
}

// keepReadable adds a value that is durable elsewhere, unless it is there.
func (s *shelf) keepReadable(l label, value []byte) {
	if s.get(l) == nil {
		var batch kv.Batch
		s.add(l, value, &batch)
		s.store.Write(&batch)
	}
}

func (s *shelf) has(l label) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, found := s.numbers[l]
	return found
}

// get returns nil for a parcel that is not there.
func (s *shelf) get(l label) []byte {
	s.mu.Lock()
	number := s.numbers[l]
	s.mu.Unlock()
	value, _ := s.store.Get(l.key(number))
	return value
}

// put returns once the value is synced. On a beat it waits a moment for others, unless one comes that cannot wait.
func (s *shelf) put(ctx context.Context, l label, value []byte, onBeat bool) {
	s.gathering.Lock()
	w, isFirst := s.next, s.next == nil
	if isFirst {
		w = &write{due: clock.NewSignal(), synced: make(chan struct{})}
		s.next = w
	}
	s.add(l, value, &w.batch)
	var wait time.Duration
	if onBeat {
		wait = s.noteArrival()
	}
	s.gathering.Unlock()
	if !isFirst {
		if !onBeat {
			w.due.Raise()
		}
		<-w.synced
		return
	}
	if onBeat {
		w.due.Wait(ctx, wait)
	}
	s.gathering.Lock()
	s.next = nil
	s.gathering.Unlock()
	s.store.WriteSync(&w.batch)
	close(w.synced)
}

// add replaces any value under that label.
func (s *shelf) add(l label, value []byte, batch *kv.Batch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, found := s.numbers[l]; !found {
		s.last++
		s.numbers[l] = s.last
	}
	batch.Set(l.key(s.numbers[l]), value)
}

func (s *shelf) remove(l label, batch *kv.Batch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if number, found := s.numbers[l]; found {
		delete(s.numbers, l)
		batch.Delete(l.key(number))
	}
}
