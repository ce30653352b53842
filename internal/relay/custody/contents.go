package custody

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"iter"
	"math/bits"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/relay/listed"
	"keelstone.example/treepollen/internal/shared/directory"
)

// A parcel's contents are the serial of the owner's directory, each head behind
// its length, and zeros up to one of a few sizes. A length has two bytes, or is
// longLength and four more.
const (
	serialSize  = 8
	longLength  = 0xffff
	minContents = 2 << 10
	maxContents = 256 << 10
	// From manyHeads up, a parcel is no longer that of a few clients.
	manyHeads = 16 << 10
)

// padded rounds up to a power of two, and past manyHeads to one of four sizes for each doubling.
func padded(size int) int {
	if size <= minContents {
		return minContents
	}
	step := 1 << bits.Len(uint(size-1))
	if size > manyHeads {
		step /= 8
	}
	return (size + step - 1) / step * step
}

func appendLength(contents []byte, length int) []byte {
	if length < longLength {
		return binary.BigEndian.AppendUint16(contents, uint16(length))
	}
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(contents, longLength), uint32(length))
}

func entrySize(raw []byte) int {
	var length [6]byte
	return len(appendLength(length[:0], len(raw))) + len(raw)
}

// A copyID names the bytes of a head. Copies that different keys signed are kept apart, since
// the keeper may remove either key.
type copyID [2]uint64

var copySeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func copyOf(raw []byte) copyID {
	return copyID{maphash.Bytes(copySeeds[0], raw), maphash.Bytes(copySeeds[1], raw)}
}

// cargo is what a parcel holds.
type cargo struct {
	heads []head.Head
	// dormant has the heads whose log or key the directory lacks. They wake if it is listed again.
	dormant [][]byte
}

// load is the distinct heads that will go in one parcel. The zero value is empty.
type load struct {
	cargo
	resting      resting
	restingBytes [][]byte

	ids   map[copyID]bool
	size  int
	least int       // The parcel is padded to this size.
	since time.Time // When the oldest became pending. Zero for now.
	// onBeat is set if the parcel leaves on a beat.
	onBeat bool

	sealedAs Name
	reached  outcome
	// prompt is set if it was copied within sealTimeout, so this relay can send.
	prompt bool
}

// add reports false if there is no room for h.
func (l *load) add(h head.Head) bool {
	return l.put(unplaced{head: h, raw: h.Bytes(), id: copyOf(h.Bytes())})
}

// unplaced is a head that needs a parcel. A dormant or resting one has only its bytes.
type unplaced struct {
	head    head.Head
	raw     []byte
	id      copyID
	resting restingHead // Zero unless it rests.
}

func (l *load) hasRoomFor(size int) bool { return serialSize+l.size+size <= maxContents }

func (l *load) put(h unplaced) bool {
	if l.ids[h.id] {
		return true
	}
	if !l.hasRoomFor(entrySize(h.raw)) {
		return false
	}
	if l.ids == nil {
		l.ids = map[copyID]bool{}
	}
	switch l.ids[h.id] = true; {
	case h.resting.size > 0:
		l.resting.add(h.resting, h.raw)
		l.restingBytes = append(l.restingBytes, h.raw)
	case h.head.IsZero():
		l.dormant = append(l.dormant, h.raw)
	default:
		l.heads = append(l.heads, h.head)
	}
	l.size += entrySize(h.raw)
	return true
}

// all visits each head with its bytes. A dormant one has only those.
func (c cargo) all(yield func(head.Head, []byte) bool) {
	for _, h := range c.heads {
		if !yield(h, h.Bytes()) {
			return
		}
	}
	for _, raw := range c.dormant {
		if !yield(head.Head{}, raw) {
			return
		}
	}
}

func (l *load) encode(serial uint64) []byte {
	contents := binary.BigEndian.AppendUint64(make([]byte, 0, padded(max(serialSize+l.size, l.least))), serial)
	for _, raw := range l.all {
		contents = append(appendLength(contents, len(raw)), raw...)
	}
	for _, raw := range l.restingBytes {
		contents = append(appendLength(contents, len(raw)), raw...)
	}
	return contents[:cap(contents)]
}

func entries(contents []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := contents[serialSize:]; len(rest) >= 2; {
			length := uint64(binary.BigEndian.Uint16(rest))
			if rest = rest[2:]; length == longLength && len(rest) >= 4 {
				length, rest = uint64(binary.BigEndian.Uint32(rest)), rest[4:]
			}
			if length == 0 || length > uint64(len(rest)) || !yield(rest[:length]) {
				return
			}
			rest = rest[length:]
		}
	}
}

// under sorts the heads anew by whether they verify under logs, and drops forgeries.
func (c cargo) under(logs *head.Logs) (sorted cargo) {
	if len(c.dormant) == 0 && !slices.ContainsFunc(c.heads, func(h head.Head) bool { return !listed.In(logs, h) }) {
		return c
	}
	var pacer clock.Pacer
	for h, raw := range c.all {
		pacer.Pace()
		var err error
		if h.IsZero() || !listed.In(logs, h) {
			h, err = logs.Open(raw)
		}
		if err == nil {
			sorted.heads = append(sorted.heads, h)
		} else if !head.IsForged(err) {
			sorted.dormant = append(sorted.dormant, bytes.Clone(raw))
		}
	}
	return sorted
}

// verifyContents opens a parcel's heads under d. They are not complete if d is older than the
// owner's directory was, and refuses one. Then the parcel has to be opened again.
func verifyContents(d *directory.Directory, contents []byte) (c cargo, complete bool) {
	raws := slices.Collect(entries(contents))
	c = cargo{dormant: raws}.under(d.Carried())
	return c, len(c.heads) == len(raws) || d.Serial() >= binary.BigEndian.Uint64(contents)
}
