package almanac

import (
	"encoding/binary"

	"golang.org/x/crypto/cryptobyte"
)

// packLabels gives labels as one string of bytes. As lists, a busy log's would pass the bound of peer.Parse.
func packLabels(labels []Label) (b []byte) {
	for i := range labels {
		l := &labels[i]
		b = append(append(append(b, byte(l.Range.Level)), l.Hash[:]...), l.Digest[:]...)
		for _, n := range [...]uint64{uint64(l.Range.Index), uint64(l.Heads), uint64(l.Bytes), l.Serial, uint64(len(l.Holders))} {
			b = binary.AppendUvarint(b, n)
		}
		for _, place := range l.Holders {
			b = binary.BigEndian.AppendUint16(b, place)
		}
	}
	return b
}

func readUvarints(in *cryptobyte.String, numbers ...*uint64) bool {
	for _, number := range numbers {
		var n int
		*number, n = binary.Uvarint(*in)
		if n <= 0 || !in.Skip(n) {
			return false
		}
	}
	return true
}

func unpackLabels(b []byte) (labels []Label, ok bool) {
	for in := cryptobyte.String(b); !in.Empty(); {
		var l Label
		var level uint8
		var index, heads, bytes, holders uint64
		if !in.ReadUint8(&level) || !in.CopyBytes(l.Hash[:]) || !in.CopyBytes(l.Digest[:]) || !readUvarints(&in, &index, &heads, &bytes, &l.Serial, &holders) {
			return nil, false
		}
		l.Range, l.Heads, l.Bytes = Range{Level: int(level), Index: int64(index)}, int(heads), int64(bytes)
		if !l.Range.isValid() || heads > MaxHeads || bytes > MaxPage || holders > uint64(len(in)/2) || len(labels) == MaxLabels {
			return nil, false
		}
		for range holders {
			var place uint16
			in.ReadUint16(&place)
			l.Holders = append(l.Holders, place)
		}
		labels = append(labels, l)
	}
	return labels, true
}
