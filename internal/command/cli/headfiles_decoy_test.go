package cli

import (
	"slices"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headfile"
	"keelstone.example/treepollen/internal/machine/must"
)

// A log may add members to the answer that its victim saves.
func TestNoMemberOfACTHeadTakesTheHeadsPlace(t *testing.T) {
	const sth = `{"tree_size": 1, "timestamp": 1, "sha256_root_hash": "AQ==", "tree_head_signature": "AQ=="`
	for more, want := range map[string][]uint64{
		`}`: {1},
		`, "note": "log\n9\nroot\n\n— log c2ln\n"}`:                                                    {1, 0},
		`, "TREE_SIZE": 2, "Timestamp": 2, "ſha256_root_hash": "Ag==", "TREE_HEAD_SIGNATURE": "Ag=="}`: {1, 2},
	} {
		var sizes []uint64
		for _, piece := range must.Get(headfile.Find(nil, []byte(sth+more))) {
			got, err := head.ParseSTH(piece)
			if sizes = append(sizes, got.TreeSize); err == nil && uint64(got.Root[0]) != got.TreeSize {
				t.Errorf("with %s, the members of two heads are mixed: %+v", more, got)
			}
		}
		if !slices.Equal(sizes, want) {
			t.Errorf("with %s, the heads have the sizes %v, want %v", more, sizes, want)
		}
	}
}
