package kv

import (
	"bytes"
	"hash/maphash"
	"sync"
	"sync/atomic"

	"keelstone.example/treepollen/internal/machine/clock"
)

const (
	// A sketch takes 1 MiB. With 1.6 million keys, it still knows most others to be absent.
	sketchWords = 1 << 17
	// A sketch cannot forget deleted keys, so it is replaced after this many new ones.
	sketchLife = 1 << 19
)

// sketch is a Bloom filter that sets three bits of one word for each key.
type sketch struct {
	prefix []byte
	seed   maphash.Seed
	added  atomic.Int64
	words  [sketchWords]atomic.Uint64
}

func (s *sketch) bitsOf(key []byte) (*atomic.Uint64, uint64) {
	sum := maphash.Bytes(s.seed, key)
	return &s.words[(sum>>18)%sketchWords], 1<<(sum%64) | 1<<((sum>>6)%64) | 1<<((sum>>12)%64)
}

// add reports whether the key seemed absent before.
func (s *sketch) add(key []byte) bool {
	word, bits := s.bitsOf(key)
	return word.Or(bits)&bits != bits
}

func (s *sketch) covers(key []byte) bool { return s != nil && bytes.HasPrefix(key, s.prefix) }

// filter tells that a key is absent without Pebble, which would ask each of its
// memtables and files. The zero value knows of no absent key.
type filter struct {
	// complete has every key with its prefix.
	complete atomic.Pointer[sketch]
	scanning atomic.Bool
	closing  atomic.Bool
	scans    sync.WaitGroup

	// writing is shared by commits, so that a scan either sees a commit, or has
	// its sketch in next before that begins.
	writing sync.RWMutex
	next    *sketch
}

func (f *filter) lacks(key []byte) bool {
	s := f.complete.Load()
	if !s.covers(key) {
		return false
	}
	word, bits := s.bitsOf(key)
	return word.Load()&bits != bits
}

// note must be told of a key before it can be read, with d.filter.writing held.
func (d *Disk) note(key []byte) {
	f := &d.filter
	s := f.complete.Load()
	if s.covers(key) && s.add(key) && s.added.Add(1) >= sketchLife {
		d.ExpectMisses(s.prefix)
	}
	if f.next != s && f.next.covers(key) {
		f.next.add(key)
	}
}

// ExpectMisses implements Store. It reads the keys in the background.
func (d *Disk) ExpectMisses(prefix []byte) {
	f := &d.filter
	if f.scanning.Swap(true) {
		return
	}
	f.scans.Go(func() {
		defer f.scanning.Store(false)
		s := &sketch{prefix: prefix, seed: maphash.MakeSeed()}
		f.writing.Lock()
		f.next = s
		f.writing.Unlock()
		var pacer clock.Pacer
		d.Scan(prefix, End(prefix), func(key, _ []byte) bool {
			pacer.Pace()
			s.add(key)
			return !f.closing.Load()
		})
		if !f.closing.Load() {
			f.complete.Store(s)
		}
	})
}
