package home

import (
	"encoding/binary"

	"github.com/fxamacker/cbor/v2"

	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/replica"
)

// Values are CBOR, and nearly all of it is byte strings. Those are read and written here, without a copy
// or reflection, since a value is looked at several times on its way to the disk.

const (
	cborBytes, cborArrayOfThree, cborNull = 0x40, 0x83, 0xf6
	// A length under cborShort is in the first byte. The next three codes say that it follows, in 1, 2 or 4 bytes.
	cborShort, cborMajorType, longestPrefix = 24, 0xe0, 5
)

// cutBytes parts a byte string's contents from what follows it.
func cutBytes(data []byte) (contents, rest []byte, ok bool) {
	if len(data) == 0 || data[0]&cborMajorType != cborBytes {
		return nil, nil, false
	}
	length, rest := uint64(data[0]-cborBytes), data[1:]
	if length >= cborShort {
		width := 1 << (length - cborShort)
		if width >= longestPrefix || width > len(rest) {
			return nil, nil, false
		}
		length = 0
		for _, b := range rest[:width] {
			length = length<<8 | uint64(b)
		}
		rest = rest[width:]
	}
	if length > uint64(len(rest)) {
		return nil, nil, false
	}
	return rest[:length:length], rest[length:], true
}

// cutItem parts an encoded item of any type from what follows it.
func cutItem(data []byte) (item, rest []byte, ok bool) {
	if len(data) > 0 && data[0] == cborNull {
		return data[:1], data[1:], true
	}
	if _, rest, ok = cutBytes(data); !ok {
		var err error
		if rest, err = cbor.UnmarshalFirst(data, new(cbor.RawMessage)); err != nil {
			return nil, nil, false
		}
	}
	return data[:len(data)-len(rest)], rest, true
}

func appendLength(dst []byte, length int) []byte {
	switch {
	case length < cborShort:
		return append(dst, cborBytes+byte(length))
	case length < 1<<8:
		return append(dst, cborBytes+cborShort, byte(length))
	case length < 1<<16:
		return binary.BigEndian.AppendUint16(append(dst, cborBytes+cborShort+1), uint16(length))
	}
	return binary.BigEndian.AppendUint32(append(dst, cborBytes+cborShort+2), uint32(length))
}

func appendBytes(dst, contents []byte) []byte {
	return append(appendLength(dst, len(contents)), contents...)
}

// appendItem writes null for one that is missing.
func appendItem(dst, item []byte) []byte {
	if len(item) == 0 {
		return append(dst, cborNull)
	}
	return append(dst, item...)
}

// pushed records point into their request, so nothing may keep them after the reply.
type pushed []replica.Record

func (p *pushed) UnmarshalCBOR(data []byte) error {
	records, err := peer.Parse[[]struct {
		Key   view `cbor:"k"`
		Value view `cbor:"v"`
	}](data)
	*p = make(pushed, len(records))
	for i, r := range records {
		(*p)[i] = replica.Record{Key: r.Key, Value: r.Value}
	}
	return err
}

// view is empty for anything but a byte string, and such a record does not verify.
type view []byte

func (v *view) UnmarshalCBOR(data []byte) error {
	*v, _, _ = cutBytes(data)
	return nil
}
