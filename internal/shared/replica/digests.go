package replica

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"
)

const buckets = 256

// Digest stands for a record, a bucket or a shard. That of nothing is zero.
type Digest [16]byte

func digestOf(data []byte) Digest {
	hash := sha256.Sum256(data)
	return Digest(hash[:])
}

// A sum of records' hashes follows each write without a read. A log could sign heads that cancel out
// in it, but not in the count, so a node that merely lacks records always differs.
type sum struct {
	words [4]uint64
	count uint64
}

func (s *sum) add(hash [sha256.Size]byte, op func(a, b, carry uint64) (uint64, uint64)) {
	var carry uint64
	for i := range s.words {
		s.words[i], carry = op(s.words[i], binary.BigEndian.Uint64(hash[8*i:]), carry)
	}
	s.count, _ = op(s.count, 1, 0)
}

func (s *sum) digest() Digest {
	if s.count == 0 {
		return Digest{}
	}
	data := binary.BigEndian.AppendUint64(make([]byte, 0, 40), s.count)
	for _, word := range s.words {
		data = binary.BigEndian.AppendUint64(data, word)
	}
	return digestOf(data)
}

// sums are read anew in each run, and never stored, so they cannot disagree with a disk.
type sums struct {
	unread  bool
	whole   sum
	buckets map[byte]*bucketSum
}

type bucketSum struct {
	sum
	stems    stems
	listings []listing
}

func (s *sums) bucket(bucket byte) Digest {
	if s.buckets[bucket] == nil {
		return Digest{}
	}
	return s.buckets[bucket].digest()
}

func appendKey(dst, key []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(key))), key...)
}

func (r *Replica) hash(key, value []byte) [sha256.Size]byte {
	r.scratch = r.config.Rules.State(appendKey(r.scratch[:0], key), value)
	return sha256.Sum256(r.scratch)
}

func (r *Replica) recordDigest(key, value []byte) Digest {
	hash := r.hash(key, value)
	return Digest(hash[:])
}

func (r *Replica) count(key, value []byte, hash [sha256.Size]byte) {
	s := &r.shards[key[0]].sums
	if s.unread {
		return
	}
	if s.buckets == nil {
		s.buckets = map[byte]*bucketSum{}
	}
	if s.buckets[key[1]] == nil {
		s.buckets[key[1]] = &bucketSum{}
	}
	b, l := s.buckets[key[1]], listing{placeOf(key), r.height(value), Digest(hash[:])}
	s.whole.add(hash, bits.Add64)
	b.add(hash, bits.Add64)
	word, mask := r.bitsOf(key)
	b.stems[word] |= mask
	if n := len(b.listings); n == cap(b.listings) { // Doubling would waste a third of the memory.
		b.listings = append(make([]listing, 0, n+n/8+2), b.listings...)
	}
	at, _ := b.find(l)
	b.listings = slices.Insert(b.listings, at, l)
}

func (r *Replica) discount(key []byte, hash [sha256.Size]byte) {
	s := &r.shards[key[0]].sums
	b := s.buckets[key[1]]
	if b == nil {
		return
	}
	if at, found := b.find(listing{place: placeOf(key), digest: Digest(hash[:])}); found {
		s.whole.add(hash, bits.Sub64)
		b.add(hash, bits.Sub64)
		b.listings = slices.Delete(b.listings, at, at+1)
	}
	if b.count == 0 {
		delete(s.buckets, key[1])
	}
}

// change goes with every write and deletion.
func (r *Replica) change(key, from, to []byte) {
	if from != nil {
		hash := r.hash(key, from)
		r.discount(key, hash)
		r.recent.Delete(r.shorten(Digest(hash[:])))
	}
	if to != nil {
		hash := r.hash(key, to)
		r.count(key, to, hash)
		r.remember(Digest(hash[:]))
	}
	r.config.Rules.Changed(key, from, to)
}

// Prepare reads one shard's sums, and reports whether it found any to do. A start
// leaves seconds of that work, which the first summary would otherwise do in one call.
func (r *Replica) Prepare() bool {
	for shard := range r.shards {
		if r.shards[shard].unread {
			r.read(byte(shard))
			return true
		}
	}
	return false
}

func (r *Replica) read(shard byte) {
	if s := &r.shards[shard]; s.unread {
		s.unread = false
		r.scanShard(shard, func(key, value []byte) { r.count(key, value, r.hash(key, value)) })
	}
}

func (r *Replica) digest(shard byte) Digest {
	r.read(shard)
	return r.shards[shard].whole.digest()
}

func (r *Replica) scanShard(shard byte, visit func(key, value []byte)) {
	r.config.Disk.Scan([]byte{shard}, func(key, value []byte) bool {
		if key[0] == shard {
			visit(key, value)
		}
		return key[0] == shard
	})
}

// Span is the keys of some buckets, from From on and, unless To is empty, below To.
type Span struct {
	Shard    byte
	Buckets  []byte // in ascending order
	From, To []byte
}

func (s Span) has(key []byte) bool {
	return len(key) >= 2 && key[0] == s.Shard && bytes.IndexByte(s.Buckets, key[1]) >= 0 &&
		bytes.Compare(key, s.From) >= 0 && (len(s.To) == 0 || bytes.Compare(key, s.To) < 0)
}
