package mirror

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/time/rate"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

const benchStart, benchHour = 1e9, 115 * 3600

// benchMirror is a mirror on a real disk that runs nothing in the background.
func benchMirror(b *testing.B, w *world, name string) *Mirror {
	disk, err := kv.OpenDisk(b.TempDir(), slog.New(slog.DiscardHandler))
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = disk.Close() })
	w.Logs = w.log.Transport(name)
	env := w.Start(name, func(host.Env) func(context.Context) { return nil })
	env.Store = disk
	m := NewSet(env, Options{Auditor: name == "auditor-0"}).all()[0]
	m.branch.catalog.read(b.Context(), m.shelf)
	m.intake.SetLimit(rate.Inf)
	return m
}

func benchPoll(b *testing.B, m *Mirror) {
	log, _ := m.log()
	(&poller{Mirror: m}).poll(b.Context(), log)
	m.sweep(b.Context(), log, span{m.Began(), head.MaxTreeSize}, new(backoff))
	m.show()
}

// benchFollow passes one reply from an auditor to a relay, without the network.
func benchFollow(b *testing.B, auditor, relay *Mirror, timed bool) {
	p := relay.position(true, maxWants)
	p.Dense = true
	news := auditor.newsFor(p, benchHour)
	if timed {
		b.StartTimer()
		defer b.StopTimer()
	}
	tip, err := relay.set.env.Directory.Get().Logs().Open(news.Tip)
	if err != nil || relay.take("auditor-0", p, tip, *news.Row) != nil {
		b.Fatal("the reply does not fit")
	}
}

func runSizes(b *testing.B, name string, lo, hi int64, want bool, answer func(size int64) bool) {
	b.Run(name, func(b *testing.B) {
		for b.Loop() {
			if size := (lo + rand.Int64N(hi-lo)) | 1; answer(size) != want {
				b.Fatal("the wrong answer at", size)
			}
		}
	})
}

// BenchmarkRelay times a relay's mirror of 10^9 entries with an hour of a busy log.
func BenchmarkRelay(b *testing.B) {
	const tip = benchStart + benchHour
	w := newWorld(b, logURL, simlog.Config{Size: benchStart})
	auditor, m := benchMirror(b, w, "auditor-0"), benchMirror(b, w, "relay-0")
	for range 2 {
		benchPoll(b, auditor)
		benchFollow(b, auditor, m, false)
		m.show()
		w.log.Grow(benchHour)
	}
	rootAt := func(size int64) bool { _, ok := m.RootAt(size); return ok }
	prove := func(size int64) bool { _, ok := m.Prove(size, tip); return ok }
	runSizes(b, "RootAt/recent", tip-2000, tip, true, rootAt)
	runSizes(b, "RootAt/hour", benchStart, tip, true, rootAt)
	runSizes(b, "RootAt/miss", 0, benchStart-tileWidth, false, rootAt)
	runSizes(b, "Prove/recent", tip-2000, tip, true, prove)
	runSizes(b, "Prove/hour", benchStart, tip, true, prove)
	bridges := make([]Bridge, 256)
	for i := range bridges {
		bridges[i] = w.bridge(w.log.Branch, rand.Int64N(benchStart), tip-2000)
	}
	runSizes(b, "ProveVia", 0, 256, true, func(i int64) bool { _, ok := m.ProveVia(bridges[i], tip); return ok })
}

// BenchmarkFollow times what a relay does for one log in one reply, without the sync.
func BenchmarkFollow(b *testing.B) {
	w := newWorld(b, logURL, simlog.Config{Size: benchStart})
	auditor, relay := benchMirror(b, w, "auditor-0"), benchMirror(b, w, "relay-0")
	b.StopTimer()
	b.ResetTimer()
	for range b.N {
		w.log.Grow(60)
		benchPoll(b, auditor)
		benchFollow(b, auditor, relay, true)
	}
}

// BenchmarkAuditor times what a home does for an old head. The log's answers are
// recorded first, so that only the auditor's own work counts.
func BenchmarkAuditor(b *testing.B) {
	w := newWorld(b, logURL, simlog.Config{Size: benchStart})
	m, log := benchMirror(b, w, "auditor-0"), w.log.Transport("auditor-0")
	var recorded sync.Map
	replay := roundTripper(func(r *http.Request) (*http.Response, error) {
		body, ok := recorded.Load(r.URL.Path)
		if !ok {
			answer, err := log.RoundTrip(r)
			if err != nil {
				return nil, err
			}
			defer answer.Body.Close()
			body, _ = io.ReadAll(answer.Body)
			recorded.Store(r.URL.Path, body)
		}
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body.([]byte)))}, nil
	})
	judge := func(m *Mirror, size int64) bool {
		err := m.Fetch(b.Context(), head.Tree{N: size})
		_, known := m.RootAt(size)
		_, bridged := m.BridgeFrom(size)
		return err == nil && known && bridged
	}
	rehearsal := benchMirror(b, w, "auditor-0")
	for _, m := range []*Mirror{m, rehearsal} {
		m.set.env.LogClient.Transport = replay
		benchPoll(b, m)
	}
	var fetched []int64
	b.Run("Fetch+RootAt+BridgeFrom", func(b *testing.B) {
		sizes := make([]int64, b.N)
		for i := range sizes {
			sizes[i] = rand.Int64N(benchStart)
			judge(rehearsal, sizes[i])
		}
		b.ResetTimer()
		for _, size := range sizes {
			if !judge(m, size) {
				b.Fatal("not fetched")
			}
		}
		fetched = append(fetched, sizes...)
	})
	b.Run("RootAt/any", func(b *testing.B) {
		for b.Loop() {
			m.RootAt(rand.Int64N(benchStart))
		}
	})
	b.Run("RootAt/stored", func(b *testing.B) {
		for b.Loop() {
			m.RootAt(fetched[rand.IntN(len(fetched))])
		}
	})
}

// BenchmarkRoofline times the one hash of which all the work is made.
func BenchmarkRoofline(b *testing.B) {
	var hash head.Hash
	for b.Loop() {
		hash = tlog.NodeHash(hash, hash)
	}
}

// TestCostOfAKeptSize keeps 1,000 sizes at several distances, and trims the rest.
func TestCostOfAKeptSize(t *testing.T) {
	skipUnlessLong(t)
	for distance, limit := range map[int64]int64{1: 40, 10: 200, 115: 300, 345: 400, 3450: 520} {
		bubble.Test(t, func(t *testing.T) {
			const sizes = 1000
			w := newWorld(t, logURL, simlog.Config{Size: 1 << 30})
			w.Amend(func(spec *directory.Spec) { spec.Timing.Poll = time.Hour })
			w.start("auditor-0")
			relay := w.start("relay-0")
			w.log.Grow(sizes * distance)
			for i := range int64(sizes) {
				relay.Keep(1<<30 + i*distance + rand.Int64N(distance))
			}
			wait(4 * time.Hour)
			perSize := relay.env.Store.Size() / sizes
			if t.Logf("every %d entries: %d bytes a size", distance, perSize); perSize > limit {
				t.Fail()
			}
		})
	}
}
