package kv

import (
	"log/slog"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/must"
)

// BenchmarkAuditorWrites looks up and then syncs 100 KB an operation under random keys:
// 30 heads with their proofs, and 9 tiles. Run it with -cpu 1 -benchtime 5000x.
func BenchmarkAuditorWrites(b *testing.B) {
	d := openBench(b, false)
	measure(b, d, 100e3, func(int) {
		var batch Batch
		for i := range 39 {
			key := Key('t', noise(32))
			d.Get(key)
			batch.Set(key, noise([]int{900, 8192}[i/30]))
		}
		d.WriteSync(&batch)
	})
}

// BenchmarkRelayWrites syncs a parcel an operation, and deletes it 1,000 later, beside
// 100 MB of hashes. Run it with -cpu 1 -benchtime 30000x.
func BenchmarkRelayWrites(b *testing.B) {
	d := openBench(b, true)
	for range 12000 {
		var batch Batch
		batch.Set(Key(SpaceMirror, noise(32)), noise(8192))
		d.Write(&batch)
	}
	measure(b, d, 6e3, func(i int) {
		var batch Batch
		batch.Set(Key(SpaceCustody, Uint(i+1000)), noise(6000))
		if batch.Delete(Key(SpaceCustody, Uint(i))); i%25 == 0 {
			batch.Set(Key(SpaceMirror, noise(32)), noise(1000))
		}
		d.WriteSync(&batch)
	})
}

var random = rand.NewChaCha8([32]byte{})

func noise(size int) []byte {
	data := make([]byte, size)
	must.Get(random.Read(data))
	return data
}

func openBench(b *testing.B, passing bool) *Disk {
	d := must.Get(OpenDisk(b.TempDir(), slog.New(slog.DiscardHandler), WithPassingWrites(passing)))
	b.Cleanup(func() { must.Do(d.Close()) })
	return d
}

func measure(b *testing.B, d *Disk, bytesEach float64, write func(i int)) {
	began, before := cpuTime(), d.db.Metrics().Total().TableBytesCompacted
	for i := 0; b.Loop(); i++ {
		write(i)
	}
	written := bytesEach * float64(b.N)
	b.ReportMetric(float64((cpuTime()-began).Milliseconds())/(written/1e6), "cpu-ms/MB")
	b.ReportMetric(float64(d.db.Metrics().Total().TableBytesCompacted-before)/written, "times-rewritten")
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	must.Do(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
