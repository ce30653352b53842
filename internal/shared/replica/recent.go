package replica

import (
	"crypto/sha256"
	"hash/crc32"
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

// stems is a Bloom filter of one bucket. With 300 records, as among five million at one of 12 auditors, it still knows four in five others to be absent.
type stems [16]uint64

func (r *Replica) bitsOf(key []byte) (word uint32, mask uint64) {
	hash := crc32.ChecksumIEEE(key[:min(len(key), r.config.Stem)])
	return hash >> 12 % uint32(len(stems{})), 1<<(hash%64) | 1<<(hash>>6%64)
}

// MayHave is false only if no record has the stem of a key.
func (r *Replica) MayHave(key []byte) bool {
	if len(key) < 2 {
		return false
	}
	s := &r.shards[key[0]]
	word, mask := r.bitsOf(key)
	return s.unread || s.buckets[key[1]] != nil && s.buckets[key[1]].stems[word]&mask == mask
}

func (r *Replica) get(key []byte) (value []byte, held bool) {
	if !r.MayHave(key) {
		return nil, false
	}
	return r.config.Disk.Get(key)
}
