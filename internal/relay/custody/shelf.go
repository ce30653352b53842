package custody

import (
	"encoding/binary"
	"sync"

	"keelstone.example/treepollen/internal/machine/kv"
)

// A shelf keeps parcels on disk in their order of arrival. Under their names, which
// are random, the store would rewrite all older ones to sort each few new ones in.
//
// A key is a running number and a label. The value is the parcel, behind its share
// if it is another relay's.
type shelf struct {
	store kv.Store

	mu      sync.Mutex
	last    uint64
	numbers map[label]uint64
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
	store.Scan(shelfPrefix, kv.End(shelfPrefix), func(key, _ []byte) bool {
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

// get returns nil for a parcel that is not there.
func (s *shelf) get(l label) []byte {
	s.mu.Lock()
	number := s.numbers[l]
	s.mu.Unlock()
	value, _ := s.store.Get(l.key(number))
	return value
}

// put returns once the value is synced.
func (s *shelf) put(l label, value []byte) {
	var batch kv.Batch
	s.add(l, value, &batch)
	s.store.WriteSync(&batch)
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
