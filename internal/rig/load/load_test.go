package load

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/scenario"
	"keelstone.example/treepollen/internal/simlog"
)

func TestZipfMatchesTheTarget(t *testing.T) {
	z, random, counts := newZipf(400), rand.New(rand.NewPCG(1, 1)), make([]float64, 400)
	const draws = 1_000_000
	for range draws {
		counts[z.draw(random)]++
	}
	if busiest, quietest := counts[0]/draws, counts[399]/draws; math.Abs(busiest-0.152) > 0.002 || math.Abs(quietest-0.0004) > 0.0001 {
		t.Errorf("the busiest relay got %v and the quietest %v, want 15%% and 0.04%%", busiest, quietest)
	}
}

// The busiest relay always says "retry", and is slow about it.
func TestRetriesAreTimedFromTheScheduledMoment(t *testing.T) {
	const slowness = 50 * time.Millisecond
	var requests atomic.Int64
	c, dir := newClients(t, func(rank int, w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		if from, err := netip.ParseAddr(r.Header.Get("X-Forwarded-For")); err != nil || !Addresses.Contains(from) {
			t.Errorf("a request from %v (%v)", from, err)
		}
		body, _ := io.ReadAll(r.Body)
		result := `{"status":"durable"}`
		if rank == 0 {
			time.Sleep(slowness)
			w.WriteHeader(http.StatusServiceUnavailable)
			result = `{"status":"retry"}`
		}
		_, _ = io.WriteString(w, `{"heads":[`+result+strings.Repeat(","+result, bytes.Count(body, []byte("\n\n"))-1)+`]}`)
	})
	ctx, cancel := context.WithDeadline(t.Context(), c.config.Zero.Add(3*time.Second))
	defer cancel()
	c.Run(ctx)

	tallies, err := c.Tallies()
	if err != nil {
		t.Fatal(err)
	}
	busiest, err := Sum(tallies[:1])
	if err != nil || busiest.Offered == 0 || busiest.Retried != busiest.Offered || busiest.P50 < slowness {
		t.Errorf("at the busiest relay: %+v, %v", busiest, err)
	}
	if err := c.config.Records[0].Close(); err != nil {
		t.Fatal(err)
	}
	if facts, err := record.Read(dir); err != nil || facts.HandIns != requests.Load() {
		t.Errorf("recorded %d of %d requests (%v)", facts.HandIns, requests.Load(), err)
	}
}

func newClients(t *testing.T, relay func(rank int, w http.ResponseWriter, r *http.Request)) (*Clients, string) {
	t.Helper()
	s, err := scenario.Parse("s.toml", []byte(`version = 1
warmup = "0s"
duration = "1s"
network = { relays = 3, auditors = 1, standard_logs = 0 }
log = [{ name = "only", size = 100 }]
load = { rate = 200, new_connections = 0.5, bad_heads = 0, step = [{ at = "1s", rate = 0 }] }`))
	if err != nil {
		t.Fatal(err)
	}
	p, err := plan.New(s, plan.ThisMachine())
	if err != nil {
		t.Fatal(err)
	}
	for rank, n := range p.Relays() {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { relay(rank, w, r) }))
		t.Cleanup(server.Close)
		n.URL = server.URL
	}
	dir := t.TempDir()
	w, err := record.Create(dir)
	if err != nil {
		t.Fatal(err)
	}
	logs := map[*plan.Log]*simlog.Log{p.Logs[0]: p.Simulate(p.Logs[0], time.Now())}
	c := New(Config{Plan: p, Logs: logs, Records: []*record.Writer{w}, Zero: time.Now()})
	t.Cleanup(c.Close)
	return c, dir
}

func FuzzReadResponse(f *testing.F) {
	f.Add("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")
	f.Add("HTTP/1.1 503 x\r\nretry-after: 1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n")
	f.Add("HTTP/1.1 200 OK\r\nContent-Length: 99999999999\r\n\r\n")
	f.Fuzz(func(t *testing.T, text string) {
		var r response
		if readResponse(bufio.NewReader(strings.NewReader(text)), &r) == nil && len(r.body) > min(len(text), maxAnswer) {
			t.Errorf("read a body of %d bytes out of %d", len(r.body), len(text))
		}
	})
}
