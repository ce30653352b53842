package kv

import (
	"log/slog"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
)

func TestTheCacheShrinksAndGrowsAgain(t *testing.T) {
	d := must.Get(OpenDisk(t.TempDir(), slog.New(slog.DiscardHandler)))
	defer d.Close()
	const values, size = 3000, 4000
	for i := range values {
		var b Batch
		b.Set(Key('t', Uint(i)), make([]byte, size))
		d.Write(&b)
	}
	for _, limit := range []int{maxCache, 0, 1 << 40, 0} {
		if d.LimitCache(limit); limit == 0 && d.cache.Size() > minCache/10 {
			t.Errorf("%d bytes of scattered blocks stayed", d.cache.Size())
		}
		for i := range values {
			if _, ok := d.Get(Key('t', Uint(i))); !ok {
				t.Fatalf("key %d is gone", i)
			}
		}
		if cached := d.cache.Size(); (cached > minCache+memtableSize) != (limit > 0) {
			t.Errorf("with a limit of %d, %d bytes are cached", limit, cached)
		}
	}
}
