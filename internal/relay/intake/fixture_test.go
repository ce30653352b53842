package intake

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/relay/backlog"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/api"
)

var (
	noteLog = simlog.New(simlog.Config{Origin: "notes.example/log", Size: 1000})
	ctLog   = simlog.New(simlog.Config{Origin: "ct.example/a", Size: 1000, API: simlog.StaticCT})
	ctLog2  = simlog.New(simlog.Config{Origin: "ct.example/b", Size: 1000, API: simlog.RFC6962})
	// No backend knows these two.
	strangeLog   = simlog.New(simlog.Config{Origin: "strange.example/log", Size: 1000})
	strangeCTLog = simlog.New(simlog.Config{Origin: "strange.example/ct", Size: 1000, API: simlog.RFC6962})
)

func logsOf(logs ...*simlog.Log) *head.Logs {
	var configs []head.LogConfig
	for _, log := range logs {
		configs = append(configs, head.LogConfig{Origin: log.Origin(), Key: log.Key()})
	}
	return must.Get(head.NewLogs(configs))
}

func note(size int64) []byte { return noteLog.Sign(size).Note }

// forged has the text of one head and the signature of another.
func forged(size int64) []byte {
	text, _, _ := bytes.Cut(note(size), []byte("\n\n"))
	_, signature, _ := bytes.Cut(note(size+1), []byte("\n\n"))
	return slices.Concat(text, []byte("\n\n"), signature)
}

func withJunk(note []byte, n int) []byte {
	return fmt.Appendf(slices.Clone(note), "— junk.example %012d\n", n)
}

// A fakeBackend records what intake asks of it.
type fakeBackend struct {
	table    *Table
	spool    *backlog.Spool
	tickets  map[string][]api.Collected
	backlog  atomic.Int64
	notReady atomic.Bool
	full     atomic.Bool
	recalls  atomic.Bool
	logs     atomic.Pointer[head.Logs]
	pollen   atomic.Pointer[Pollen]
	outcome  func(context.Context, head.Head) api.Result // durable if nil

	mu      sync.Mutex
	calls   []string
	clients []netip.Addr
}

func newFakeBackend() *fakeBackend {
	b := new(fakeBackend)
	b.logs.Store(logsOf(noteLog, ctLog, ctLog2))
	b.table = NewTable(b.Logs())
	b.spool = backlog.NewSpool(kv.NewMemory(), []byte("s"), 16<<20, 16<<20, hosttest.Key("relay"), nil)
	return b
}

func (b *fakeBackend) setPollen(notes ...[]byte) {
	pollen := new(Pollen)
	for _, note := range notes {
		pollen.Grains = append(pollen.Grains, Grain{Head: must.Get(b.Logs().Open(note)), Note: note})
	}
	b.pollen.Store(pollen)
}

func (b *fakeBackend) record(call string, clients ...netip.Addr) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.calls, b.clients = append(b.calls, call), append(b.clients, clients...)
}

// takeCalls returns the calls since the last time.
func (b *fakeBackend) takeCalls() (calls []string, clients []netip.Addr) {
	b.mu.Lock()
	defer b.mu.Unlock()
	calls, clients, b.calls, b.clients = b.calls, b.clients, nil, nil
	return calls, clients
}

func (b *fakeBackend) wantCalls(t *testing.T, want ...string) {
	t.Helper()
	if got, _ := b.takeCalls(); !slices.Equal(got, want) {
		t.Errorf("the backend was asked %q, want %q", got, want)
	}
}

func (b *fakeBackend) Ready() bool      { return !b.notReady.Load() }
func (b *fakeBackend) Logs() *head.Logs { return b.logs.Load() }
func (b *fakeBackend) Pollen() *Pollen  { return b.pollen.Load() }

func (b *fakeBackend) MayRecall([]byte) bool { return b.recalls.Load() }

func (*fakeBackend) Recall([]almanac.Query) {}

func (*fakeBackend) RecallsAtOnce() bool { return false }

func (b *fakeBackend) Backlog(heads int) { b.backlog.Store(int64(heads)) }

func (b *fakeBackend) Takes(netip.Addr) bool { return !b.full.Load() }

func (b *fakeBackend) Keeps() (ofClients, ofFlooders bool) { return !b.full.Load(), !b.full.Load() }

func (b *fakeBackend) Spool() Spool { return b.spool }

func (b *fakeBackend) RetryAfter() time.Duration {
	if b.full.Load() {
		return time.Minute
	}
	return time.Second
}

func (b *fakeBackend) Table() *Table { return b.table }

func (b *fakeBackend) settle(notes ...[]byte) {
	for _, note := range notes {
		b.table.Add(must.Get(b.Logs().Open(note)))
	}
}

// Conflicts has a mirror of noteLog and ctLog.
func (b *fakeBackend) Conflicts(log head.LogID, tree head.Tree) bool {
	mirrored := ctLog
	if known, _ := b.Logs().ByID(log); known.Origin == noteLog.Origin() {
		mirrored = noteLog
	}
	return tree.N <= 1000 && tree != mirrored.Tree(tree.N)
}

// Admit records the sizes of the heads, with 0 for a gap.
func (b *fakeBackend) Admit(ctx context.Context, in HandIn) (results []api.Result, ticket string) {
	call := "Admit"
	if ctx.Err() != nil {
		call = "Mix"
	}
	for _, h := range in.Heads {
		call += fmt.Sprint(" ", h.Size())
	}
	b.record(call, in.Client)
	for _, h := range in.Heads {
		result := api.Result{Status: api.Durable}
		if !b.Ready() {
			result.Status = api.Retry
		} else if b.outcome != nil && !h.IsZero() {
			result = b.outcome(ctx, h)
		}
		if grain, ok := in.Pollen.Of(h.LogID()); ok && h.Origin() == noteLog.Origin() && h.Size() <= grain.Head.Size() && result.Common == "" {
			result.Proof = append(head.Proof{}, noteLog.Proof(h.Size(), grain.Head.Size())...)
		} else if in.Pollen != nil {
			ticket = "T"
		}
		results = append(results, result)
	}
	return results, ticket
}

func (b *fakeBackend) Collect(ticket string, skip ...int) ([]api.Collected, bool) {
	if len(skip) > 0 {
		b.record(fmt.Sprint("Skip ", skip))
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	heads, ok := b.tickets[ticket]
	return heads, ok
}

// verified is how many heads have had a signature check.
func (r *testRelay) verified() int {
	for _, family := range must.Get(r.registry.Gather()) {
		if family.GetName() == "treepollen_intake_verified_heads_total" {
			return int(family.GetMetric()[0].GetCounter().GetValue())
		}
	}
	return 0
}

// A testRelay is Serve on a real socket. It trusts the proxy at 127.0.0.1.
type testRelay struct {
	*fakeBackend
	t        *testing.T
	addr     string
	http     *http.Client
	stop     func() error
	registry *prometheus.Registry
}

func startRelay(t *testing.T, adjust ...func(*Config)) *testRelay {
	t.Helper()
	ln := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	r := &testRelay{fakeBackend: newFakeBackend(), t: t, addr: ln.Addr().String(), http: &http.Client{Transport: new(http.Transport)}}
	r.registry = prometheus.NewRegistry()
	config := Config{Metrics: r.registry, Backend: r.fakeBackend, TrustedProxies: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}}
	for _, f := range adjust {
		f(&config)
	}
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error, 1)
	go func() { served <- Serve(ctx, ln, config) }()
	r.stop = sync.OnceValue(func() error { cancel(); return <-served })
	t.Cleanup(func() {
		r.http.CloseIdleConnections()
		if err := r.stop(); err != nil {
			t.Error(err)
		}
	})
	return r
}

// A reply is any answer of a relay.
type reply struct {
	api.Answer
	api.Error
	STHs, V1 []head.STH
	code     int
	header   http.Header
	body     []byte
}

// results lists the status of each head, or the reason for its refusal.
func (r reply) results() (results []string) {
	for _, result := range r.Heads {
		if result.Status == api.Refused {
			result.Status = result.Reason
		}
		results = append(results, result.Status)
	}
	return results
}

func (r reply) want(t *testing.T, code int, results ...string) reply {
	t.Helper()
	if r.code != code || !slices.Equal(r.results(), results) || (len(results) == 0 && code != 200 && r.Error.Error == "") {
		t.Fatalf("got %d %.500s\nwant %d %q", r.code, r.body, code, results)
	}
	return r
}

func readReply(t *testing.T, response *http.Response, err error) reply {
	t.Helper()
	if err != nil {
		t.Error(err)
		return reply{}
	}
	defer response.Body.Close()
	r := reply{code: response.StatusCode, header: response.Header}
	if r.body, err = io.ReadAll(response.Body); err == nil && r.header.Get("Content-Type") == jsonType {
		err = json.Unmarshal(r.body, &r)
	}
	if err != nil {
		t.Errorf("%v in %q", err, r.body)
	}
	return r
}

// do sends a request, with header names and values in turn.
func (r *testRelay) do(method, path string, body io.Reader, header ...string) reply {
	r.t.Helper()
	request := must.Get(http.NewRequest(method, "http://"+r.addr+path, body))
	for pair := range slices.Chunk(header, 2) {
		request.Header.Add(pair[0], pair[1])
	}
	response, err := r.http.Do(request)
	return readReply(r.t, response, err)
}

func (r *testRelay) post(path string, parts ...[]byte) reply {
	r.t.Helper()
	return r.do("POST", path, bytes.NewReader(slices.Concat(parts...)))
}

func (r *testRelay) handIn(notes ...[]byte) reply {
	r.t.Helper()
	return r.post(api.PollinatePath, notes...)
}

func (r *testRelay) handInAs(client string, notes ...[]byte) reply {
	r.t.Helper()
	return r.do("POST", api.PollinatePath, bytes.NewReader(slices.Concat(notes...)), "X-Forwarded-For", client)
}

func repeat(result string, count int) []string { return slices.Repeat([]string{result}, count) }
