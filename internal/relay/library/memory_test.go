package library

import (
	"runtime"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/almanac"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // Pools let go at the second.
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// A relay fills the almanac's share of its memory by IndexBytes, so that must be true (K982).
func TestAPageTakesNoMoreMemoryThanItIsCountedFor(t *testing.T) {
	const copies = 5000
	f := newFixture(t, 2000)
	page := f.bound.Pages()[1]
	data := f.page(page)
	var labels []almanac.Label
	before := liveHeap()
	for i := range int64(copies) {
		page.Digest = almanac.Digest{byte(i), byte(i >> 8)}
		f.shelf.set(page.Digest, must.Get(almanac.ParseIndex(data)))
		f.shelf.vouch(page.Digest)
		labels = append(labels, almanac.Label{Range: almanac.Range{Index: i}, Pages: []almanac.Page{page}})
	}
	contents := &almanac.Contents{Labels: labels}
	contents.End.N = copies
	contents.Prepare()
	items := rank(&catalog{f.env.Directory.Get(), map[head.LogID][]*almanac.Contents{f.tip.LogID(): {contents}}})
	each := (liveHeap() - before) / int64(len(items))
	if t.Logf("a page of %d heads takes %d bytes", page.Heads, each); each > page.IndexBytes() {
		t.Errorf("it is counted for %d", page.IndexBytes())
	}
	runtime.KeepAlive([]any{f, contents, items, data})
}
