package home

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/mirror"
)

func parseByLibrary(value []byte) (r record) {
	rest, err := cbor.UnmarshalFirst(value[min(timeSize, len(value)):], &r.body)
	for err == nil && len(rest) > 0 {
		var checkpoint []byte
		rest, err = cbor.UnmarshalFirst(rest, &checkpoint)
		r.further = append(r.further, append([]byte{}, checkpoint...))
	}
	if err != nil || r.Checkpoint == nil {
		return record{}
	}
	r.time = timeOf(value)
	return r
}

func FuzzParseAgreesWithTheLibrary(f *testing.F) {
	for _, size := range []int{0, 23, 24, 256, 1 << 16} {
		text := bytes.Repeat([]byte{'x'}, size)
		f.Add(record{time: 1, body: body{Checkpoint: text}}.value())
		full := record{body: body{Checkpoint: text, Stamp: peer.Encode([]int{1}), Bridge: peer.Encode(text)}, further: [][]byte{text}}.value()
		f.Add(full)
		f.Add(full[:len(full)/2])
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		got, want := parse(value), parseByLibrary(value)
		// Only the spelling that nodes write must parse.
		if (got.Checkpoint != nil || bytes.Equal(want.value(), value)) && !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	})
}

func BenchmarkParse(b *testing.B) {
	value := recordOf(Judged{Head: log.Head(head.Tree{N: 1}), Bridge: &mirror.Bridge{Proof: make(head.Proof, 30)}}).Value
	for name, parser := range map[string]func([]byte) record{"own": parse, "library": parseByLibrary} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				parser(value)
			}
		})
	}
}
