package home

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// A record's key is its spot and then the head's key. Its value is the time at which it came, an entry.Body,
// and a checkpoint for each further signer: any key may be dropped later, and not all fit in one checkpoint.
const (
	spotSize, timeSize = 8, 8
	keySize            = spotSize + feed.KeySize
	// stemSize takes in the spot, the kind, the log and the size.
	stemSize = spotSize + 1 + len(head.LogID{}) + 8
)

func spotOfKey(key feed.Key) Spot { return SpotOf(entry.LogOf(key), entry.SizeOf(key)) }

func recordKey(key feed.Key) []byte {
	return append(binary.BigEndian.AppendUint64(make([]byte, 0, keySize), uint64(spotOfKey(key))), key[:]...)
}

func headKey(key []byte) feed.Key { return feed.Key(key[spotSize:]) }

// body is an entry.Body whose stamp and bridge stay encoded. It points into what it was read from.
type body struct{ Checkpoint, Stamp, Bridge []byte }

func (b body) appendTo(dst []byte) []byte {
	return appendItem(appendItem(appendBytes(append(dst, cborArrayOfThree), b.Checkpoint), b.Stamp), b.Bridge)
}

type record struct {
	time int64
	body
	further [][]byte
}

// parse gives the zero record for a value that is none.
func parse(value []byte) (r record) {
	if len(value) <= timeSize || value[timeSize] != cborArrayOfThree {
		return r
	}
	var rest []byte
	var ok bool
	// Each step fails if the one before has.
	r.Checkpoint, rest, _ = cutBytes(value[timeSize+1:])
	r.Stamp, rest, _ = cutItem(rest)
	r.Bridge, rest, ok = cutItem(rest)
	for ok && len(rest) > 0 && len(r.further) <= maxFurther {
		var checkpoint []byte
		checkpoint, rest, ok = cutBytes(rest)
		r.further = append(r.further, checkpoint)
	}
	if !ok {
		return record{}
	}
	r.time = timeOf(value)
	return r
}

func timeOf(value []byte) int64 { return int64(binary.BigEndian.Uint64(value)) }

func (r record) value() []byte {
	value := make([]byte, 0, timeSize+2*longestPrefix+len(r.Checkpoint)+len(r.Stamp)+len(r.Bridge))
	value = r.appendTo(binary.BigEndian.AppendUint64(value, uint64(r.time)))
	for _, checkpoint := range r.further {
		value = appendBytes(value, checkpoint)
	}
	return value
}

// newValue dates a head that has just been judged.
func newValue(j Judged) []byte {
	r := record{time: clock.Now().Unix(), body: body{Checkpoint: j.Head.Bytes()}}
	if j.Bridge != nil {
		r.Bridge = peer.Encode(j.Bridge)
	}
	return r.value()
}

// valueLike is value, but spares the copy if r was read from sent and has not changed.
func (r record) valueLike(sent []byte) []byte {
	s := parse(sent)
	if s.time == r.time && len(s.further)+len(r.further) == 0 && bytes.Equal(s.Stamp, appendItem(nil, r.Stamp)) &&
		bytes.Equal(s.Checkpoint, r.Checkpoint) && bytes.Equal(s.Bridge, r.Bridge) {
		return sent
	}
	return r.value()
}

// isProven tells a bridge from CBOR's null.
func (r record) isProven() bool { return len(r.Bridge) > 1 }

// worth ranks the proofs of one head. That of a head which was the tip leads nowhere, and a new disk needs one that does.
type worth byte

const (
	unproven worth = iota
	atTheTip
	leadsOn
)

func worthOf(b *mirror.Bridge) worth {
	switch {
	case b == nil:
		return unproven
	case b.From.N == b.To.N:
		return atTheTip
	}
	return leadsOn
}

func (r record) worth() worth {
	const longestAtTheTip = 160
	if !r.isProven() {
		return unproven
	} else if len(r.Bridge) > longestAtTheTip { // Most need no decoding.
		return leadsOn
	}
	b, _ := peer.Decode[mirror.Bridge](r.Bridge) // It was checked when it came.
	return worthOf(&b)
}

func (r record) checkpoints() [][]byte { return append([][]byte{r.Checkpoint}, r.further...) }

func (r record) signers() entry.Signers {
	signers := entry.SignersOf(r.Checkpoint)
	for _, checkpoint := range r.further {
		signers = append(signers, entry.SignersOf(checkpoint)...)
	}
	slices.Sort(signers)
	return slices.Compact(signers)
}

// add keeps a checkpoint of the same head if it has a new signer.
func (r *record) add(checkpoint []byte) (gains bool) {
	if gains = entry.SignersOf(checkpoint).AddsTo(r.signers()); r.Checkpoint == nil {
		r.Checkpoint = checkpoint
	} else if gains {
		r.further = append(r.further, checkpoint)
	}
	return gains
}

// entryOf gives a record with one checkpoint, which has as many listed signers as fit.
func (k *Holder) entryOf(key, value []byte) feed.Entry {
	r := parse(value)
	e := feed.Entry{Key: headKey(key), Time: r.time, Body: value[timeSize:]}
	if len(r.further) == 0 {
		return e
	}
	var best head.Head
	logs := k.env.Directory.Get().Logs()
	for _, checkpoint := range r.checkpoints() {
		if h, err := logs.Open(checkpoint); err == nil && best.IsZero() {
			best, r.Checkpoint = h, checkpoint
		} else if err == nil {
			best = logs.Join(best, h)
		}
	}
	if entry.HeadKey(best) == e.Key { // If not, it lacks the signature that names the record.
		r.Checkpoint = best.Bytes()
	}
	e.Body = r.appendTo(nil)
	return e
}

// rules tell the replica what records mean.
type rules struct{ *room }

// State leaves out the time, the stamp and how far the bridge leads: one is as good as another. A segment has none.
func (rules) State(dst, value []byte) []byte {
	r := parse(value)
	return appendState(dst, r.signers(), r.worth())
}

func appendState(dst []byte, signers entry.Signers, proof worth) []byte {
	for _, signer := range signers {
		dst = binary.BigEndian.AppendUint32(dst, signer)
	}
	if proof != unproven {
		dst = append(dst, byte(proof))
	}
	return dst
}

// Merge unites the signatures, and prefers the better proof.
func (rules) Merge(own, other []byte) []byte {
	if isSegmentValue(own) {
		return own
	}
	merged, lesser := parse(own), parse(other)
	gains := lesser.worth() > merged.worth()
	if gains {
		merged, lesser = lesser, merged
		merged.time = max(merged.time, lesser.time)
	}
	for _, checkpoint := range lesser.checkpoints() {
		gains = merged.add(checkpoint) || gains
	}
	if !gains {
		return own
	}
	return merged.value()
}

// isProven reports whether a value is a segment, or a head with a proof.
func isProven(value []byte) bool { return isSegmentValue(value) || parse(value).isProven() }

// Height is the time of what is proven. No node does without anything else.
func (rules) Height(value []byte) int64 {
	if isProven(value) {
		return timeOf(value)
	}
	return math.MaxInt64
}
