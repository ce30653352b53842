//go:build unix

package custody

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
)

// BenchmarkShelf syncs one beat's parcels, and frees them some seconds later. A bare
// file with no checksums, index or record of frees is the best that a store of its own could do.
func BenchmarkShelf(b *testing.B) {
	const lifetime = 40
	for _, size := range []int{20 << 10, 80 << 10} {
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
		b.Run(fmt.Sprint(size, "/store"), func(b *testing.B) {
			disk := must.Get(kv.OpenDisk(b.TempDir(), slog.New(slog.DiscardHandler), kv.WithPassingWrites(true)))
			defer disk.Close()
			s := openShelf(disk)
			measure(b, func(n int) {
				s.put(label{name: shortHash(kv.Uint(n + lifetime))}, parcels, false)
				var freed kv.Batch
				s.remove(label{name: shortHash(kv.Uint(n))}, &freed)
				disk.Write(&freed)
			})
		})
		b.Run(fmt.Sprint(size, "/file"), func(b *testing.B) {
			folder := b.TempDir()
			path := func(n int) string { return filepath.Join(folder, fmt.Sprint(n/lifetime%2)) }
			file := must.Get(vfs.Default.Create(path(0), ""))
			measure(b, func(n int) {
				if n%lifetime == 0 {
					must.Do(file.Close())
					file = must.Get(vfs.Default.Create(path(n), ""))
				}
				must.Get(file.Write(parcels))
				must.Do(file.SyncData())
			})
			must.Do(file.Close())
		})
	}
}
