package kv

import (
	"bytes"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"keelstone.example/treepollen/internal/machine/clock"
)

const (
	// A sketch takes 1 to 32 MiB.
	minSketchWords = 1 << 17
	maxSketchWords = 1 << 22
	// A sketch begins with up to so many keys for each word. It cannot forget deleted ones, so it is replaced after as many again.
	keysPerWord = 4
	// Reading the clock costs as much as reading a key.
	keysPerPace = 64
)

// sketch is a Bloom filter that sets three bits of one word for each key.
type sketch struct {
	seed  maphash.Seed
	added atomic.Int64
	words []atomic.Uint64
}

func (s *sketch) bitsOf(key []byte) (*atomic.Uint64, uint64) {
	sum := maphash.Bytes(s.seed, key)
	return &s.words[(sum>>18)%uint64(len(s.words))], 1<<(sum%64) | 1<<((sum>>6)%64) | 1<<((sum>>12)%64)
}

// add reports whether the key seemed absent before.
func (s *sketch) add(key []byte) bool {
	word, bits := s.bitsOf(key)
	return word.Or(bits)&bits != bits
}

func (s *sketch) life() int64 { return keysPerWord * int64(len(s.words)) }

// filter knows the keys with one prefix.
type filter struct {
	prefix []byte
	// complete has every such key, and next those written since its scan began.
	complete atomic.Pointer[sketch]
	next     *sketch
	scanning atomic.Bool
}

// filters tell that a key is absent without Pebble, which would ask each of its
// memtables and files. The zero value knows of no absent key.
type filters struct {
	list    atomic.Value // of []*filter
	closing atomic.Bool
	scans   sync.WaitGroup
	// writing is shared by commits, so that a scan either sees a commit, or has
	// its sketch in next before that begins.
	writing sync.RWMutex
}

func (fs *filters) all() []*filter {
	list, _ := fs.list.Load().([]*filter)
	return list
}

func (fs *filters) of(prefix []byte) *filter {
	fs.writing.Lock()
	defer fs.writing.Unlock()
	for _, f := range fs.all() {
		if bytes.Equal(f.prefix, prefix) {
			return f
		}
	}
	f := &filter{prefix: prefix}
	fs.list.Store(append(slices.Clip(fs.all()), f))
	return f
}

func (fs *filters) lacks(key []byte) bool {
	for _, f := range fs.all() {
		if s := f.complete.Load(); s != nil && bytes.HasPrefix(key, f.prefix) {
			word, bits := s.bitsOf(key)
			return word.Load()&bits != bits
		}
	}
	return false
}

// note must be told of a key before it can be read, with d.filters.writing held.
func (d *Disk) note(key []byte) {
	for _, f := range d.filters.all() {
		if !bytes.HasPrefix(key, f.prefix) {
			continue
		}
		s := f.complete.Load()
		if s != nil && s.add(key) && s.added.Add(1) >= s.life() {
			d.renew(f, len(s.words))
		}
		if f.next != s {
			f.next.add(key)
		}
	}
}

// ExpectMisses implements Store.
func (d *Disk) ExpectMisses(prefix []byte) { d.renew(d.filters.of(prefix), minSketchWords) }

// renew reads f's keys into a new sketch, in the background.
func (d *Disk) renew(f *filter, words int) {
	if f.scanning.Swap(true) {
		return
	}
	d.filters.scans.Go(func() {
		defer f.scanning.Store(false)
		for !d.sketch(f, words) && !d.filters.closing.Load() {
			words = min(4*words, maxSketchWords)
		}
	})
}

// sketch gives up as soon as the keys are too many for one that could be larger.
func (d *Disk) sketch(f *filter, words int) (whole bool) {
	s := &sketch{seed: maphash.MakeSeed(), words: make([]atomic.Uint64, words)}
	d.filters.writing.Lock()
	f.next = s
	d.filters.writing.Unlock()
	var pacer clock.Pacer
	keys, whole := 0, true
	d.Scan(f.prefix, End(f.prefix), func(key, _ []byte) bool {
		s.add(key)
		if keys++; keys%keysPerPace == 0 {
			pacer.Pace()
			whole = !d.filters.closing.Load() && (keys <= keysPerWord*words || words == maxSketchWords)
		}
		return whole
	})
	if whole {
		f.complete.Store(s)
	}
	return whole
}
