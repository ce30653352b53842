package replica

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"maps"
	"math"
	"slices"
)

// Each bucket lists its records in memory, so that a comparison reads only those that it sends.

// listing stands for one record, in 24 bytes.
type listing struct {
	// place is the four bytes of the key after the bucket, so listings are in the order of their keys.
	place  uint32
	height uint32
	digest Digest
}

func placeOf(key []byte) uint32 {
	var padded [6]byte
	copy(padded[:], key)
	return binary.BigEndian.Uint32(padded[2:])
}

func (r *Replica) height(value []byte) uint32 {
	return uint32(min(max(r.config.Rules.Height(value), 0), math.MaxUint32))
}

func isBelow(floor int64, height uint32) bool { return int64(height) < min(floor, math.MaxUint32) }

func (b *bucketSum) find(l listing) (at int, found bool) {
	return slices.BinarySearchFunc(b.listings, l, func(x, y listing) int {
		if x.place != y.place {
			return cmp.Compare(x.place, y.place)
		}
		return bytes.Compare(x.digest[:], y.digest[:])
	})
}

// isListed reports, without a read, whether a record is here with the same state and height.
func (r *Replica) isListed(record Record) bool {
	r.read(record.Key[0])
	b := r.shards[record.Key[0]].buckets[record.Key[1]]
	if b == nil {
		return false
	}
	l := listing{placeOf(record.Key), r.height(record.Value), r.recordDigest(record.Key, record.Value)}
	at, found := b.find(l)
	return found && b.listings[at] == l
}

// FloorUnder returns the least floor that has a share of the records below it, of those that any floor can have.
func (r *Replica) FloorUnder(share float64) (floor int64) {
	countAt, all := map[uint32]int{}, 0
	for shard := range r.shards {
		r.read(byte(shard))
		for _, b := range r.shards[shard].buckets {
			for _, l := range b.listings {
				if l.height < math.MaxUint32 {
					countAt[l.height]++
					all++
				}
			}
		}
	}
	left := share * float64(all)
	for _, height := range slices.Sorted(maps.Keys(countAt)) {
		if left <= 0 {
			break
		}
		floor, left = int64(height)+1, left-float64(countAt[height])
	}
	return floor
}

// listed gives the buckets that a span touches, each with all its listings.
func (r *Replica) listed(s Span) iter.Seq2[byte, []listing] {
	return func(yield func(byte, []listing) bool) {
		r.read(s.Shard)
		for _, bucket := range s.Buckets {
			b, start := r.shards[s.Shard].buckets[bucket], []byte{s.Shard, bucket}
			if b == nil || bytes.Compare(start, s.From[:min(len(s.From), len(start))]) < 0 {
				continue
			}
			if len(s.To) > 0 && bytes.Compare(start, s.To) >= 0 || !yield(bucket, b.listings) {
				return
			}
		}
	}
}

// digestsIn lists this node's records from the start of a span, and says where it stopped if they are too many.
func (r *Replica) digestsIn(s Span) (have []Digest, end []byte) {
	for bucket, listings := range r.listed(s) {
		switch {
		case len(have)+len(listings) <= r.maxHave:
			for _, l := range listings {
				have = append(have, l.digest)
			}
		case len(have) > 0:
			return have, []byte{s.Shard, bucket}
		default:
			return r.digestsOnDisk(s, bucket)
		}
	}
	return have, nil
}

// digestsOnDisk is for a bucket that does not fit in one request. Only whole keys can divide it.
func (r *Replica) digestsOnDisk(s Span, bucket byte) (have []Digest, end []byte) {
	if bucket < math.MaxUint8 {
		end = []byte{s.Shard, bucket + 1}
	}
	r.scan(s, run{position(bucket, 0), position(bucket, math.MaxUint32)}, func(key, value []byte) bool {
		if len(have) == r.maxHave {
			end = slices.Clone(key)
			return false
		}
		have = append(have, r.recordDigest(key, value))
		return true
	})
	return have, end
}

// run is the records of a shard from one position to another, which are read in one go.
type run struct{ first, last uint64 }

func position(bucket byte, place uint32) uint64 { return uint64(bucket)<<32 | uint64(place) }

// runsOf covers the wanted records of a span, in order.
func (r *Replica) runsOf(s Span, isWanted func(listing) bool) iter.Seq[run] {
	return func(yield func(run) bool) {
		var open run
		wanted, gap := 0, 0
		for bucket, listings := range r.listed(s) {
			for _, l := range listings {
				if !isWanted(l) {
					gap++
					continue
				}
				at := position(bucket, l.place)
				if wanted > 0 && at != open.last && (gap > r.longestGap || wanted >= r.longestRun) {
					if wanted = 0; !yield(open) {
						return
					}
				}
				if wanted == 0 {
					open.first = at
				}
				open.last, wanted, gap = at, wanted+1, 0
			}
		}
		if wanted > 0 {
			yield(open)
		}
	}
}

// scan visits the records of a run that are within the ends of a span.
func (r *Replica) scan(s Span, part run, visit func(key, value []byte) bool) {
	lo := binary.BigEndian.AppendUint32([]byte{s.Shard, byte(part.first >> 32)}, uint32(part.first))
	lo = bytes.TrimRight(lo, "\x00") // A short key's place is padded.
	r.config.Disk.Scan(slices.MaxFunc([][]byte{lo, s.From}, bytes.Compare), func(key, value []byte) bool {
		return key[0] == s.Shard && position(key[1], placeOf(key)) <= part.last && (len(s.To) == 0 || bytes.Compare(key, s.To) < 0) && visit(key, value)
	})
}
