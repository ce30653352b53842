//go:build unix

package custody

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	custodianVariable = "TREEPOLLEN_BENCH_CUSTODIAN"
	rateVariable      = "TREEPOLLEN_BENCH_RATE"
	benchHeads        = 1 << 16
	// benchSettling is how long after its hand-in a head becomes safe.
	benchSettling = 2 * time.Second
)

// BenchmarkSeal verifies and seals one new head an operation, over real TLS and
// real disks. Each custodian is a one-core process; -cpu 1 makes the owner one
// too. Clients are closed-loop, or open-loop at the given rate a second.
func BenchmarkSeal(b *testing.B) {
	signer := headtest.NewSigner(origin)
	raw := make([][]byte, benchHeads)
	for i := range raw {
		raw[i] = signer.Sign(head.Tree{N: int64(i + 1)})
	}
	b.Run("verifying-alone", func(b *testing.B) {
		logs := headtest.Logs(signer)
		for i := range b.N {
			must.Get(logs.Open(raw[i%benchHeads]))
		}
		b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "heads/s")
	})
	for _, relays := range []int{4, 40} {
		for _, mode := range []struct {
			name   string
			rate   int
			paused bool
		}{{"saturated", 0, false}, {"12000", 12000, false}, {"1000", 1000, false}, {"1000-paused", 1000, true}} {
			b.Run(fmt.Sprintf("relays=%d/%s", relays, mode.name), func(b *testing.B) {
				bench, nearest := startBench(b, relays, signer.Config())
				if mode.paused {
					must.Get(0, nearest.Signal(syscall.SIGSTOP))
				}
				bench.measure(b, raw, mode.rate)
			})
		}
	}
}

// TestMain lets the test binary be one of a benchmark's relays.
func TestMain(m *testing.M) {
	name := os.Getenv(custodianVariable)
	if name == "" {
		os.Exit(bubble.RunRoomily(m))
	}
	debug.SetGCPercent(300) // About the room that a real relay gives its garbage.
	d := must.Get(directory.Open(must.Get(os.ReadFile("directory")), hosttest.Node("keeper", directory.Relay).Key))
	clients := newBenchClients(must.Get(strconv.ParseFloat(os.Getenv(rateVariable), 64)))
	c, _ := runRelay(context.Background(), d, name, ".", must.Get(net.FileListener(os.NewFile(3, "listener"))), clients.isSafe)
	clients.run(func(heads []head.Head) error { return c.Seal(context.Background(), heads) })
	_, _ = io.Copy(io.Discard, os.Stdin) // Ends with the benchmark's process.
}

type sealBench struct {
	owner    *Custody
	logs     *head.Logs
	handedIn [benchHeads]atomic.Int64
}

type benchNetwork struct {
	directory *directory.Directory
	listeners map[string]*net.TCPListener
	folder    string
}

func newBenchNetwork(b *testing.B, relays int, log head.LogConfig) benchNetwork {
	cluster, listeners, folder := hosttest.New(b, relays, 1, log), map[string]*net.TCPListener{}, b.TempDir()
	d := cluster.Amend(func(spec *directory.Spec) {
		spec.Nodes = slices.Clone(spec.Nodes)
		for i, node := range spec.Nodes {
			ln := must.Get(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
			b.Cleanup(func() { _ = ln.Close() })
			listeners[node.Name], spec.Nodes[i].Addr = ln, ln.Addr().String()
		}
	})
	must.Get(0, os.WriteFile(filepath.Join(folder, "directory"), d.Bytes(), 0o600))
	return benchNetwork{d, listeners, folder}
}

// spawn starts a relay whose clients will come at a rate.
func (n benchNetwork) spawn(b *testing.B, name string, rate float64) (*os.Process, io.Writer, io.Reader) {
	child := exec.CommandContext(b.Context(), must.Get(os.Executable()))
	child.Dir, child.Env = n.folder, append(os.Environ(), custodianVariable+"="+name, fmt.Sprint(rateVariable, "=", rate), "GOMAXPROCS=1")
	child.ExtraFiles, child.Stderr = []*os.File{must.Get(n.listeners[name].File())}, os.Stderr
	in, out := must.Get(child.StdinPipe()), must.Get(child.StdoutPipe())
	must.Do(child.Start())
	b.Cleanup(func() { _ = child.Wait() })
	return child.Process, in, out
}

func startBench(b *testing.B, relays int, log head.LogConfig) (bench *sealBench, nearest *os.Process) {
	network := newBenchNetwork(b, relays, log)
	d := network.directory
	ring := namesOf(d.After(first, directory.Relay))
	for _, name := range slices.Backward(ring[:min(len(ring), 2*sizesOf(d).Holders)]) {
		nearest, _, _ = network.spawn(b, name, 0)
	}
	bench = &sealBench{logs: d.Logs()}
	var stopped func()
	bench.owner, stopped = runRelay(b.Context(), d, first, network.folder, network.listeners[first], func(h head.Head) bool {
		return time.Since(time.Unix(0, bench.handedIn[h.Size()-1].Load())) > benchSettling
	})
	b.Cleanup(stopped)
	<-bench.owner.Ready()
	time.Sleep(time.Second) // The custodians connect to each other.
	return bench, nearest
}

func runRelay(ctx context.Context, d *directory.Directory, name, folder string, ln net.Listener, safe func(head.Head) bool) (c *Custody, wait func()) {
	quiet := slog.New(slog.DiscardHandler)
	disk := must.Get(kv.OpenDisk(filepath.Join(folder, name), quiet, kv.WithPassingWrites(true)))
	env := host.Env{
		Self: name, Key: hosttest.Key(name), Directory: directory.NewLive(d, nil), Store: disk,
		Mux: &peer.Mux{}, Bans: &peer.Bans{}, Log: quiet, Metrics: prometheus.NewRegistry(),
	}
	network := must.Get(peer.NewTLS(peer.TLSConfig{Self: name, Key: env.Key, Directory: env.Directory, Bans: env.Bans, Log: quiet}))
	env.Net, env.Peers = network, &network.Peers
	c = New(env, Hooks{Adopt: func([]head.Head, bool) {}, Safe: safe})
	var running sync.WaitGroup
	running.Go(func() { c.Run(ctx) })
	running.Go(func() { env.Peers.Run(ctx) })
	running.Go(func() { _ = network.Serve(ctx, ln, env.Mux) })
	return c, func() {
		running.Wait()
		_ = disk.Close()
	}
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
				for h := must.Get(s.logs.Open(raw[i%benchHeads])); s.owner.Seal(b.Context(), []head.Head{h}) != nil; {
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
