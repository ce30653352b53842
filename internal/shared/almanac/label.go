package almanac

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/crypto/cryptobyte"

	"keelstone.example/treepollen/head"
)

// MaxStack bounds a label's page and supplements together.
const MaxStack = 4

// A Label stands for one range in the contents.
type Label struct {
	Range Range
	Hash  head.Hash
	// Pages has the range's page, if it has heads, and then its supplements. Those are pages of the same range.
	Pages []Page
	// Serial is that of the contents in which the label last changed.
	Serial uint64
}

// Page is what the contents say of one.
type Page struct {
	Digest       Digest
	Heads, Bytes int32
}

// Total adds up the heads and bytes of some pages.
func Total(pages []Page) (heads int, bytes int64) {
	for _, p := range pages {
		heads, bytes = heads+int(p.Heads), bytes+int64(p.Bytes)
	}
	return heads, bytes
}

func (l *Label) equal(other *Label) bool {
	return l.Range == other.Range && l.Hash == other.Hash && l.Serial == other.Serial && slices.Equal(l.Pages, other.Pages)
}

// At returns the place of the label that has a size, or len(labels) for a size beyond them.
func At(labels []Label, size int64) int {
	i, _ := slices.BinarySearchFunc(labels, size, func(l Label, size int64) int { return cmp.Compare(l.Range.Hi(), size) })
	return i
}

// Overlapping returns the labels that have any size of r.
func Overlapping(labels []Label, r Range) []Label {
	return labels[At(labels, r.Lo()+1):min(At(labels, r.Hi())+1, len(labels))]
}

// Overlay puts changed labels in place of those that they overlap.
func Overlay(old, changed []Label) []Label {
	labels := make([]Label, 0, len(old)+len(changed))
	for _, l := range changed {
		for ; len(old) > 0 && old[0].Range.Lo() < l.Range.Hi(); old = old[1:] {
			if old[0].Range.Hi() <= l.Range.Lo() {
				labels = append(labels, old[0])
			}
		}
		labels = append(labels, l)
	}
	return append(labels, old...)
}

// pack appends the form in which a label is signed, sent and stored. As lists, a busy log's labels would pass the bound of peer.Parse.
func (l *Label) pack(b []byte) []byte {
	b = append(append(b, byte(l.Range.Level), byte(len(l.Pages))), l.Hash[:]...)
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(l.Range.Index)), l.Serial)
	for _, p := range l.Pages {
		b = binary.AppendUvarint(binary.AppendUvarint(append(b, p.Digest[:]...), uint64(p.Heads)), uint64(p.Bytes))
	}
	return b
}

func packLabels(labels []Label) (b []byte) {
	for i := range labels {
		b = labels[i].pack(b)
	}
	return b
}

func readUvarint(in *cryptobyte.String, number *uint64) bool {
	var n int
	*number, n = binary.Uvarint(*in)
	return n > 0 && in.Skip(n)
}

func (l *Label) unpack(in *cryptobyte.String) bool {
	var level, count uint8
	var index uint64
	if !in.ReadUint8(&level) || !in.ReadUint8(&count) || count > MaxStack || !in.CopyBytes(l.Hash[:]) || !readUvarint(in, &index) || !readUvarint(in, &l.Serial) {
		return false
	}
	l.Range, l.Pages = Range{Level: int(level), Index: int64(index)}, make([]Page, count)
	for i := range l.Pages {
		var heads, bytes uint64
		if !in.CopyBytes(l.Pages[i].Digest[:]) || !readUvarint(in, &heads) || !readUvarint(in, &bytes) || heads > MaxHeads || bytes > MaxPage {
			return false
		}
		l.Pages[i].Heads, l.Pages[i].Bytes = int32(heads), int32(bytes)
	}
	return l.Range.isValid()
}

func unpackLabels(b []byte) (labels []Label, ok bool) {
	for in := cryptobyte.String(b); !in.Empty(); {
		var l Label
		if len(labels) == MaxLabels || !l.unpack(&in) {
			return nil, false
		}
		labels = append(labels, l)
	}
	return labels, true
}

// MarshalCBOR gives the packed form.
func (l Label) MarshalCBOR() ([]byte, error) { return cbor.Marshal(l.pack(nil)) }

// A placedLabel is the form that auditors stored while pages had holders, and no supplements.
type placedLabel struct {
	_            struct{} `cbor:",toarray"`
	Range        Range
	Hash         head.Hash
	Digest       Digest
	Heads, Bytes int32
	Holders      []uint16
	Serial       uint64
}

// UnmarshalCBOR also reads a placedLabel.
func (l *Label) UnmarshalCBOR(data []byte) error {
	var packed cryptobyte.String
	if cbor.Unmarshal(data, &packed) == nil {
		if !l.unpack(&packed) {
			return errors.New("a label of the almanac is damaged")
		}
		return nil
	}
	var placed placedLabel
	err := cbor.Unmarshal(data, &placed)
	*l = Label{Range: placed.Range, Hash: placed.Hash, Serial: placed.Serial}
	if placed.Heads > 0 {
		l.Pages = []Page{{placed.Digest, placed.Heads, placed.Bytes}}
	}
	return err
}
