package custody

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/host/hosttest"
	"keelstone.example/treepollen/internal/kv"
	"keelstone.example/treepollen/internal/peer"
)

const (
	benchHeads = 1 << 16
	// benchSettling is how long after its hand-in a head becomes safe.
	benchSettling = 2 * time.Second
)

// BenchmarkSeal verifies and seals one new head an operation, over real TLS and
// real disks. The custodians are in the same process, so with -cpu 1 they share
// the owner's core. Clients are closed-loop, or open-loop at the given rate.
func BenchmarkSeal(b *testing.B) {
	signer := headtest.NewSigner(origin)
	raw := make([][]byte, benchHeads)
	for i := range raw {
		raw[i] = signer.Sign(head.Tree{N: int64(i + 1)})
	}
	for _, relays := range []int{4, 40} {
		for _, mode := range []struct {
			name   string
			rate   int
			paused bool
		}{{"saturated", 0, false}, {"1000", 1000, false}, {"1000-paused", 1000, true}} {
			b.Run(fmt.Sprintf("relays=%d/%s", relays, mode.name), func(b *testing.B) {
				bench := startBench(b, relays, signer.Config())
				bench.paused.Store(mode.paused)
				bench.measure(b, raw, mode.rate)
			})
		}
	}
}

type sealBench struct {
	owner    *Custody
	logs     *head.Logs
	paused   atomic.Bool // Whether the nearest custodian has stopped answering.
	handedIn [benchHeads]atomic.Int64
}

func startBench(b *testing.B, relays int, log head.LogConfig) *sealBench {
	cluster, listeners := hosttest.New(b, relays, 1, log), map[string]net.Listener{}
	d := cluster.Amend(func(spec *directory.Spec) {
		spec.Nodes = slices.Clone(spec.Nodes)
		for i, node := range spec.Nodes {
			ln := must(new(net.ListenConfig).Listen(b.Context(), "tcp", "127.0.0.1:0"))
			b.Cleanup(func() { _ = ln.Close() })
			listeners[node.Name], spec.Nodes[i].Addr = ln, ln.Addr().String()
		}
	})
	bench := &sealBench{logs: d.Logs()}
	ring := names(d.After(first, directory.Relay))
	for i, name := range append(ring[:min(len(ring), 2*maxSlots)], first) {
		bench.owner = bench.startRelay(b, d, name, listeners[name], i == 0)
	}
	<-bench.owner.Ready()
	return bench
}

func (s *sealBench) startRelay(b *testing.B, d *directory.Directory, name string, ln net.Listener, pausable bool) *Custody {
	ctx, quiet := b.Context(), slog.New(slog.DiscardHandler)
	disk := must(kv.OpenDisk(b.TempDir(), quiet))
	env := host.Env{
		Self: name, Key: hosttest.Key(name), Directory: directory.NewLive(d, nil, nil), Store: disk,
		Mux: &peer.Mux{}, Bans: &peer.Bans{}, Log: quiet, Metrics: prometheus.NewRegistry(),
	}
	network := must(peer.NewTLS(peer.TLSConfig{Self: name, Key: env.Key, Directory: env.Directory, Bans: env.Bans, Log: quiet}))
	env.Net = network
	c := New(env, Hooks{Adopt: func([]head.Head) {}, Safe: func(h head.Head) bool {
		return time.Since(time.Unix(0, s.handedIn[h.Size()-1].Load())) > benchSettling
	}})
	var running sync.WaitGroup
	running.Go(func() { c.Run(ctx) })
	running.Go(func() {
		_ = network.Serve(ctx, ln, peer.HandlerFunc(func(ctx context.Context, from, method string, request []byte) ([]byte, error) {
			if pausable && s.paused.Load() {
				<-ctx.Done()
			}
			return env.Mux.ServePeer(ctx, from, method, request)
		}))
	})
	b.Cleanup(func() {
		running.Wait()
		_ = disk.Close()
	})
	return c
}

func (s *sealBench) measure(b *testing.B, raw [][]byte, rate int) {
	latencies := make([]time.Duration, b.N)
	var next, retries atomic.Int64
	var clients sync.WaitGroup
	b.ResetTimer()
	began := time.Now()
	for range 256 {
		clients.Go(func() {
			for i := int(next.Add(1) - 1); i < b.N; i = int(next.Add(1) - 1) {
				due := time.Now()
				if rate > 0 {
					due = began.Add(time.Duration(i) * time.Second / time.Duration(rate))
					time.Sleep(time.Until(due))
				}
				s.handedIn[i%benchHeads].Store(due.UnixNano())
				for h := must(s.logs.Open(raw[i%benchHeads])); s.owner.Seal(b.Context(), []head.Head{h}) != nil; {
					retries.Add(1)
				}
				latencies[i] = time.Since(due)
			}
		})
	}
	clients.Wait()
	b.StopTimer()
	slices.Sort(latencies)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "heads/s")
	b.ReportMetric(latencies[b.N/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[b.N*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(float64(b.N)/float64(s.owner.owner.sealed.Load()), "heads/parcel")
	b.ReportMetric(float64(retries.Load()), "retries")
}
