//go:build unix

package custody

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"testing"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
)

// BenchmarkShelf syncs one beat's parcels, and frees them some seconds later.
func BenchmarkShelf(b *testing.B) {
	const lifetime = 40
	for _, size := range []int{20 << 10, 80 << 10, 250 << 10} {
		parcels := make([]byte, size)
		measure := func(b *testing.B, write func(n int)) {
			before := spentSince(spent{})
			for n := 0; b.Loop(); n++ {
				write(n)
			}
			used := spentSince(before)
			b.ReportMetric(float64(used.CPU.Microseconds())/float64(b.N), "cpu-µs")
			b.ReportMetric(float64(used.DiskBytes)/float64(b.N), "disk-bytes")
		}
		must.Get(rand.Read(parcels))
		for _, kind := range []string{"store", "reel"} {
			b.Run(fmt.Sprint(size, "/", kind), func(b *testing.B) {
				disk := must.Get(kv.OpenDisk(b.TempDir(), slog.New(slog.DiscardHandler), kv.WithPassingWrites(true)))
				defer disk.Close()
				s := openShelf(disk)
				if kind == "store" {
					s.store = disk
				}
				measure(b, func(n int) {
					s.put(b.Context(), label{name: shortHash(kv.Uint(n + lifetime))}, parcels, false)
					var freed kv.Batch
					s.remove(label{name: shortHash(kv.Uint(n))}, &freed)
					s.store.Write(&freed)
				})
			})
		}
	}
}
