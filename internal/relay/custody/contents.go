package custody

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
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

func entrySize(h head.Head) int {
	var length [6]byte
	return len(appendLength(length[:0], len(h.Bytes()))) + len(h.Bytes())
}

// load is the distinct heads that will go in one parcel. The zero value is empty.
type load struct {
	heads []head.Head
	ids   map[head.ID]bool
	size  int
	since time.Time // When the oldest became pending. Zero for now.
}

// add reports false if there is no room for h.
func (l *load) add(h head.Head) bool {
	if l.ids[h.ID()] {
		return true
	}
	if serialSize+l.size+entrySize(h) > maxContents {
		return false
	}
	if l.ids == nil {
		l.ids = map[head.ID]bool{}
	}
	l.ids[h.ID()] = true
	l.heads = append(l.heads, h)
	l.size += entrySize(h)
	return true
}

func (l *load) encode(serial uint64) []byte {
	contents := binary.BigEndian.AppendUint64(make([]byte, 0, padded(serialSize+l.size)), serial)
	for _, h := range l.heads {
		raw := h.Bytes()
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

// verifyContents returns the heads that verify under d. They are not complete if
// one was refused that a later directory may accept, because d is older than the
// owner's was or is not yet steady. Then the parcel has to be opened again.
// Otherwise the keeper has removed that head's key, or the owner lied.
func verifyContents(d *directory.Directory, steady bool, contents []byte) (heads []head.Head, complete bool) {
	behind := d.Serial() < binary.BigEndian.Uint64(contents)
	complete = true
	var pacer clock.Pacer
	for raw := range entries(contents) {
		pacer.Pace()
		if h, err := d.Logs().Open(raw); err == nil {
			heads = append(heads, h)
		} else if behind || !steady && !head.IsForged(err) {
			complete = false
		}
	}
	return heads, complete
}
