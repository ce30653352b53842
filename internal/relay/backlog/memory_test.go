package backlog

import (
	"runtime"
	"testing"

	"keelstone.example/treepollen/internal/machine/kv"
)

func TestTheShelfCountsTheMemoryThatItsHeadsTake(t *testing.T) {
	const memory = 16 << 20
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	b := Open(kv.NewMemory(), prefix, memory, memory)
	before := heap()
	for client := range int64(4000) {
		add(b, busy, uint64(client), client+1)
	}
	b.Release(now, now)
	if taken, counted := heap()-before, memory-b.shelf.memory; taken > counted*5/4 {
		t.Errorf("the backlog takes %d bytes, and counts %d", taken, counted)
	}
}
