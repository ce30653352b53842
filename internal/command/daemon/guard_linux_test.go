package daemon

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/visitor"
)

// guarded serves handler as an auditor's port does, behind a proxy at 127.0.0.9.
func guarded(t *testing.T, handler http.HandlerFunc) (addr string) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	done := make(chan error)
	go func() {
		done <- serveHTTP(t.Context(), listener, nil, newGuard(visitor.Proxies{netip.MustParsePrefix("127.0.0.9/32")}), handler, slog.New(slog.DiscardHandler))
	}()
	t.Cleanup(func() { must.Do(<-done) })
	return listener.Addr().String()
}

func dialerAt(host byte) *net.Dialer {
	return &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}
}

// begin sends the start of a request, and reads nothing.
func begin(t *testing.T, addr string, host byte, text string) net.Conn {
	conn := must.Get(dialerAt(host).Dial("tcp", addr))
	t.Cleanup(func() { conn.Close() })
	must.Do(conn.SetDeadline(time.Now().Add(time.Minute)))
	_, _ = io.WriteString(conn, text) // The guard may have closed it already.
	return conn
}

func liveHeap() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc + stats.StackInuse
}

func TestFloodsStayWithinTheBoundAndEvictNobodyElse(t *testing.T) {
	const post = "POST / HTTP/1.1\r\nHost: a\r\nConnection: close\r\nContent-Length: %d\r\nX-Forwarded-For: %s\r\n\r\n"
	large := make([]byte, 8<<20)
	unfinished := fmt.Sprintf(post, 2<<20, "192.0.2.1") + strings.Repeat("x", 1<<20)
	for name, flood := range map[string]struct {
		connections, hosts int
		firstHost, modest  byte
		request            string
	}{
		"bodies from one address":   {400, 1, 20, 2, unfinished},
		"bodies from many":          {400, 200, 20, 2, unfinished},
		"bodies through the proxy":  {400, 1, 9, 9, unfinished},
		"answers that nobody reads": {60, 3, 20, 2, "GET /large HTTP/1.1\r\nHost: a\r\n\r\n"},
		"idle connections":          {2000, 1, 20, 2, "GET / HT"},
	} {
		t.Run(name, func(t *testing.T) {
			addr := guarded(t, func(w http.ResponseWriter, r *http.Request) {
				if _, _ = io.Copy(w, r.Body); r.URL.Path == "/large" {
					_, _ = w.Write(large)
				}
			})
			before := liveHeap()
			modest := begin(t, addr, flood.modest, fmt.Sprintf(post, 9, "192.0.2.2")+"slow")
			for i := range flood.connections {
				begin(t, addr, flood.firstHost+byte(i%flood.hosts), flood.request)
			}
			time.Sleep(time.Second)
			if grown := liveHeap() - before; grown > guardBytes*5/4 {
				t.Errorf("the flood holds %d MiB", grown>>20)
			}
			must.Get(io.WriteString(modest, " body"))
			if answer, err := io.ReadAll(modest); !strings.HasSuffix(string(answer), "slow body") {
				t.Errorf("an older, modest visitor got %q, %v", answer, err)
			}
			if code, _ := get("http://"+addr, nil); code != http.StatusOK {
				t.Errorf("a newcomer got %d", code)
			}
		})
	}
}

func TestANewcomerIsNextInLine(t *testing.T) {
	g := newGuard(nil)
	waiting := func(n int) {
		for ; ; time.Sleep(time.Millisecond) {
			g.mu.Lock()
			running := g.running
			queued, _ := g.waiting.Of(visitor.ID{1})
			other, _ := g.waiting.Of(visitor.ID{2})
			g.mu.Unlock()
			if running+queued+other == n {
				return
			}
		}
	}
	var requests sync.WaitGroup
	var started atomic.Int32
	finish, place := make(chan struct{}), make(chan int32, 1)
	for range 10 * handlersAtOnce {
		requests.Go(func() { g.inTurn(t.Context(), visitor.ID{1}, func() { started.Add(1); <-finish }) })
	}
	waiting(10 * handlersAtOnce)
	gone, leave := context.WithCancel(t.Context())
	leave()
	if g.inTurn(gone, visitor.ID{3}, func() {}) {
		t.Error("more handlers ran than are allowed")
	}
	requests.Go(func() { g.inTurn(t.Context(), visitor.ID{2}, func() { place <- started.Load() }) })
	waiting(10*handlersAtOnce + 1)
	finish <- struct{}{}
	finish <- struct{}{}
	if got := <-place; got > handlersAtOnce+1 {
		t.Errorf("the newcomer came after %d requests of one flooder", got)
	}
	close(finish)
	requests.Wait()
	if g.running != 0 {
		t.Errorf("%d turns were never given back", g.running)
	}
}
