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

func sumOf(hash [sha256.Size]byte) sum {
	s := sum{count: 1}
	for i := range s.words {
		s.words[i] = binary.BigEndian.Uint64(hash[8*i:])
	}
	return s
}

func (s *sum) add(other sum, op func(a, b, carry uint64) (uint64, uint64)) {
	var carry uint64
	for i := range s.words {
		s.words[i], carry = op(s.words[i], other.words[i], carry)
	}
	s.count, _ = op(s.count, other.count, 0)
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

// sums are made from the listings in each run.
type sums struct {
	unread  bool
	whole   sum
	buckets map[byte]*bucketSum
}

type bucketSum struct {
	sum
	// No record is higher than highest, and none with a key longer than a stem is higher than highestLong.
	highest, highestLong uint32
	// The other keys are from firstShort to lastShort.
	firstShort, lastShort []byte
	stems                 stems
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

func (r *Replica) include(b *bucketSum, key []byte, l listing) {
	b.add(sumOf(l.hash), bits.Add64)
	b.highest = max(b.highest, l.height)
	if len(key) > r.config.Stem {
		b.highestLong = max(b.highestLong, l.height)
		return
	}
	if b.firstShort == nil || bytes.Compare(key, b.firstShort) < 0 {
		b.firstShort = append(b.firstShort[:0], key...)
	}
	if bytes.Compare(key, b.lastShort) > 0 {
		b.lastShort = append(b.lastShort[:0], key...)
	}
}

// change goes with every write and deletion, in a shard that has been read. It returns the new value's listing.
func (r *Replica) change(key, from, to []byte) (l listing) {
	s := &r.shards[key[0]].sums
	if s.buckets == nil {
		s.buckets = map[byte]*bucketSum{}
	}
	b := s.buckets[key[1]]
	if b == nil {
		b = &bucketSum{stems: r.newStems(nil)}
		s.buckets[key[1]] = b
	}
	if from != nil {
		hash := r.hash(key, from)
		s.whole.add(sumOf(hash), bits.Sub64)
		b.add(sumOf(hash), bits.Sub64)
		r.recent.Delete(r.shorten(Digest(hash[:])))
	}
	if to != nil {
		l = r.listingOf(key, to)
		s.whole.add(sumOf(l.hash), bits.Add64)
		r.include(b, key, l)
		b.stems.add(r.stemOf(key))
		r.remember(l.digest())
	}
	if b.count == 0 {
		delete(s.buckets, key[1])
	}
	r.config.Rules.Changed(key, from, to)
	return l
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
	s := &r.shards[shard]
	if !s.unread {
		return
	}
	r.list(shard)
	s.sums = sums{buckets: map[byte]*bucketSum{}}
	for next := []byte{shard, 0}; len(next) > 0 && next[0] == shard; {
		bucket := next[1]
		var b *bucketSum
		if b, next = r.readBucket(shard, bucket); b.count > 0 {
			s.buckets[bucket] = b
			s.whole.add(b.sum, bits.Add64)
		}
	}
}

// readBucket also returns the first key after the bucket, if there is one.
func (r *Replica) readBucket(shard, bucket byte) (b *bucketSum, next []byte) {
	b = &bucketSum{}
	var all []stem
	r.config.Disk.ScanListings([]byte{shard, bucket}, func(key, stored []byte) bool {
		if key[0] != shard || key[1] != bucket {
			next = slices.Clone(key)
			return false
		}
		r.include(b, key, decodeListing(stored))
		if s := r.stemOf(key); len(all) == 0 || all[len(all)-1] != s {
			all = append(all, s)
		}
		return true
	})
	b.stems = r.newStems(all)
	return b, next
}

func (r *Replica) digest(shard byte) Digest {
	r.read(shard)
	return r.shards[shard].whole.digest()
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
