package mirror

import (
	"bytes"
	"reflect"
	"testing"

	"keelstone.example/treepollen/internal/machine/peer"
)

func FuzzBridgeEncoding(f *testing.F) {
	for _, size := range []int{0, 79, 80, 81, 80 + 3*hashSize} {
		f.Add(bytes.Repeat([]byte{0xff, 1, 2}, size)[:size])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var b Bridge
		if err := b.UnmarshalBinary(data); (err == nil) != (len(data) >= 80 && len(data)%hashSize == 80%hashSize) {
			t.Fatalf("%d bytes: %v", len(data), err)
		} else if err != nil {
			return
		}
		_ = b.Check() // Whatever its sizes, it must not panic.
		sent := peer.Encode(&b)
		if got, err := peer.Decode[*Bridge](sent); err != nil || !reflect.DeepEqual(*got, b) || !bytes.HasSuffix(sent, data) {
			t.Errorf("%x came back as %+v, %v", data, got, err)
		}
	})
}
