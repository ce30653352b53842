package peer

import (
	"errors"

	"github.com/fxamacker/cbor/v2"
)

// One byte of a message can decode to a whole struct. So a list has at most maxList elements,
// and all lists together twice as many, and one more for each bytesPerElement of the message.
const maxList, bytesPerElement = 1 << 15, 16

var errTooManyElements = errors.New("the message's lists are too long")

var fromPeer, _ = cbor.DecOptions{
	MaxArrayElements: maxList, MaxMapPairs: maxList, IndefLength: cbor.IndefLengthForbidden, TagsMd: cbor.TagsForbidden,
	FieldNameMatching: cbor.FieldNameMatchingCaseSensitive,
}.DecMode()

// Parse is Decode for what a peer has sent.
func Parse[Message any](encoded []byte) (message Message, err error) {
	if limit := 2*maxList + len(encoded)/bytesPerElement; len(encoded) > limit && countElements(encoded) > limit {
		return message, errTooManyElements
	}
	err = fromPeer.Unmarshal(encoded, &message)
	return message, err
}

// countElements adds up the lengths of the arrays in CBOR. It need only be right for what fromPeer finds well formed.
func countElements(data []byte) (count int) {
	const byteString, textString, array, firstLong = 2, 3, 4, 24
	for len(data) > 0 {
		kind, argument := data[0]>>5, uint64(data[0]&31)
		if data = data[1:]; argument >= firstLong {
			width := min(1<<(argument-firstLong), len(data))
			argument = 0
			for _, b := range data[:width] {
				argument = argument<<8 | uint64(b)
			}
			data = data[width:]
		}
		switch length := int(min(argument, uint64(len(data)))); kind {
		case byteString, textString:
			data = data[length:]
		case array:
			count += length
		}
	}
	return count
}
