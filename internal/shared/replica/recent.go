package replica

import (
	"crypto/sha256"
	"hash/maphash"
)

// Most offers are of a record that came a short while ago, or of one that never came. Neither needs the disk.

// shortDigest is seeded, so that no log can sign heads for which two are equal.
type shortDigest uint64

func (r *Replica) shorten(d Digest) shortDigest { return shortDigest(maphash.Comparable(r.seed, d)) }

func (r *Replica) remember(d Digest) { r.recent.Put(r.shorten(d), struct{}{}) }

// DigestFor names the records of a key that have a State.
func DigestFor(key, state []byte) Digest {
	hash := sha256.Sum256(append(appendKey(make([]byte, 0, 128), key), state...))
	return Digest(hash[:])
}

// Remembers reports whether the record of a digest is known to be on the disk. It may be there even if not.
func (r *Replica) Remembers(d Digest) bool {
	_, ok := r.recent.Get(r.shorten(d))
	return ok
}

// Has reports whether the record of a key has a digest. So a repeat is told without merging what nobody has verified.
func (r *Replica) Has(key []byte, d Digest) bool {
	own, held := r.get(key)
	if !held || r.recordDigest(key, own) != d {
		return false
	}
	r.remember(d)
	return true
}

// A stem is a hash of the start of a key.
type stem uint64

func (r *Replica) stemOf(key []byte) stem {
	return stem(maphash.Bytes(r.seed, key[:min(len(key), r.config.Stem)]))
}

// stems is a Bloom filter of one bucket. It cannot grow or forget, so it is made anew once its room is used up.
type stems struct {
	words []uint64
	room  int
}

const (
	// A new filter has stemsPerWord, and so knows 99 of 100 other stems to be absent.
	stemsPerWord, leastWords = 4, 8
	// mostWords, or 32 MiB, are divided among the buckets of the shards in use.
	mostWords = 1 << 22
)

func (r *Replica) newStems(all []stem) stems {
	words := max(len(all)/stemsPerWord, leastWords)
	if words > leastWords {
		inUse := 1
		for i := range r.shards {
			if s := &r.shards[i]; s.held || s.unread || s.whole.count > 0 {
				inUse++
			}
		}
		words = min(words, mostWords/buckets/inUse)
	}
	s := stems{words: make([]uint64, words), room: 2 * max(len(all), stemsPerWord*leastWords)}
	for _, one := range all {
		s.add(one)
	}
	return s
}

func (s *stems) bitsOf(one stem) (word *uint64, mask uint64) {
	return &s.words[uint64(one>>18)%uint64(len(s.words))], 1<<(one%64) | 1<<(one>>6%64) | 1<<(one>>12%64)
}

func (s *stems) mayHave(one stem) bool {
	word, mask := s.bitsOf(one)
	return *word&mask == mask
}

func (s *stems) add(one stem) {
	if word, mask := s.bitsOf(one); *word&mask != mask {
		*word |= mask
		s.room--
	}
}

// renewStems is for a key whose listing is on the disk.
func (r *Replica) renewStems(key []byte) {
	if s := &r.shards[key[0]]; s.buckets[key[1]].stems.room <= 0 {
		s.buckets[key[1]], _ = r.readBucket(key[0], key[1])
	}
}

// IsEmpty is true only if a shard has no record.
func (r *Replica) IsEmpty(shard byte) bool {
	return !r.shards[shard].unread && r.shards[shard].whole.count == 0
}

// MayHave is false only if no record has the stem of a key.
func (r *Replica) MayHave(key []byte) bool {
	if len(key) < 2 {
		return false
	}
	s := &r.shards[key[0]]
	return s.unread || s.buckets[key[1]] != nil && s.buckets[key[1]].stems.mayHave(r.stemOf(key))
}

func (r *Replica) get(key []byte) (value []byte, held bool) {
	if !r.MayHave(key) {
		return nil, false
	}
	return r.config.Disk.Get(key)
}
