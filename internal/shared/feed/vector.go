package feed

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
)

// Stream is what one run of one auditor's process publishes in one lane. It is a key of maps, so its layout is fixed.
type Stream struct {
	_      struct{} `cbor:",toarray"`
	Signer Signer
	// Life is larger for each later run.
	Life uint64
	Lane Lane
}

// Vector says which blocks of each stream a node has taken in.
type Vector map[Stream]Spans

// Span is the numbers from its first up to, and without, its second.
type Span [2]uint64

// Spans is a set of numbers, in order, and is never changed in place. It is nearly always one span.
// But a node takes blocks in any order, so that no block which is lost or withheld holds up the rest.
type Spans []Span

// maxSpans bounds how far a liar can fragment a stream.
const maxSpans = 32

const spanSize = 16

// MarshalBinary packs the spans, so that a short message cannot decode to a long list.
func (s Spans) MarshalBinary() ([]byte, error) {
	data := make([]byte, 0, len(s)*spanSize)
	for _, span := range s {
		data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, span[0]), span[1])
	}
	return data, nil
}

// UnmarshalBinary is the inverse of MarshalBinary.
func (s *Spans) UnmarshalBinary(data []byte) error {
	if len(data)%spanSize != 0 || len(data) > 2*maxSpans*spanSize {
		return errors.New("a list of spans has the wrong length")
	}
	*s = make(Spans, len(data)/spanSize)
	for i := range *s {
		(*s)[i] = Span{binary.BigEndian.Uint64(data[i*spanSize:]), binary.BigEndian.Uint64(data[i*spanSize+8:])}
	}
	return nil
}

// plus adds a span. Past maxSpans it forgets the shortest other one, which costs only a second delivery.
func (s Spans) plus(added Span) Spans {
	sum := make(Spans, 0, len(s)+1)
	for _, span := range s {
		if span[1] < added[0] || span[0] > added[1] {
			sum = append(sum, span)
		} else {
			added = Span{min(span[0], added[0]), max(span[1], added[1])}
		}
	}
	if len(sum) >= maxSpans {
		i := slices.Index(sum, slices.MinFunc(sum, func(a, b Span) int { return cmp.Compare(a[1]-a[0], b[1]-b[0]) }))
		sum = slices.Delete(sum, i, i+1)
	}
	i, _ := slices.BinarySearchFunc(sum, added, func(a, b Span) int { return cmp.Compare(a[0], b[0]) })
	return slices.Insert(sum, i, added)
}

// minus gives a subset of s, in order, even if a liar made others.
func (s Spans) minus(others Spans) (rest Spans) {
	for _, span := range s {
		for _, other := range others {
			if other[0] >= span[1] || other[1] <= span[0] || other[0] >= other[1] {
				continue
			}
			if other[0] > span[0] {
				rest = append(rest, Span{span[0], other[0]})
			}
			span[0] = other[1]
		}
		if span[0] < span[1] {
			rest = append(rest, span)
		}
	}
	return rest
}

func (s Spans) has(number uint64) bool {
	return slices.ContainsFunc(s, func(span Span) bool { return span[0] <= number && number < span[1] })
}

// since gives the streams that differ from an earlier vector.
func (v Vector) since(earlier Vector) Vector {
	changes := Vector{}
	for stream, spans := range v {
		if !slices.Equal(spans, earlier[stream]) {
			changes[stream] = spans
		}
	}
	return changes
}

func (v Vector) size() (spans int) {
	for _, s := range v {
		spans += 1 + len(s)
	}
	return spans
}
