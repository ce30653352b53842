package feed

import (
	"reflect"
	"testing"

	"keelstone.example/treepollen/internal/machine/peer"
)

func TestABlockFromAStoreOfFormat3StillHasItsEntries(t *testing.T) {
	e := Entry{Key: Key{kindHead, 1}, Time: 2, Body: []byte("three")}
	for _, stored := range []any{[]Entry{e}, [][]any{{e.Key[:], e.Time, e.Body}}} {
		if got, err := (Block{Entries: peer.Encode(stored)}).entries(); err != nil || !reflect.DeepEqual(got, []Entry{e}) {
			t.Errorf("%v came back as %v, %v", stored, got, err)
		}
	}
	if _, err := (Block{Entries: peer.Encode([][]any{{e.Key[:]}})}).entries(); err == nil {
		t.Error("half an entry passes")
	}
}
