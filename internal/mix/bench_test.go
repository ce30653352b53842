package mix

import (
	"testing"

	"keelstone.example/treepollen/head"
)

func BenchmarkHandInSettled(b *testing.B) {
	core := newRing(b, 20, 16, 4).cores[0]
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		// Never 50 distinct clients, so every call hashes and searches.
		core.HandIn(address(i%(CrowdSize-1)), nil, 4)
	}
}

func BenchmarkStepIdle(b *testing.B) {
	core := newRing(b, 20, 16, 4).cores[0]
	b.ReportAllocs()
	for b.Loop() {
		core.Step()
	}
}

func BenchmarkStepWaiting(b *testing.B) {
	r := newRing(b, 20, 16, 4)
	for size := range int64(10_000) {
		r.cores[0].HandIn(address(0), []head.Head{r.log.head(size + 1)}, 0)
	}
	for b.Loop() {
		r.cores[0].Step()
	}
}
