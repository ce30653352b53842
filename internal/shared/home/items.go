package home

import "github.com/fxamacker/cbor/v2"

// cborItems cuts a sequence of CBOR items into slices of itself. The library would copy each, by reflection.
type cborItems struct {
	rest   []byte
	failed bool
}

const (
	cborNull = 0xf6
	// A byte string starts with its length, up to 23, or with the mark for a length of 1, 2 or 4 bytes.
	cborEmptyBytes, cborBytes8, cborBytes32 = 0x40, 0x58, 0x5a
)

func (c *cborItems) fail() []byte {
	c.rest, c.failed = nil, true
	return nil
}

func (c *cborItems) cut(size uint64) (part []byte) {
	if size > uint64(len(c.rest)) {
		return c.fail()
	}
	part, c.rest = c.rest[:size:size], c.rest[size:]
	return part
}

func (c *cborItems) isAtBytes() bool {
	return len(c.rest) > 0 && cborEmptyBytes <= c.rest[0] && c.rest[0] <= cborBytes32
}

// bytes returns the content of a byte string.
func (c *cborItems) bytes() []byte {
	if !c.isAtBytes() {
		return c.fail()
	}
	mark := c.cut(1)[0]
	if mark < cborBytes8 {
		return c.cut(uint64(mark - cborEmptyBytes))
	}
	var size uint64
	for _, digit := range c.cut(1 << (mark - cborBytes8)) {
		size = size<<8 | uint64(digit)
	}
	return c.cut(size)
}

// raw returns any item, still encoded.
func (c *cborItems) raw() []byte {
	from := c.rest
	switch {
	case c.isAtBytes():
		c.bytes()
	case len(from) > 0 && from[0] == cborNull:
		c.cut(1)
	default:
		var err error
		if c.rest, err = cbor.UnmarshalFirst(from, new(cbor.RawMessage)); err != nil {
			return c.fail()
		}
	}
	size := len(from) - len(c.rest)
	return from[:size:size]
}
