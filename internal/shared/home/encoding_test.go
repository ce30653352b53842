package home

import (
	"bytes"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/entry"
)

// Stamps of earlier releases cover the library's spelling.
func TestARecordIsSpelledAsTheLibrarySpellsIt(t *testing.T) {
	j := proven(log.Head(head.Tree{N: 1}))
	for _, length := range []int{1, 23, 24, 255, 256, 65535, 65536} {
		for _, b := range []entry.Body{{}, {Bridge: j.Bridge, Stamp: peer.Encode(map[string]int{"t": 1})}} {
			b.Checkpoint = bytes.Repeat([]byte("x"), length)
			want := slices.Concat(kv.Uint(7), peer.Encode(b), peer.Encode(b.Checkpoint))
			if r := parse(want); !bytes.Equal(r.value(), want) || len(r.further) != 1 || r.isProven() != (b.Bridge != nil) {
				t.Errorf("a checkpoint of %d bytes is read or written wrongly", length)
			}
		}
	}
	if !bytes.Equal(newValue(j)[timeSize:], entry.Encode(j.Head, j.Bridge)) {
		t.Error("a new record has no entry's body")
	}
}

func FuzzARecordIsReadAsTheLibraryReadsIt(f *testing.F) {
	f.Add(newValue(proven(log.Head(head.Tree{N: 1}))))
	f.Add(append(kv.Uint(1), cborArrayOfThree, cborBytes+cborShort+2, 0xff, 0xff, 0xff, 0xff))
	f.Fuzz(func(t *testing.T, value []byte) {
		r := parse(value)
		if r.Checkpoint == nil {
			return
		}
		var want struct {
			_             struct{} `cbor:",toarray"`
			Checkpoint    []byte
			Stamp, Bridge cbor.RawMessage
		}
		// The library has limits of its own, such as on nesting.
		if _, err := cbor.UnmarshalFirst(value[timeSize:], &want); err == nil && (!bytes.Equal(r.Checkpoint, want.Checkpoint) || !bytes.HasSuffix(r.Bridge, want.Bridge)) {
			t.Errorf("%+v is read as %+v", want, r)
		}
		if again := parse(r.valueLike(value)); !bytes.Equal(again.value(), r.value()) {
			t.Errorf("%+v comes back as %+v", r, again)
		}
	})
}
