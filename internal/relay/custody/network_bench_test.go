//go:build unix

package custody

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"runtime/pprof"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
)

const (
	benchWarmUp, benchSpan = 10 * time.Second, 12 * time.Second
	headsPerHandIn         = 3
	// profilesVariable may name a folder for the CPU profiles of all relays.
	profilesVariable = "TREEPOLLEN_BENCH_PROFILES"
)

// spent is what a process has used.
type spent struct {
	CPU                      time.Duration
	Frames, Syncs, DiskBytes int64
	Took                     []time.Duration
}

func spentSince(before spent) spent {
	var usage syscall.Rusage
	must.Do(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return spent{
		CPU: time.Duration(usage.Utime.Nano()+usage.Stime.Nano()) - before.CPU, Frames: peer.SentFrames.Load() - before.Frames,
		Syncs: kv.Syncs.Load() - before.Syncs, DiskBytes: 512*usage.Oublock - before.DiskBytes,
	}
}

// BenchmarkNetwork runs 60 one-core processes that do nothing but custody, with Zipf's traffic, over real TLS and disks.
// It gives their cost for each hand-in, or for each second of an idle relay. Run it with -benchtime 1x.
func BenchmarkNetwork(b *testing.B) {
	const relays = 60
	for _, rate := range []float64{0, 2000, 11_000} {
		b.Run(fmt.Sprint("rate=", rate), func(b *testing.B) {
			network := newBenchNetwork(b, relays, headtest.NewSigner(origin).Config())
			var starts []io.Writer
			var reports []*json.Decoder
			for rank := range relays {
				_, in, out := network.spawn(b, fmt.Sprint("relay-", rank), zipfRate(rate, rank, relays))
				starts, reports = append(starts, in), append(reports, json.NewDecoder(out))
			}
			for _, report := range reports {
				must.Do(report.Decode(new(spent)))
			}
			for _, start := range starts {
				must.Get(start.Write([]byte{1}))
			}
			var all spent
			for _, report := range reports {
				var one spent
				must.Do(report.Decode(&one))
				all = spent{all.CPU + one.CPU, all.Frames + one.Frames, all.Syncs + one.Syncs, all.DiskBytes + one.DiskBytes, append(all.Took, one.Took...)}
			}
			count := relays * benchSpan.Seconds()
			if slices.Sort(all.Took); rate > 0 {
				count = float64(len(all.Took))
				b.ReportMetric(all.Took[len(all.Took)/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(all.Took[len(all.Took)*99/100].Seconds()*1000, "p99-ms")
			}
			b.ReportMetric(all.CPU.Seconds()*1000/count, "cpu-ms")
			b.ReportMetric(float64(all.Frames)/count, "frames")
			b.ReportMetric(float64(all.Syncs)/count, "syncs")
			b.ReportMetric(float64(all.DiskBytes)/count, "disk-bytes")
		})
	}
}

// benchClients are those of one process.
type benchClients struct {
	rate     float64
	heads    []head.Head
	handedIn []atomic.Int64
}

func newBenchClients(rate float64) *benchClients {
	c, signer := &benchClients{rate: rate}, headtest.NewSigner(origin)
	for i := range headsPerHandIn * int(1+rate*benchSpan.Seconds()) {
		c.heads = append(c.heads, signer.Head(head.Tree{N: int64(i + 1)}))
	}
	c.handedIn = make([]atomic.Int64, len(c.heads)/headsPerHandIn)
	return c
}

func (c *benchClients) isSafe(h head.Head) bool {
	n := int(h.Size()-1) / headsPerHandIn
	return n >= len(c.handedIn) || time.Since(time.Unix(0, c.handedIn[n].Load())) > benchSettling
}

// run says that it is ready, waits for the start, and reports.
func (c *benchClients) run(seal func([]head.Head) error) {
	reports := json.NewEncoder(os.Stdout)
	must.Do(reports.Encode(spent{}))
	if _, err := os.Stdin.Read([]byte{0}); err != nil {
		return
	}
	var next atomic.Int64
	handIn := func(int) {
		n := int(next.Add(1)) % len(c.handedIn)
		c.handedIn[n].Store(time.Now().UnixNano())
		for seal(c.heads[n*headsPerHandIn:][:headsPerHandIn]) != nil {
			time.Sleep(100 * time.Millisecond)
		}
	}
	arrivals(uint64(os.Getpid()), c.rate, benchWarmUp, handIn)
	if folder := os.Getenv(profilesVariable); folder != "" {
		must.Do(pprof.StartCPUProfile(must.Get(os.CreateTemp(folder, "*.pprof"))))
	}
	before := spentSince(spent{})
	took := arrivals(uint64(os.Getpid()), c.rate, benchSpan, handIn)
	used := spentSince(before)
	used.Took = took
	pprof.StopCPUProfile()
	must.Do(reports.Encode(used))
}
