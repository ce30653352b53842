package backlog

import (
	"log/slog"
	"runtime"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
)

var (
	busy, quiet = headtest.NewSigner("example.com/busy"), headtest.NewSigner("example.com/quiet")
	logs        = headtest.Logs(busy, quiet)
	prefix      = []byte("q")
)

func add(b *Backlog, log *headtest.Signer, client uint64, sizes ...int64) {
	for _, size := range sizes {
		b.Add(log.Head(head.Tree{N: size}), client)
	}
}

func expect(t *testing.T, b *Backlog, want ...int64) (entries []Entry) {
	t.Helper()
	var got []int64
	for e, ok := b.Next(); ok; e, ok = b.Next() {
		got, entries = append(got, must.Get(logs.Open(e.Head)).Tree().N), append(entries, e)
	}
	if !slices.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
	return entries
}

func TestLogsAndClientsTakeTurnsAlsoWhenRoundsWrap(t *testing.T) {
	for _, round := range []uint64{0, 1<<(64-numberBits) - 2} {
		b := Open(kv.NewMemory(), prefix, 1<<20)
		b.lineOf(busy.Head(head.Tree{N: 1}).LogID()).round = round
		for range 2 {
			add(b, busy, 1, 1, 2, 3, 4)
			add(b, busy, 2, 11, 12)
			add(b, quiet, 1, 21, 22)
			expect(t, b, 1, 21, 11, 22, 2, 12, 3, 4)
		}
	}
}

func TestNewcomersPassAFlood(t *testing.T) {
	const flooders, each, newcomers = 50, 2000, 100
	l := newLine(head.LogID{})
	for i := range uint64(flooders * each) {
		l.add(i % flooders)
	}
	for client := range uint64(newcomers) {
		l.add(flooders + client)
	}
	passed := 0
	for range 3*flooders + newcomers {
		if l.next() > flooders*each {
			passed++
		}
	}
	if passed < newcomers-2 { // Each has all its cells among the flooders' once in 170,000 times.
		t.Errorf("%d of %d left in three rounds", passed, newcomers)
	}
}

func TestAfterAPowerCutAllThatWasNotRemovedWaitsAgain(t *testing.T) {
	store, budget := kv.NewMemory(), 3*cost(busy.Head(head.Tree{N: 1}).Bytes())
	b := Open(store, prefix, budget)
	add(b, busy, 1, 1, 2, 3, 4)
	b.Remove(expect(t, b, 1, 2, 3)[1])
	store.WriteSync(&kv.Batch{})
	b = Open(store.CrashImage(), prefix, budget)
	add(b, busy, 1, 5, 6)
	for _, e := range expect(t, b, 1, 3, 5) {
		b.Remove(e)
	}
	if b.Len() != 0 || b.room != budget || b.store.Size() != 0 {
		t.Errorf("%d heads and %d bytes are left, with room for %d", b.Len(), b.store.Size(), b.room)
	}
}

func TestTheDiskIsTheSameWhoeverTheClientsAre(t *testing.T) {
	diskOf := func(clients ...uint64) (records []string) {
		b := Open(kv.NewMemory(), prefix, 1<<20)
		for i, client := range clients {
			add(b, busy, client, int64(i+1))
		}
		b.store.Scan(nil, []byte{255}, func(key, value []byte) bool {
			records = append(records, string(key), string(value))
			return true
		})
		return records
	}
	if one, three := diskOf(1, 1, 1), diskOf(7, 8, 9); len(one) != 6 || !slices.Equal(one, three) {
		t.Errorf("%q and %q", one, three)
	}
}

// BenchmarkTwoMillionHeads uses a real disk. Use -benchtime 1x.
func BenchmarkTwoMillionHeads(b *testing.B) {
	const heads = 2_000_000
	store, h := must.Get(kv.OpenDisk(b.TempDir(), slog.New(slog.DiscardHandler))), busy.Head(head.Tree{N: 1})
	defer store.Close()
	heapBytes := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	timed := func(unit string, work func()) {
		began := time.Now()
		work()
		b.ReportMetric(float64(time.Since(began).Microseconds())/heads, unit)
	}
	for b.Loop() {
		backlog, before := Open(store, prefix, 1<<30), heapBytes()
		timed("µs/add", func() {
			for client := range uint64(heads) {
				backlog.Add(h, client)
			}
		})
		b.ReportMetric((heapBytes()-before)/heads, "heap-bytes/head")
		timed("µs/restore", func() { backlog = Open(store, prefix, 1<<30) })
		timed("µs/drain", func() {
			for e, ok := backlog.Next(); ok; e, ok = backlog.Next() {
				backlog.Remove(e)
			}
		})
	}
}
