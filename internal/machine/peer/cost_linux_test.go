package peer_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	costNodes, costPeers, costBytes = 32, 8, 300
	costPause, costWarmUp, costSpan = 100 * time.Millisecond, 2 * time.Second, 5 * time.Second

	costCall peer.Method[[]byte, []byte] = "test.cost"
)

// BenchmarkQuietProcesses has one-core processes wake ten times a second, and each time talk to eight others.
// It gives the CPU of all for one exchange, with an eighth of the wake-up that the row "nothing" shows.
// The row "bare" is the floor: an echo over plain TCP.
func BenchmarkQuietProcesses(b *testing.B) {
	for _, way := range []string{"nothing", "bare", "call", "message"} {
		b.Run(way, func(b *testing.B) {
			runtime.LockOSThread()
			must.Do(unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(time.Millisecond), 0, 0, 0))
			var nodes []*exec.Cmd
			var addrs []string
			var reports []io.Reader
			for i := range costNodes {
				listener := must.Get(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
				node := exec.CommandContext(b.Context(), os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkOneQuietProcess$", "-test.benchtime=1x")
				node.Env = []string{"GOMAXPROCS=1", "COST_WAY=" + way, fmt.Sprint("COST_SELF=", i)}
				read, write, err := os.Pipe()
				must.Do(err)
				node.ExtraFiles = []*os.File{must.Get(listener.File()), write}
				nodes, addrs, reports = append(nodes, node), append(addrs, listener.Addr().String()), append(reports, read)
				must.Do(listener.Close())
			}
			for _, node := range nodes {
				node.Args = append(node.Args, addrs...)
				must.Do(node.Start())
				must.Do(node.ExtraFiles[1].Close())
			}
			var micros, switches float64
			for _, report := range reports {
				var m, s float64
				must.Get(fmt.Fscan(report, &m, &s))
				micros, switches = micros+m/costNodes, switches+s/costNodes
			}
			for _, node := range nodes {
				must.Do(node.Wait())
			}
			b.ReportMetric(micros, "µs/exchange")
			b.ReportMetric(switches, "switches/exchange")
		})
	}
}

func BenchmarkOneQuietProcess(b *testing.B) {
	self, err := strconv.Atoi(os.Getenv("COST_SELF"))
	if err != nil {
		b.Skip("BenchmarkQuietProcesses runs this")
	}
	talk := costTalker(b.Context(), os.Getenv("COST_WAY"), self, os.Args[len(os.Args)-costNodes:])
	talkFor := func(span time.Duration) (exchanges float64) {
		for end := time.Now().Add(span); time.Now().Before(end); exchanges += costPeers {
			time.Sleep(costPause/2 + rand.N(costPause))
			for i := range costPeers {
				talk((self + 1 + i) % costNodes)
			}
		}
		return exchanges
	}
	var before, after syscall.Rusage
	talkFor(costWarmUp)
	must.Do(syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	exchanges := talkFor(costSpan)
	must.Do(syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	nanos := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
	switches := after.Nvcsw + after.Nivcsw - before.Nvcsw - before.Nivcsw
	fmt.Fprintln(os.NewFile(4, "report"), float64(nanos)/1e3/exchanges, float64(switches)/exchanges)
	talkFor(costWarmUp)
}

// costTalker serves the other processes, and returns the function that begins an exchange with one.
func costTalker(ctx context.Context, way string, self int, addrs []string) func(to int) {
	listener, body := must.Get(net.FileListener(os.NewFile(3, "listener"))), make([]byte, costBytes)
	spec := directory.Spec{Serial: 1, Salt: "test"}
	for i, addr := range addrs {
		node := hosttest.Node(fmt.Sprint("node-", i), directory.Relay)
		node.Addr = addr
		spec.Nodes = append(spec.Nodes, node)
	}
	name := spec.Nodes[self].Name
	network := must.Get(peer.NewTLS(peer.TLSConfig{
		Self: name, Key: hosttest.Key(name), Bans: &peer.Bans{}, Log: slog.New(slog.DiscardHandler),
		Directory: directory.NewLive(must.Get(directory.Sign(spec, hosttest.Key("keeper"))), nil),
	}))
	mux := &peer.Mux{}
	costCall.Handle(mux, func(_ context.Context, _ string, request []byte) ([]byte, error) { return request, nil })
	ignore := func(*peer.Stream) (peer.Receive, error) { return func([]byte) error { return nil }, nil }
	mux.HandleStream("test", ignore)
	if way != "bare" {
		go func() { _ = network.Serve(ctx, listener, mux) }()
	}
	switch way {
	case "bare":
		return bareTalker(listener, addrs, body)
	case "call":
		return func(to int) {
			go func() {
				ctx, cancel := peer.Patient(ctx, time.Minute)
				defer cancel()
				_, _ = costCall.Call(ctx, network, spec.Nodes[to].Name, body) // Peers end at different times.
			}()
		}
	case "message":
		streams := map[int]*peer.Stream{}
		return func(to int) {
			if streams[to] == nil {
				streams[to] = must.Get(network.Open(ctx, spec.Nodes[to].Name, "test", ignore))
			}
			streams[to].Send(body)
		}
	}
	return func(int) {}
}

func bareTalker(listener net.Listener, addrs []string, body []byte) func(to int) {
	readAll := func(conn net.Conn, into io.Writer) {
		_, _ = io.CopyBuffer(struct{ io.Writer }{into}, struct{ io.Reader }{conn}, make([]byte, 2*costBytes))
	}
	go func() {
		for {
			conn := must.Get(listener.Accept())
			go readAll(conn, conn)
		}
	}()
	conns := map[int]net.Conn{}
	return func(to int) {
		if conns[to] == nil {
			conns[to] = must.Get(net.Dial("tcp", addrs[to]))
			go readAll(conns[to], io.Discard)
		}
		_, _ = conns[to].Write(body)
	}
}
