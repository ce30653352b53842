package replica

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
)

// limits are the same at all nodes.
type limits struct {
	pageBytes  int // of records end a reply
	maxHave    int // bounds a request, and how many records its answer passes over
	fewRecords uint64
}

var usualLimits = limits{pageBytes: 1 << 20, maxHave: 1 << 14, fewRecords: 256}

// Request asks one of three questions, each narrower than the one before.
type Request struct {
	Compare *Compare `cbor:",omitempty"`
	Detail  *byte    `cbor:",omitempty"` // the shard whose buckets' digests are wanted
	Fetch   *Fetch   `cbor:",omitempty"`
}

// Compare asks for a summary of each shard, unless together they have the digest Known.
type Compare struct {
	Shards []byte // in ascending order
	Known  Digest
	// Leaving is set if the asker may let records go on this answer.
	Leaving bool `cbor:",omitempty"`
}

// Fetch asks for the records of a span, except those that the asker has or does without.
type Fetch struct {
	Span  Span
	Have  []Digest
	Floor int64 `cbor:",omitempty"`
	// LongFloor is a further floor, for the keys that are longer than a stem.
	LongFloor int64 `cbor:",omitempty"`
	// Exempt is set by the node that answers. LongFloor holds for nothing below it.
	Exempt int64 `cbor:"-"`
}

// Summary is what a node says of one shard.
type Summary struct {
	Digest   Digest
	Life     uint64
	Complete bool
	Took     Digest // the asker's last digest of which the node has taken everything
	Records  uint64 `cbor:",omitempty"`
}

// Reply has the fields for its request.
type Reply struct {
	Edition   uint64    `cbor:",omitempty"`
	Summaries []Summary `cbor:",omitempty"`

	Life    uint64          `cbor:",omitempty"`
	Buckets map[byte]Digest `cbor:",omitempty"`
	Records []Record        `cbor:",omitempty"` // in order
	Next    []byte          `cbor:",omitempty"` // where the span goes on, if it does
}

// Answer serves a listed node. It reads a bounded number of records.
func (r *Replica) Answer(from string, request Request) (Reply, error) {
	switch {
	case request.Compare != nil && ascends(request.Compare.Shards):
		return r.summarise(from, *request.Compare), nil
	case request.Detail != nil:
		r.read(*request.Detail)
		s := &r.shards[*request.Detail]
		reply := Reply{Life: s.life, Buckets: map[byte]Digest{}}
		for bucket := range s.buckets {
			reply.Buckets[bucket] = s.bucket(bucket)
		}
		return reply, nil
	case request.Fetch != nil && ascends(request.Fetch.Span.Buckets) && len(request.Fetch.Have) <= r.maxHave:
		return r.page(*request.Fetch), nil
	}
	return Reply{}, fmt.Errorf("%w: the request is empty, out of order or too large", ErrMalformed)
}

func ascends(list []byte) bool {
	return slices.IsSorted(list) && len(slices.Compact(slices.Clone(list))) == len(list)
}

func (r *Replica) summarise(from string, c Compare) Reply {
	reply := Reply{Edition: r.edition.ID}
	for _, shard := range c.Shards {
		s := &r.shards[shard]
		if r.holds(shard) && !slices.Contains(s.circle, from) {
			s.guests[from] = true
		}
		digest := r.digest(shard) // It brings the count up to date.
		reply.Summaries = append(reply.Summaries, Summary{digest, s.life, s.complete || r.mark.Former[shard], s.took[from], s.whole.count})
	}
	if summariesDigest(reply.Summaries) == c.Known {
		reply.Summaries = nil
	}
	return reply
}

func summariesDigest(summaries []Summary) Digest {
	data := make([]byte, 0, 48*len(summaries))
	for _, s := range summaries {
		data = append(append(data, s.Digest[:]...), s.Took[:]...)
		data = strconv.AppendBool(binary.BigEndian.AppendUint64(data, s.Life), s.Complete)
	}
	return digestOf(data)
}

func (r *Replica) page(f Fetch) Reply {
	have := make(map[Digest]bool, len(f.Have))
	for _, digest := range f.Have {
		have[digest] = true
	}
	// An empty disk wants all, and gets a plain stream.
	scan, wantsAll := r.config.Disk.ScanListings, len(have) == 0 && f.Floor == 0 && f.LongFloor == 0
	if wantsAll {
		scan = r.config.Disk.Scan
	}
	reply, size, seen := Reply{Life: r.shards[f.Span.Shard].life}, 0, 0
	for key, value := range r.scanSpan(scan, f) {
		if seen++; size >= r.pageBytes || seen > 2*r.maxHave {
			reply.Next = slices.Clone(key)
			break
		}
		if !wantsAll {
			l := decodeListing(value)
			isUnderLongFloor := len(key) > r.config.Stem && isBelow(f.LongFloor, l.height) && !isBelow(f.Exempt, l.height)
			if isBelow(f.Floor, l.height) || isUnderLongFloor || have[l.digest()] {
				continue
			}
			value, _ = r.config.Disk.Get(key)
		}
		both := slices.Concat(key, value)
		reply.Records, size = append(reply.Records, Record{slices.Clip(both[:len(key)]), both[len(key):]}), size+len(both)
	}
	return reply
}
