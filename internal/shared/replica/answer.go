package replica

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// limits are the same at all nodes.
type limits struct {
	pageBytes int // of records end a reply
	maxHave   int // bounds a request, and with it how many records its answer passes over
}

var usualLimits = limits{pageBytes: 1 << 20, maxHave: 1 << 14}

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
}

// Fetch asks for the records of a span, except those that the asker has.
type Fetch struct {
	Span Span
	Have []Digest
}

// Summary is what a node says of one shard.
type Summary struct {
	Digest   Digest
	Life     uint64
	Complete bool
	Took     Digest // the asker's last digest of which the node has taken everything
}

// Reply has the fields for its request.
type Reply struct {
	Serial    uint64    `cbor:",omitempty"`
	Summaries []Summary `cbor:",omitempty"`

	Life    uint64   `cbor:",omitempty"`
	Buckets []Digest `cbor:",omitempty"`
	Records []Record `cbor:",omitempty"` // in order; the span may have more if they fill a page
}

// Answer serves a listed node. It reads about a page, and the buckets that have changed.
func (r *Replica) Answer(from string, request Request) (Reply, error) {
	switch {
	case request.Compare != nil && ascends(request.Compare.Shards):
		return r.summarise(from, *request.Compare), nil
	case request.Detail != nil:
		r.digest(*request.Detail)
		s := &r.shards[*request.Detail]
		return Reply{Life: s.life, Buckets: slices.Clone(s.buckets[:])}, nil
	case request.Fetch != nil && ascends(request.Fetch.Span.Buckets) && len(request.Fetch.Have) <= r.maxHave:
		return r.page(*request.Fetch), nil
	}
	return Reply{}, fmt.Errorf("%w: the request is empty, out of order or too large", ErrMalformed)
}

func ascends(list []byte) bool {
	return slices.IsSorted(list) && len(slices.Compact(slices.Clone(list))) == len(list)
}

func (r *Replica) summarise(from string, c Compare) Reply {
	reply := Reply{Serial: r.edition.Serial}
	for _, shard := range c.Shards {
		s := &r.shards[shard]
		if r.holds(shard) && !slices.Contains(r.circle(shard), from) {
			s.guests[from] = true
		}
		reply.Summaries = append(reply.Summaries, Summary{r.digest(shard), s.life, s.complete, s.took[from]})
	}
	if summariesDigest(reply.Summaries) == c.Known {
		reply.Summaries = nil
	}
	return reply
}

func summariesDigest(summaries []Summary) Digest {
	data, _ := binary.Append(nil, binary.BigEndian, summaries) // They have a fixed size.
	return digestOf(data)
}

func (r *Replica) page(f Fetch) Reply {
	have := make(map[Digest]bool, len(f.Have))
	for _, digest := range f.Have {
		have[digest] = true
	}
	reply, size := Reply{Life: r.shards[f.Span.Shard].life}, 0
	r.scan(f.Span, func(key, value []byte) bool {
		if len(have) == 0 || !have[recordDigest(key, value)] {
			both := slices.Concat(key, value)
			reply.Records, size = append(reply.Records, Record{slices.Clip(both[:len(key)]), both[len(key):]}), size+len(both)
		}
		return size < r.pageBytes
	})
	return reply
}
