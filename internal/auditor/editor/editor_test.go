package editor

import (
	"math/rand/v2"
	"slices"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/mirror"
)

func TestAPageIsRewrittenOnlyOnceItHasDoubled(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		var pages []almanac.Page
		total, written := 0, 0
		for total < almanac.MaxHeads-8 {
			late := make([]loose, 1+random.IntN(8))
			kept := unmerged(pages, late)
			merged, _ := almanac.Total(pages[len(kept):])
			total += len(late)
			if len(pages) > 0 && (len(kept) == 0) != (total >= 2*int(pages[0].Heads)) {
				t.Fatalf("with %d more heads, %d of %v stay", len(late), len(kept), pages)
			}
			pages, written = append(pages[:len(kept)], almanac.Page{Heads: int32(merged + len(late))}), written+merged+len(late)
			if len(pages) > almanac.MaxStack {
				t.Fatalf("a label has %v", pages)
			}
		}
		if written > 8*total {
			t.Errorf("%d heads were written %d times", total, written)
		}
	}
}

func arrives[Message any](t *testing.T, message Message) {
	t.Helper()
	encoded := peer.Encode(message)
	if _, err := peer.Parse[Message](encoded); err != nil || len(encoded) > peer.MaxMessage {
		t.Errorf("a %T of %d bytes does not arrive: %v", message, len(encoded), err)
	}
}

func TestTheLargestHonestMessagesArrive(t *testing.T) {
	for _, length := range []int{len(headtest.NewSigner("a").Sign(head.Tree{N: 1})), almanac.MaxCheckpoint} {
		arrives(t, slices.Repeat([]*suggestion{{Checkpoint: make([]byte, length), Repeats: 1 << 20}}, maxSuggested/length+1))
	}
	arrives(t, bridgesRequest{Keys: make([]feed.Key, bridgesAtOnce)})
	longest := &mirror.Bridge{From: head.Tree{N: head.MaxTreeSize - 1}, To: head.Tree{N: head.MaxTreeSize}, Proof: make(head.Proof, 63)}
	arrives(t, slices.Repeat([]*mirror.Bridge{longest}, bridgesAtOnce))
	arrives(t, almanac.Gift{Page: make([]byte, almanac.MaxPage)})
}
