package replica

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"maps"
	"math"
	"slices"
)

// Each record has a listing beside it on the disk, under the same key. A start and a comparison read only those.

type listing struct {
	hash   [sha256.Size]byte
	height uint32
}

const (
	listingSize = sha256.Size + 4
	// changesAtOnce bounds a write that is about a whole shard.
	changesAtOnce = 1024
)

func (r *Replica) listingOf(key, value []byte) listing {
	return listing{r.hash(key, value), heightOf(r.config.Rules, value)}
}

func heightOf(rules Rules, value []byte) uint32 {
	return uint32(min(max(rules.Height(value), 0), math.MaxUint32))
}

// ListingFor gives the listing of a record, as it is stored.
func ListingFor(rules Rules, r Record) []byte {
	return listing{sha256.Sum256(rules.State(appendKey(nil, r.Key), r.Value)), heightOf(rules, r.Value)}.under(r.Key).Value
}

func (l listing) digest() Digest { return Digest(l.hash[:]) }

func (l listing) under(key []byte) Record {
	return Record{key, binary.BigEndian.AppendUint32(append(make([]byte, 0, listingSize), l.hash[:]...), l.height)}
}

func decodeListing(stored []byte) listing {
	return listing{[sha256.Size]byte(stored), binary.BigEndian.Uint32(stored[sha256.Size:])}
}

// HeightIn gives the height of a stored listing's record.
func HeightIn(stored []byte) int64 {
	if height := decodeListing(stored).height; height < math.MaxUint32 {
		return int64(height)
	}
	return math.MaxInt64
}

func isBelow(floor int64, height uint32) bool { return int64(height) < min(floor, math.MaxUint32) }

// list makes a shard's listings, on a disk from before there were any. The first record's comes last, and shows that all are there.
func (r *Replica) list(shard byte) {
	var first, page []Record
	for key, value := range within(r.config.Disk.Scan, []byte{shard}, nil, nil) {
		listed := r.listingOf(key, value).under(slices.Clone(key))
		if first == nil {
			for range within(r.config.Disk.ScanListings, key, nil, append(slices.Clone(key), 0)) {
				return
			}
			first = []Record{listed}
		} else if page = append(page, listed); len(page) == changesAtOnce {
			r.config.Disk.Write(nil, page)
			page = nil
		}
	}
	r.config.Disk.Write(nil, append(page, first...))
}

// A scanner is Disk.Scan or Disk.ScanListings.
type scanner func(lo []byte, visit func(key, value []byte) bool)

// within gives the keys that have a prefix, from one on and, unless to is empty, below another.
func within(scan scanner, prefix, from, to []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		scan(slices.MaxFunc([][]byte{prefix, from}, bytes.Compare), func(key, value []byte) bool {
			return bytes.HasPrefix(key, prefix) && (len(to) == 0 || bytes.Compare(key, to) < 0) && yield(key, value)
		})
	}
}

// scanSpan passes over some of what is below the floors of a fetch. A new scan costs far more than
// a step, so one goes on into the next bucket unless that is more than longestGap keys away.
func (r *Replica) scanSpan(scan scanner, f Fetch) iter.Seq2[[]byte, []byte] {
	const longestGap = 4
	return func(yield func(key, value []byte) bool) {
		r.read(f.Span.Shard)
		var from, to []byte
		left := f.Span.Buckets
		nextBucket := func() {
			for from = nil; from == nil && len(left) > 0; left = left[1:] {
				from, to = r.shards[f.Span.Shard].buckets[left[0]].narrow(f, left[0])
			}
		}
		gap := 0
		visit := func(key, value []byte) bool {
			for from != nil && (bytes.Compare(key[:2], from[:2]) > 0 || len(to) > 0 && bytes.Compare(key, to) >= 0) {
				nextBucket()
			}
			if bytes.Compare(key, from) < 0 {
				gap++
				return gap <= longestGap
			}
			gap = 0
			return from != nil && yield(key, value)
		}
		for nextBucket(); from != nil; gap = 0 {
			scan(from, visit)
			if gap <= longestGap {
				return
			}
		}
	}
}

// narrow gives the ends of the keys in a bucket that a fetch may want, or nil if it wants none.
func (b *bucketSum) narrow(f Fetch, bucket byte) (from, to []byte) {
	if b == nil || isBelow(f.Floor, b.highest) {
		return nil, nil
	}
	from, to = []byte{f.Span.Shard, bucket}, f.Span.To
	if f.Exempt <= f.Floor && isBelow(max(f.Floor, f.LongFloor), b.highestLong) {
		if b.firstShort == nil {
			return nil, nil
		}
		from = b.firstShort
		if len(to) == 0 || bytes.Compare(b.lastShort, to) < 0 {
			to = slices.Concat(b.lastShort, []byte{0})
		}
	}
	from = slices.MaxFunc([][]byte{from, f.Span.From}, bytes.Compare)
	if !f.Span.has(from) || from[1] != bucket {
		return nil, nil
	}
	return from, to
}

// digestsIn lists this node's records from the start of a fetch's span, and says where it stopped if they are too many.
func (r *Replica) digestsIn(f Fetch) (have []Digest, end []byte) {
	for key, stored := range r.scanSpan(r.config.Disk.ScanListings, f) {
		if len(have) == r.maxHave {
			return have, slices.Clone(key)
		}
		have = append(have, decodeListing(stored).digest())
	}
	return have, nil
}

// FloorUnder returns the least floor that has a share of the records below it, of those that any floor can have.
func (r *Replica) FloorUnder(share float64) (floor int64) {
	for shard := range r.shards {
		r.read(byte(shard))
	}
	countAt, all := map[int64]int{}, 0
	for _, stored := range within(r.config.Disk.ScanListings, nil, nil, nil) {
		if height := HeightIn(stored); height < math.MaxInt64 {
			countAt[height]++
			all++
		}
	}
	left := share * float64(all)
	for _, height := range slices.Sorted(maps.Keys(countAt)) {
		if left <= 0 {
			break
		}
		floor, left = height+1, left-float64(countAt[height])
	}
	return floor
}
