package foldbench

import (
	"context"
	"runtime/debug"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/peer"
	"keelstone.example/treepollen/internal/relay"
)

// fullPeers plays all of a node's peers with one real feed.
type fullPeers struct{ *peer.Mux }

func (p fullPeers) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	// Under the called peer's name, each has a share of its own, as on separate machines.
	return p.ServePeer(ctx, to, method, request)
}

// TestCatchUp runs on the real clock. It starts a relay on an empty disk, beside
// peers that serve the store which TestRelay left.
func TestCatchUp(t *testing.T) {
	needFolder(t)
	debug.SetMemoryLimit(relayMemoryLimit)
	w := newWorld(t)
	full := w.envOnDisk(t, "relay-0", "relay-0", false)
	served := feed.New(full, feed.Options{Vital: entry.KindEvidence})
	if served.End() == 0 {
		t.Fatal("run TestRelay in this folder first")
	}
	clock.SetSkew(time.Until(time.Unix(served.List(served.End()-1, 1)[0].Time, 0)))
	defer clock.SetSkew(0)
	var window float64
	for page := served.List(0, feed.MaxKeys); len(page) > 0; page = served.List(page[len(page)-1].Position, feed.MaxKeys) {
		window += float64(len(page))
	}
	answerCustody(full.Mux)

	b := &bench{t: t, env: w.envOnDisk(t, "relay-1", "relay-1", true), start: time.Now()}
	b.env.Net = fullPeers{full.Mux}
	r := relay.New(b.env)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { r.Run(t.Context()) })
	for !r.Ready() && time.Since(b.start) < 30*time.Second {
		time.Sleep(10 * time.Millisecond)
	}
	if t.Logf("ready after %v, beside %.0f heads", time.Since(b.start), window); !r.Ready() {
		t.Fatal("the relay takes no hand-ins")
	}
	var fetched, peak float64
	for second, before := 1, -1.0; fetched < window && fetched > before; second++ {
		time.Sleep(time.Second)
		if peak = max(peak, memoryInUse()); second%30 == 0 {
			before, fetched = fetched, b.counter("treepollen_public_heads_total")
			t.Logf("%d s: %.0f heads, at most %.0f MiB of memory, with the peers' store", second, fetched, peak)
		}
	}
	// The oldest heads leave the window meanwhile.
	if fetched < 0.98*window || peak >= 256 {
		t.Error("the relay lacks heads, or used too much memory")
	}
}
