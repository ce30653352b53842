package feed

import (
	"math/rand/v2"
	"slices"
	"testing"

	"keelstone.example/treepollen/internal/kv"
	"keelstone.example/treepollen/internal/peer"
)

func TestTheListInMemoryIsTheListOnDisk(t *testing.T) {
	random, disk := rand.New(rand.NewPCG(1, 1)), kv.NewMemory()
	s := openStore(disk, nil)
	keyOf := func(i int) Key { return Key{1, byte(i >> 8), byte(i)} }
	for i := range maxTail * 3 / 2 {
		s.Append([]Addition{{Entry: Entry{Key: keyOf(i), Time: int64(i)}, Unlisted: i%50 == 0}})
		if i%7 == 0 {
			s.Remove(&kv.Batch{}, keyOf(random.IntN(i+1)))
		}
	}
	reopened, onDisk := openStore(disk, nil), openStore(disk, nil)
	onDisk.tail = tail{from: s.last}
	for i := maxTail; i < maxTail*3/2; i++ {
		if record, _ := s.Get(keyOf(i)); reopened.recent.has(keyOf(i)) != (record.Position != 0) {
			t.Fatalf("after a restart, the memory is wrong about entry %d at position %d", i, record.Position)
		}
	}
	for _, after := range []uint64{0, s.tail.from - 1, s.tail.from, s.tail.from + 1, s.last - 100, s.last - 1, s.last, s.last + 1, 1<<64 - 1} {
		for _, store := range []*Store{s, reopened} {
			if got, want := store.List(after, MaxKeys), onDisk.List(after, MaxKeys); !slices.Equal(got, want) {
				t.Errorf("after %d: %d listings differ from the %d on disk", after, len(got), len(want))
			}
		}
	}
}

func FuzzPage(f *testing.F) {
	f.Add(peer.Encode(Page{Keys: Keys{{1}, {2}}, Entries: []Entry{{Key: Key{3}, Body: []byte("ok")}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		page, err := peer.Decode[Page](data)
		if err != nil {
			return
		}
		if again, err := peer.Decode[Page](peer.Encode(page)); err != nil || !slices.Equal(again.Keys, page.Keys) {
			t.Errorf("the keys changed on the way: %v", err)
		}
	})
}
