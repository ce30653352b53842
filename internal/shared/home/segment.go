package home

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math/rand/v2"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/receipt"
	"keelstone.example/treepollen/internal/shared/replica"
)

// A segment is the proven heads that one home got for one shard in one beat. It is one record, which relays keep
// and pass on unopened, under an auditor's stamp. Homes keep only its header, beside the heads' own records.
// So all holders compare the same keys, and any home can make the segment again. Only a home that lacks
// the header opens one.
//
// Its key is the shard, a bucket, the time and a random number. Its value is the time, the heads' keys as
// one string, and but for a header their records' values as another, and the stamp.
const (
	segmentKeySize = 2 + 4 + 8
	// bucketBits puts about an hour's segments in one bucket, so that busy holders differ in few.
	bucketBits = 12
	// segmentBytes of heads end a segment.
	segmentBytes = 64 << 10
)

func isSegment(key []byte) bool { return len(key) == segmentKeySize }

// isSegmentValue goes by the type of the first item, which in a head's record is an array.
func isSegmentValue(value []byte) bool {
	return len(value) > timeSize && value[timeSize]&cborMajorType == cborBytes
}

func segmentPrefix(shard byte, time int64) []byte {
	return binary.BigEndian.AppendUint32([]byte{shard, byte(time >> bucketBits)}, uint32(time))
}

// segment points into a value.
type segment struct {
	// header is the start of the value, and signed all of it but the stamp.
	header, signed       []byte
	names, values, stamp []byte
}

func parseSegment(value []byte) (s segment, ok bool) {
	if !isSegmentValue(value) {
		return s, false
	}
	names, rest, ok := cutBytes(value[timeSize:])
	s.header, s.names = slices.Clip(value[:len(value)-len(rest)]), names
	if len(rest) > 0 {
		s.values, s.stamp, ok = cutBytes(rest)
	}
	s.signed = value[:len(value)-len(s.stamp)]
	return s, ok && len(names) > 0 && len(names)%feed.KeySize == 0 && len(s.stamp) <= maxStamp
}

func keysIn(names []byte) iter.Seq[feed.Key] {
	return func(yield func(feed.Key) bool) {
		for len(names) >= feed.KeySize && yield(feed.Key(names)) {
			names = names[feed.KeySize:]
		}
	}
}

// records gives an empty value for a head that is cut off.
func (s segment) records() (records []replica.Record) {
	rest := s.values
	for key := range keysIn(s.names) {
		r := replica.Record{Key: recordKey(key)}
		r.Value, rest, _ = cutBytes(rest)
		records = append(records, r)
	}
	return records
}

// headsIn is zero for a header.
func headsIn(r replica.Record) int {
	if !isSegment(r.Key) {
		return 1
	}
	if s, _ := parseSegment(r.Value); s.values != nil {
		return len(s.names) / feed.KeySize
	}
	return 0
}

func segmentID(key, signed []byte) (id head.ID) {
	hash := sha256.New()
	hash.Write([]byte("treepollen segment 1\n"))
	hash.Write(key)
	hash.Write(signed)
	hash.Sum(id[:0])
	return id
}

// newSegments divides heads' records among segments, which have no stamp yet.
func newSegments(records []replica.Record) (segments []replica.Record) {
	slices.SortFunc(records, func(a, b replica.Record) int { return bytes.Compare(a.Key, b.Key) })
	for now := clock.Now().Unix(); len(records) > 0; {
		var names []byte
		shard, count := records[0].Key[0], 0
		for size := 0; count < len(records) && records[count].Key[0] == shard && size < segmentBytes; count++ {
			names, size = append(names, records[count].Key[spotSize:]...), size+len(records[count].Value)
		}
		key := binary.BigEndian.AppendUint64(segmentPrefix(shard, now), rand.Uint64())
		segments = append(segments, replica.Record{Key: key, Value: withHeads(appendBytes(kv.Uint(now), names), records[:count])})
		records = records[count:]
	}
	return segments
}

// withHeads leaves room for a stamp.
func withHeads(header []byte, records []replica.Record) []byte {
	size := 0
	for _, r := range records {
		size += len(appendLength(make([]byte, 0, longestPrefix), len(r.Value))) + len(r.Value)
	}
	value := appendLength(append(make([]byte, 0, len(header)+longestPrefix+size+overhead), header...), size)
	for _, r := range records {
		value = appendBytes(value, r.Value)
	}
	return value
}

// stampSegments adds the stamps in place. They share one signature.
func (k *Holder) stampSegments(segments []replica.Record) {
	if len(segments) == 0 {
		return
	}
	findings := make([]receipt.Finding, len(segments))
	for i, r := range segments {
		findings[i].Head = segmentID(r.Key, r.Value)
	}
	for i, signed := range receipt.Issue(k.env.Self, k.env.Key, findings) {
		segments[i].Value = append(segments[i].Value, peer.Encode(signed)...)
	}
}

// signerOf names the listed auditor that has stamped a segment, or is empty.
func (k *Holder) signerOf(l *layout, r replica.Record) string {
	s, ok := parseSegment(r.Value)
	if !ok {
		return ""
	}
	signed, err := peer.Decode[receipt.Receipt](s.stamp)
	if err != nil || !k.stamps.VerifyID(l.Directory, segmentID(r.Key, s.signed), signed) {
		return ""
	}
	return signed.Auditor
}

// remake gives the segment of a header, without its stamp, or nil if this home lacks one of the heads.
func (k *Holder) remake(header []byte) []byte {
	s, _ := parseSegment(header) // It was checked when it came.
	var records []replica.Record
	for key := range keysIn(s.names) {
		value, _ := k.disk.Get(recordKey(key))
		if !parse(value).isProven() {
			return nil
		}
		records = append(records, replica.Record{Value: value})
	}
	return withHeads(s.header, records)
}

// isAheadOfItsHeads finds a header that is pushed to a home which has yet to pull its heads. It pulls the header too.
func (k *Holder) isAheadOfItsHeads(r replica.Record) bool {
	if !isSegment(r.Key) || k.room.isLimited() {
		return false
	}
	var complete bool
	k.locked(func() { complete = k.replica.Complete(r.Key[0]) })
	s, ok := parseSegment(r.Value)
	return ok && !complete && k.remake(s.header) == nil
}

// takeSegment returns what this node should store of a segment that a peer has brought.
func (k *Holder) takeSegment(ctx context.Context, l *layout, from string, r replica.Record) ([]byte, error) {
	s, ok := parseSegment(r.Value)
	switch {
	case !ok, len(s.values) == 0 && k.room.isLimited():
		return nil, replica.ErrMalformed
	case l.isAuditor(from) && k.room.isLimited():
		return r.Value, nil
	case l.isAuditor(from):
		return s.header, nil
	}
	signer := k.signerOf(l, r)
	switch {
	case signer == "":
		return nil, replica.ErrNotYet
	case k.room.isLimited():
		return r.Value, nil
	}
	return s.header, k.open(ctx, signer, r, func() {})
}

// open verifies and stores a segment's heads, on the word of one node. It fails unless all are here then.
func (k *Holder) open(ctx context.Context, voucher string, r replica.Record, endTurn func()) (err error) {
	s, ok := parseSegment(r.Value)
	records := s.records()
	if !ok || len(records) > segmentBytes/feed.KeySize || slices.ContainsFunc(records, func(one replica.Record) bool { return one.Key[0] != r.Key[0] }) {
		return replica.ErrMalformed
	}
	for _, o := range k.take(ctx, voucher, slices.DeleteFunc(records, k.has), k.replica.Put, endTurn) {
		if o.Gained {
			k.pulled.Add(1)
		}
		if o.Err != nil && (err == nil || isForgery(o.Err)) {
			err = o.Err
		}
	}
	return err
}

// Stored lists the heads of which a store has a copy, each with the time at which that came. It verifies nothing.
func Stored(store kv.Store) iter.Seq2[feed.Key, int64] {
	return func(yield func(feed.Key, int64) bool) {
		(&disk{store: store}).Scan(nil, func(key, value []byte) bool {
			if !isSegment(key) {
				return yield(headKey(key), timeOf(value))
			}
			s, _ := parseSegment(value) // A header has no heads.
			return !slices.ContainsFunc(s.records(), func(r replica.Record) bool {
				return len(r.Value) >= timeSize && !yield(headKey(r.Key), timeOf(r.Value))
			})
		})
	}
}
