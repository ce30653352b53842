package peer

import (
	"bytes"
	"context"
	"slices"
	"testing"
)

type cannedReply []byte

func (c cannedReply) Call(context.Context, string, string, []byte) ([]byte, error) { return c, nil }

func TestListsInListsAreBoundedTogether(t *testing.T) {
	type nested [][][]byte
	const method Method[nested, nested] = "test.nested"
	var mux Mux
	method.Handle(&mux, func(context.Context, string, nested) (nested, error) { return nil, nil })
	likeArrays := bytes.Repeat([]byte{0x99}, bytesPerElement)
	for _, element := range [][]byte{nil, likeArrays} {
		message := Encode(slices.Repeat(nested{slices.Repeat([][]byte{element}, maxList)}, 7))
		_, asReply := method.Call(t.Context(), cannedReply(message), "relay-1", nil)
		_, asRequest := mux.ServePeer(t.Context(), "relay-1", string(method), message)
		for i, err := range []error{asReply, asRequest, Decoding(func(*nested) error { return nil })(message)} {
			if (err != nil) != (element == nil) {
				t.Errorf("way %d, elements of %d bytes: %v", i, len(element), err)
			}
		}
	}
}
