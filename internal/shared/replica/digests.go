package replica

import (
	"bytes"
	"crypto/sha256"
	"slices"
)

const buckets = 256

// digests are worked out when they are asked for, and never stored, so they cannot disagree with a disk.
// A sum of the records' hashes would need no reading, but a log could sign heads that cancel out in it.
type digests struct {
	whole   Digest
	buckets [buckets]Digest
	changed [buckets]bool
	dirty   bool
}

func (d *digests) touch(bucket byte) { d.changed[bucket], d.dirty = true, true }

func (d *digests) mayHave(bucket byte) bool {
	return d.changed[bucket] || d.buckets[bucket] != Digest{}
}

// Prepare brings one shard's digests up to date, and reports whether it found any to do. A start or a flood
// leaves seconds of that work, which the next summary would otherwise do in one call.
func (r *Replica) Prepare() bool {
	for range r.shards {
		if r.prepared++; r.shards[r.prepared].dirty {
			r.digest(r.prepared)
			return true
		}
	}
	return false
}

// digest reads the buckets that have changed since it was last called.
func (r *Replica) digest(shard byte) Digest {
	d := &r.shards[shard].digests
	if !d.dirty {
		return d.whole
	}
	var all []byte
	for bucket, changed := range d.changed {
		if changed {
			d.buckets[bucket] = r.readBucket(shard, byte(bucket))
		}
		if d.buckets[bucket] != (Digest{}) {
			all = append(all, d.buckets[bucket][:]...)
		}
	}
	if *d = (digests{buckets: d.buckets}); len(all) > 0 {
		d.whole = digestOf(all)
	}
	return d.whole
}

func (r *Replica) readBucket(shard, bucket byte) Digest {
	hash, empty := sha256.New(), true
	var digest Digest
	r.scan(Span{Shard: shard, Buckets: []byte{bucket}}, func(key, value []byte) bool {
		digest, empty = recordDigest(key, value), false
		hash.Write(digest[:])
		return true
	})
	if empty {
		return Digest{}
	}
	return Digest(hash.Sum(nil))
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

// scan reads adjacent buckets in one go.
func (r *Replica) scan(s Span, visit func(key, value []byte) bool) {
	more := true
	for i := 0; i < len(s.Buckets) && more; i++ {
		if i > 0 && s.Buckets[i] == s.Buckets[i-1]+1 {
			continue
		}
		r.config.Disk.Scan(slices.MaxFunc([][]byte{{s.Shard, s.Buckets[i]}, s.From}, bytes.Compare), func(key, value []byte) bool {
			if !s.has(key) || bytes.IndexByte(s.Buckets, key[1])-i != int(key[1]-s.Buckets[i]) {
				return false
			}
			more = visit(key, value)
			return more
		})
	}
}
