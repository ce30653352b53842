package judge

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/quickverify"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/receipt"
	"keelstone.example/treepollen/internal/shared/source"
)

// cannedTiles answers a second request for a tile from memory, so that the log's work is not timed.
type cannedTiles struct {
	log   http.RoundTripper
	tiles sync.Map
}

func (c *cannedTiles) RoundTrip(r *http.Request) (*http.Response, error) {
	if !strings.Contains(r.URL.Path, "tile/") {
		return c.log.RoundTrip(r)
	}
	stored, _ := c.tiles.Load(r.URL.Path)
	body, canned := stored.([]byte)
	if !canned {
		response := must.Get(c.log.RoundTrip(r))
		body = must.Get(io.ReadAll(response.Body))
		c.tiles.Store(r.URL.Path, body)
	}
	return &http.Response{StatusCode: http.StatusOK, ContentLength: int64(len(body)), Body: io.NopCloser(bytes.NewReader(body))}, nil
}

// threeHomes starts them on real stores, and returns the first with some old heads of a log of 10^9 entries.
func threeHomes(b *testing.B, count int, apart int64) (first *Judge, notes [][]byte) {
	log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1e9})
	c := hosttest.New(b, 3, 3, head.LogConfig{Origin: log.Origin(), Key: log.Key(), URL: "http://log.test/", HeadsPerHour: 1e6})
	c.Logs, c.Net.Delay = &cannedTiles{log: log.Transport("auditor")}, 0
	canner := source.New(c.Directory().Logs().All()[0], &http.Client{Transport: c.Logs})
	for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(count) {
		size := 1 + int64(i)*apart
		notes = append(notes, log.Sign(size).Note)
		must.Do(canner.FullTile(b.Context(), 0, size>>8, new([source.TileBytes]byte)))
		must.Do(canner.FullTile(b.Context(), 1, size>>16, new([source.TileBytes]byte)))
	}
	for _, node := range c.Directory().Auditors() {
		disk := must.Get(kv.OpenDisk(b.TempDir(), slog.New(slog.DiscardHandler), kv.WithLargeCache(true)))
		scratch := must.Get(os.Create(filepath.Join(b.TempDir(), "scratch")))
		b.Cleanup(func() { c.Close(); must.Do(disk.Close()); must.Do(scratch.Close()) })
		c.Start(node.Name, func(env host.Env) func(context.Context) {
			env.Store, env.Scratch, env.Directory = disk, scratch, directory.NewLive(c.Directory().WithVerifier(quickverify.Ed25519), nil)
			first = New(env)
			return first.Run
		})
	}
	for begun := false; !begun; time.Sleep(10 * time.Millisecond) {
		_, begun = first.Mirrors.Of(c.Directory().Logs().All()[0].ID()).Tip()
	}
	return first, notes
}

// receive does for a batch what the road asks of its first home.
func receive(b *testing.B, j *Judge, heads []head.Head) {
	judged, findings := make([]home.Judged, len(heads)), make([]receipt.Finding, len(heads))
	for i, h := range heads {
		_, bridge := j.Examine(h)
		if bridge == nil {
			must.Do(j.Mirrors.Of(h.LogID()).Consult(b.Context(), h.Tree()))
			_, bridge = j.Examine(h)
		}
		judged[i], findings[i] = home.Judged{Head: h, Bridge: bridge}, receipt.Finding{Head: h.ID(), Bridge: bridge}
	}
	j.PublishJudged(judged)
	for i, kept := range j.Homes.Keep(b.Context(), judged) {
		if kept.Outcome != home.Deposited || judged[i].Bridge == nil {
			b.Errorf("%v has no proof, or too few copies", heads[i])
		}
		if kept.IsNew {
			j.Tally(heads[i])
		}
	}
	receipt.Issue(j.env.Self, j.env.Key, findings)
}

func inBatches(b *testing.B, j *Judge, count int, headAt func(int) head.Head) {
	const batch = 256
	var working errgroup.Group
	working.SetLimit(2 * runtime.GOMAXPROCS(0))
	for first := 0; first < count; first += batch {
		working.Go(func() error {
			heads := make([]head.Head, min(batch, count-first))
			for i := range heads {
				heads[i] = headAt(first + i)
			}
			receive(b, j, heads)
			return nil
		})
	}
	must.Do(working.Wait())
}

// BenchmarkHomes times all three homes of a head together, without the road, TLS or HTTP. Give it -benchtime 30000x -cpu 1,8.
func BenchmarkHomes(b *testing.B) {
	for _, c := range []struct {
		name  string
		apart int64
		known int
	}{{"new", 10, 0}, {"new-tile", 1000, 0}, {"known", 1000, 10_000}} {
		b.Run(c.name, func(b *testing.B) {
			if b.N == 1 {
				return // The trial run would only repeat the setup.
			}
			j, notes := threeHomes(b, cmp.Or(c.known, b.N), c.apart)
			headAt := func(i int) head.Head { return must.Get(j.env.Directory.Get().Logs().Open(notes[i])) }
			if known := make([]head.Head, c.known); c.known > 0 {
				inBatches(b, j, c.known, func(i int) head.Head { known[i] = headAt(i); return known[i] })
				headAt = func(i int) head.Head { return known[i%c.known] }
			}
			b.ReportAllocs()
			b.ResetTimer()
			inBatches(b, j, b.N, headAt)
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "heads/s")
		})
	}
}
