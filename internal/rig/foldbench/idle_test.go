package foldbench

import (
	"context"
	"crypto/ed25519"
	"flag"
	"log/slog"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/host/hosttest"
	"keelstone.example/treepollen/internal/must"
	"keelstone.example/treepollen/internal/nodedir"
	"keelstone.example/treepollen/internal/peer"
	"keelstone.example/treepollen/internal/procs"
	"keelstone.example/treepollen/internal/rig/procstat"
)

var (
	product = flag.String("product", "", "the treepollen program, for the idle relay")
	idleFor = flag.Duration("idle-for", 100*time.Minute, "how long that relay runs; it begins to fold after 10 minutes")
)

// TestIdle runs on the real clock. It starts the product with no clients, on a copy of the
// store which TestRelay left, and with a window that gives it six hours of heads to fold.
func TestIdle(t *testing.T) {
	if needFolder(t); *product == "" {
		t.Skip("give -product to run this measurement")
	}
	w, listeners := newWorld(t), map[string]net.Listener{}
	d := w.Amend(func(spec *directory.Spec) {
		spec.Timing.Window -= 6 * time.Hour
		for i, log := range w.logs {
			server := httptest.NewServer(log)
			t.Cleanup(server.Close)
			spec.Logs[i].URL = server.URL + "/"
		}
		for i, node := range spec.Nodes {
			listeners[node.Name] = must.Get(net.Listen("tcp", "127.0.0.1:0"))
			spec.Nodes[i].Addr = listeners[node.Name].Addr().String()
			spec.Nodes[i].URL = "http://" + spec.Nodes[i].Addr
		}
	})
	keeper := nodedir.Public(hosttest.Key("keeper"))
	dir, config := t.TempDir(), nodedir.Config{Name: "relay-0", Keeper: keeper, Listen: "127.0.0.1:0", MetricsListen: "127.0.0.1:0"}
	config.PeerListen = listeners[config.Name].Addr().String()
	check(t, listeners[config.Name].Close())
	delete(listeners, config.Name)
	check(t, nodedir.Write(dir, config, hosttest.Key(config.Name), d))
	check(t, os.CopyFS(filepath.Join(dir, nodedir.StoreDir), os.DirFS(filepath.Join(*folder, config.Name))))
	w.serveStandIns(t, keeper, listeners)

	command := procs.Serve(*product, dir)
	command.Output = t.Output()
	relay := must.Get(procs.Start(command))
	defer relay.Kill()
	const settling, limit = 3, 64 * mib // A start is not idle.
	for minute := 1; minute <= int(idleFor.Minutes()); minute++ {
		var peak int64
		before := must.Get(procstat.Read(relay.Pid()))
		after := before
		for range 600 {
			time.Sleep(100 * time.Millisecond)
			after = must.Get(procstat.Read(relay.Pid()))
			peak = max(peak, after.Memory)
		}
		t.Logf("minute %d: at most %.1f MiB of memory, %.1f%% of a core", minute, float64(peak)/mib, 100*(after.CPU-before.CPU).Minutes())
		if minute > settling && peak > limit {
			t.Error("that is more than 64 MiB")
		}
	}
}

// serveStandIns answers for the relay's peers, and streams the heads as the logs sign them.
func (w *world) serveStandIns(t *testing.T, keeper ed25519.PublicKey, listeners map[string]net.Listener) {
	peers := newStandIns(t.Context())
	answerEmpty(&peers.Mux, feed.List)
	feed.Stream.Handle(&peers.Mux, func(ctx context.Context, _ string, _ feed.Cursor) (feed.Page, error) {
		clock.Sleep(ctx, time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		page := feed.Page{Gapless: true}
		for _, log := range w.logs {
			page.Entries = append(page.Entries, w.stamp(log.Head().Note, time.Now()).entry)
		}
		return page, nil
	})
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	for name, listener := range listeners {
		network := must.Get(peer.NewTLS(peer.TLSConfig{
			Self: name, Key: hosttest.Key(name), Directory: directory.NewLive(w.Directory(), keeper, nil), Bans: &peer.Bans{}, Log: slog.Default(),
		}))
		serving.Go(func() { _ = network.Serve(t.Context(), listener, peers) })
	}
}
