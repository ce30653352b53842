//go:build cgo

package kv

import (
	"log/slog"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
)

func TestWhatAFullStoreTakesFromMallocIsAllowedFor(t *testing.T) {
	d := must.Get(OpenDisk(t.TempDir(), slog.New(slog.DiscardHandler)))
	defer d.Close()
	for i := range 1500 {
		var b Batch
		b.Set(Key('t', Uint(i)), make([]byte, 16<<10))
		d.Write(&b)
	}
	must.Do(d.db.Flush())
	d.Scan(Key('t'), Key('u'), func(_, _ []byte) bool { return true })
	m := d.db.Metrics()
	if taken := uint64(m.BlockCache.Size) + m.MemTable.Size + m.MemTable.ZombieSize; taken > OutsideGoHeap || taken < memtableSize {
		t.Errorf("the store takes %d bytes, and the limit allows for %d", taken, OutsideGoHeap)
	}
}
