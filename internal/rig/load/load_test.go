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

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/scenario"
	"keelstone.example/treepollen/internal/rig/simlog"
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

func TestRetriesAreTimedFromTheScheduledMoment(t *testing.T) {
	t.Run("retry", func(t *testing.T) { testRetries(t, false) })
	t.Run("no answer", func(t *testing.T) { testRetries(t, true) })
}

func TestClientsWaitAsLongAsTheClientPackageUnlessTheyHaveADeadline(t *testing.T) {
	for within, want := range map[time.Duration]time.Duration{0: client.DefaultTimeout, 2 * time.Second: time.Second, time.Minute: client.DefaultTimeout} {
		var s scenario.Scenario
		if s.Expect.AckWithin.Duration = within; patienceOf(&s) != want {
			t.Errorf("with ack_within %v a client waits %v, want %v", within, patienceOf(&s), want)
		}
	}
}

// The busiest relay always says "retry" or hangs up, and is slow about it.
func testRetries(t *testing.T, hangUp bool) {
	t.Helper()
	const slowness = 50 * time.Millisecond
	var requests atomic.Int64
	relay := func(rank int, w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		if from, err := netip.ParseAddr(r.Header.Get("X-Forwarded-For")); err != nil || !Addresses.Contains(from) {
			t.Errorf("a request from %v (%v)", from, err)
		}
		body, _ := io.ReadAll(r.Body)
		status := "durable"
		if rank == 0 {
			if time.Sleep(slowness); hangUp {
				panic(http.ErrAbortHandler)
			}
			w.WriteHeader(http.StatusServiceUnavailable)
			status = "retry"
		}
		_, _ = io.WriteString(w, answerFor(body, status))
	}
	const text = `version = 1
warmup = "0s"
duration = "1s"
network = { relays = 3, auditors = 1, standard_logs = 0 }
log = [{ name = "only", size = 100 }]
load = { rate = 200, new_connections = 0.5, bad_heads = 0, step = [{ at = "1s", rate = 0 }] }`
	c, dir := newClients(t, text, 1, func(rank int) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { relay(rank, w, r) }))
		t.Cleanup(server.Close)
		return server.URL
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
	if err := c.config.Records[0].Flush(); err != nil {
		t.Fatal(err)
	}
	if facts, err := record.Read(dir); err != nil || facts.HandIns != requests.Load() {
		t.Errorf("recorded %d of %d requests (%v)", facts.HandIns, requests.Load(), err)
	}
}

func TestClientsWhoseRelaysAreAllDownAreCountedApart(t *testing.T) {
	busy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	defer busy.Close()
	// A connection's own end holds a port at which nothing listens.
	holder := must.Get(dialAny(busy.Listener.Addr().String(), time.Time{}))
	defer holder.Close()
	down := "http://" + holder.LocalAddr().String()

	for last, allDown := range map[string]bool{down: true, busy.URL: false} {
		c, _ := newClients(t, `version = 1
network = { relays = 3, auditors = 1, standard_logs = 0 }
log = [{ name = "only", size = 100 }]
duration = "1s"`, 1, func(rank int) string { return []string{down, last, down}[rank] })
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		h := &handIn{due: c.config.Zero, relay: c.relays[0], client: Addresses.Addr(), heads: [][]byte{[]byte("head")}, fresh: true}
		c.measure(h, c.deliver(ctx, h))
		cancel()
		if sum := must.Get(Sum(must.Get(c.Tallies()))); sum.Offered != 1 || sum.Acknowledged != 0 || (sum.AllDown == 1) != allDown {
			t.Errorf("with a second relay at %s: %+v", last, sum.Counts)
		}
	}
}

// newClients plans a scenario whose relays are stand-ins, each at the URL that serve returns.
func newClients(t testing.TB, text string, writers int, serve func(rank int) string) (*Clients, string) {
	t.Helper()
	s, err := scenario.Parse("s.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	p, err := plan.New(s, plan.ThisMachine())
	if err != nil {
		t.Fatal(err)
	}
	for rank, n := range p.Relays() {
		n.URL = serve(rank)
	}
	config, dir := Config{Plan: p, Acknowledged: func([]byte) {}, Logs: map[*plan.Log]*simlog.Log{}}, t.TempDir()
	for range writers {
		w, err := record.Create(dir)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = w.Close() })
		config.Records = append(config.Records, w)
	}
	for _, l := range p.Logs {
		config.Logs[l] = p.Simulate(l, time.Now())
		config.Logs[l].Head()
	}
	config.Zero = time.Now().Add(s.Warmup.Duration)
	c := New(config)
	t.Cleanup(c.Close)
	return c, dir
}

func answerFor(body []byte, status string) string {
	result := `{"status":"` + status + `"}`
	return `{"heads":[` + result + strings.Repeat(","+result, bytes.Count(body, []byte("\n\n"))-1) + `]}`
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
