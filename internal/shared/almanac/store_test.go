package almanac

import (
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/crypto/cryptobyte"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/rig/simlog"
)

func equalLabels(a, b []Label) bool {
	return slices.EqualFunc(a, b, func(x, y Label) bool { return x.equal(&y) })
}

func TestContentsThatWereStoredWithHoldersOpenWhole(t *testing.T) {
	log, store, digest := head.LogID{1}, kv.NewMemory(), Digest{7}
	var b kv.Batch
	b.Set(coverKey(log), peer.Encode(map[string]any{
		"Title":     map[string]any{"Log": log, "Version": Version{3, 9}, "End": head.Tree{N: 6}, "Keys": []uint64{5}, "Roster": 8, "Editor": "auditor-0"},
		"Signature": []byte("signature"),
	}))
	b.Set(append(coverKey(log), kv.Uint(0)...), peer.Encode([]any{[]int{2, 0}, head.Hash{2}, digest, 4, 900, []uint16{0, 1, 2}, 9}))
	b.Set(append(coverKey(log), kv.Uint(4)...), peer.Encode([]any{[]int{1, 2}, head.Hash{3}, Digest{}, 0, 0, nil, 4}))
	store.WriteSync(&b)
	want := []Label{
		{Range: Range{Level: 2}, Hash: head.Hash{2}, Pages: []Page{{digest, 4, 900}}, Serial: 9},
		{Range: Range{Level: 1, Index: 2}, Hash: head.Hash{3}, Serial: 4},
	}
	old := load(store, log)
	if old == nil || !equalLabels(old.Labels, want) || old.Version != (Version{3, 9}) || !slices.Equal(old.Keys, []uint64{5}) {
		t.Fatalf("they open as %+v", old)
	}
	want[1].Pages = []Page{{Digest{8}, 1, 200}, {Digest{9}, 1, 201}}
	save(store, log, old, &Contents{Title: old.Title, Labels: want})
	if next := load(store, log); next == nil || !equalLabels(next.Labels, want) {
		t.Errorf("after a change they open as %+v", next)
	}
}

func TestContentsWithOnlySomePagesKeepTheirTree(t *testing.T) {
	f, random := newFixture(simlog.Tiles), rand.New(rand.NewPCG(1, 2))
	for range 100 {
		c := &Contents{}
		for end := int64(0); len(c.Labels) < 40; end = c.End.N {
			r := Range{Level: random.IntN(6)}
			if r.Index = end >> r.Level; r.Lo() == end {
				c.Labels = append(c.Labels, Label{Range: r, Hash: f.Node(r.Level, r.Index), Pages: []Page{{Heads: random.Int32N(8)}, {Heads: 8}}})
				c.End = f.Tree(r.Hi())
			}
		}
		keeps := func(_ Range, p Page) bool { return p.Heads == 0 }
		short := c.Only(keeps)
		if short != nil {
			if tree, _ := HashSource(short.HashOf).treeAt(c.End.N); short.checkShape() != nil || tree != c.End {
				t.Fatalf("%+v are of another tree", short.Labels)
			}
		}
		for _, l := range c.Labels {
			for _, p := range l.Pages {
				if short.Lists(l.Range, p) != keeps(l.Range, p) {
					t.Fatalf("%+v is listed wrongly", l)
				}
			}
		}
	}
}

func FuzzLabels(f *testing.F) {
	f.Add(packLabels([]Label{{Range: Range{Level: 3, Index: 5}, Pages: []Page{{Digest{1}, 3, 700}}, Serial: 1 << 40}, {}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		labels, _ := unpackLabels(data)
		for _, l := range labels {
			var again Label
			if packed := cryptobyte.String(l.pack(nil)); !again.unpack(&packed) || !again.equal(&l) || l.Range.Hi() <= 0 {
				t.Errorf("%+v comes back as %+v", l, again)
			}
		}
	})
}
