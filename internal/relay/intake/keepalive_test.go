package intake

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
)

func handInOf(body []byte, headers ...string) string {
	return fmt.Sprintf("%s%sContent-Length: %d\r\n\r\n%s", requestStart, strings.Join(headers, ""), len(body), body)
}

// A wire is a client's end of a connection.
type wire struct {
	net.Conn
	t  *testing.T
	in *bufio.Reader
}

// keptAlive returns a connection that is past its first request.
func keptAlive(t *testing.T, conn net.Conn) wire {
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(2 * idleTimeout))
	w := wire{conn, t, bufio.NewReader(conn)}
	w.send("GET /v1/pollen HTTP/1.1\r\nHost: relay\r\n\r\n").reply("GET").want(t, 200)
	return w
}

func (r *testRelay) keptAlive() wire { return keptAlive(r.t, must.Get(net.Dial("tcp", r.addr))) }

func (w wire) send(text string) wire {
	_, _ = io.WriteString(w, text) // a failure shows in the reply
	return w
}

func (w wire) reply(method string) reply {
	w.t.Helper()
	response, err := http.ReadResponse(w.in, &http.Request{Method: method})
	return readReply(w.t, response, err)
}

func (w wire) wantEnd() {
	w.t.Helper()
	if rest, err := io.ReadAll(w.in); len(rest) > 0 || err != nil {
		w.t.Errorf("the connection went on with %q, %v", rest, err)
	}
}

func TestRequestsMayArriveInAnyPieces(t *testing.T) {
	exactlyFull := handInOf(padded(maxHeader - len(handInOf(padded(1000))) + 1000))
	kinds := []struct {
		method, text string
		code, heads  int
	}{
		{"POST", handInOf(note(1)), 200, 1},
		{"POST", "\r\n" + handInOf(bytes.Repeat(note(2), 3)), 200, 3},
		{"POST", exactlyFull, 200, 1},
		{"POST", handInOf(padded(3 * maxHeader)), 200, 1},
		{"POST", fmt.Sprintf("%sTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\nNote: x\r\n\r\n", requestStart, len(note(1)), note(1)), 200, 1},
		{"POST", strings.Replace(handInOf(note(1), "Connection: keep-alive\r\n"), "1.1", "1.0", 1), 200, 1},
		{"POST", strings.Replace(handInOf([]byte(handInOf(note(1)))), "pollinate", "pollen", 1), 405, 0},
		{"HEAD", "HEAD /v1/pollen HTTP/1.1\r\nHost: relay\r\n\r\n", 200, 0},
		{"GET", "GET /v1/pollen HTTP/1.1\r\nHost: relay\r\n\r\n", 200, 0},
	}
	r, random := startRelay(t), rand.New(rand.NewPCG(1, 2))
	r.setPollen(note(1000))
	w := r.keptAlive()
	for range 500 {
		var sent []int
		text := ""
		for range 1 + random.IntN(2)*random.IntN(4) {
			sent = append(sent, random.IntN(len(kinds)))
			text += kinds[sent[len(sent)-1]].text
		}
		for random.IntN(2) == 0 {
			cut := random.IntN(len(text))
			w.send(text[:cut])
			text = text[cut:]
			time.Sleep(100 * time.Microsecond) // so that the relay may read the piece alone
		}
		w.send(text)
		for _, i := range sent {
			w.reply(kinds[i].method).want(t, kinds[i].code, repeat(api.Durable, kinds[i].heads)...)
		}
	}
}

func TestWhatEndsAConnection(t *testing.T) {
	r := startRelay(t)
	for text, code := range map[string]int{
		handInOf(note(1), "Connection: close\r\n"):                       200,
		strings.Replace(handInOf(note(1)), "1.1", "1.0", 1):              200,
		handInOf(note(1), "Content-Length: 1\r\n"):                       400,
		requestStart + "Transfer-Encoding: chunked\r\n\r\nxyz\r\n":       400,
		requestStart + "Transfer-Encoding: gzip\r\n\r\n":                 400,
		requestStart + "Content-Length: 2000000\r\n\r\n":                 413,
		handInOf(note(1), "Cookie: ", strings.Repeat("x", 9000), "\r\n"): 431,
		"nonsense\r\n\r\n": 400,
	} {
		w := r.keptAlive().send(text)
		if got := w.reply("POST"); got.code != code {
			t.Errorf("%.80q got %d, want %d", text, got.code, code)
		}
		w.wantEnd()
	}
}

func TestEndOfStreamThatComesWithARequestIsNoticed(t *testing.T) {
	r := startRelay(t)
	for range 50 {
		w := r.keptAlive().send(handInOf(note(1)))
		must.Do(w.Conn.(*net.TCPConn).CloseWrite())
		_ = w.SetDeadline(time.Now().Add(readTimeout / 2))
		w.reply("POST").want(t, 200, api.Durable)
		if w.wantEnd(); t.Failed() {
			return
		}
	}
}

func TestAnswerThatOutgrowsTheSocketArrivesWhole(t *testing.T) {
	large := bytes.Repeat([]byte("0123456789"), 800_000)
	r := startRelay(t, func(c *Config) {
		c.Other = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(large) })
	})
	if got := r.keptAlive().send("GET /large HTTP/1.1\r\nHost: relay\r\n\r\n").reply("GET"); !bytes.Equal(got.body, large) {
		t.Errorf("got %d with %d bytes", got.code, len(got.body))
	}
}

func TestShutdownEndsIdleConnectionsFirst(t *testing.T) {
	r := startRelay(t)
	idle, busy := r.keptAlive(), r.keptAlive()
	r.outcome = func(ctx context.Context, _ head.Head) api.Result {
		go func() { _ = r.stop() }()
		if idle.wantEnd(); ctx.Err() != nil {
			return api.Result{Status: api.Retry}
		}
		return api.Result{Status: api.Durable}
	}
	busy.send(handInOf(note(1))).reply("POST").want(t, 200, api.Durable)
	busy.wantEnd()
}

// A recording is a client that has sent everything at once.
type recording struct {
	net.Conn
	sent     io.Reader
	received bytes.Buffer
}

func (r *recording) Read(p []byte) (int, error)  { return r.sent.Read(p) }
func (r *recording) Write(p []byte) (int, error) { return r.received.Write(p) }

// serveOn answers one connection, which need not be a socket.
func serveOn(ctx context.Context, stream net.Conn, config Config) {
	ctx, stop := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stop()
	f := newFront(ctx, config)
	f.startWorkers(&workers)
	c := &conn{Conn: stream, peer: client(1), listener: newListener(nil, 1, nil, nil), index: -1}
	c.listener.serving.Add(1)
	server := f.newServer()
	server.NoDefaultDate = true // Its clock is a goroutine that never ends.
	_ = server.ServeConn(c)
}

func TestSlowClientsAreCutOff(t *testing.T) {
	for name, c := range map[string]struct {
		text  string
		code  int
		after time.Duration
	}{
		"idle":   {"", 0, idleTimeout},
		"blank":  {"\r\n", 0, readTimeout},
		"header": {requestStart, 408, readTimeout},
		"body":   {requestStart + "Content-Length: 10\r\n\r\n12345", 400, readTimeout},
		"reader": {"GET /v1/pollen HTTP/1.1\r\nHost: relay\r\n\r\n", 0, writeTimeout},
	} {
		bubble.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			ended := make(chan time.Time, 1)
			go func() {
				serveOn(t.Context(), far, Config{Backend: newFakeBackend()})
				ended <- time.Now()
			}()
			w, start := keptAlive(t, near), time.Now()
			if c.text != "" {
				w.send(c.text)
			}
			if c.code != 0 {
				w.reply("POST").want(t, c.code)
			}
			if took := (<-ended).Sub(start); took != c.after {
				t.Errorf("a slow %s was cut off after %v, want %v", name, took, c.after)
			}
			if _, err := w.in.ReadByte(); !errors.Is(err, io.EOF) {
				t.Errorf("a slow %s then read %v", name, err)
			}
		})
	}
}

func FuzzConnection(f *testing.F) {
	f.Add(handInOf(note(1), "X-Forwarded-For: 192.0.2.1\r\n") + handInOf(note(2), "Expect: 100-continue\r\n"))
	f.Add(requestStart + "Transfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\nA: b\r\n\r\nGET /v1/status?a=%20 HTTP/1.0\r\n\r\n")
	f.Fuzz(func(t *testing.T, sent string) {
		var logged bytes.Buffer
		pipe, _ := net.Pipe()
		r := &recording{Conn: pipe, sent: strings.NewReader(sent)}
		serveOn(t.Context(), r, Config{
			Backend: newFakeBackend(), Log: slog.New(slog.NewTextHandler(&logged, nil)),
			TrustedProxies: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")},
		})
		if logged.Len() > 0 {
			t.Fatal(&logged)
		}
		for in := bufio.NewReader(&r.received); in.Buffered()+r.received.Len() > 0 && !strings.Contains(sent, "HEAD"); {
			response, err := http.ReadResponse(in, nil)
			readReply(t, response, err)
		}
	})
}

// The client sends its next request while the last one waits for its custodians.
func TestEvictingABusyConnectionEndsItAndHoldsUpNobody(t *testing.T) {
	backend, entered, leave := newFakeBackend(), make(chan bool, 2), make(chan bool)
	backend.outcome = func(context.Context, head.Head) api.Result {
		entered <- true
		select {
		case <-leave:
		case <-t.Context().Done():
		}
		return api.Result{Status: api.Durable}
	}
	f := newFront(t.Context(), Config{Backend: backend})
	var workers sync.WaitGroup
	t.Cleanup(workers.Wait)
	f.startWorkers(&workers)
	ln := newListener(must.Get(net.Listen("tcp", "127.0.0.1:0")), 1, nil, func() {})
	defer ln.Close()
	workers.Go(func() { _ = f.newServer().Serve(ln) })
	connect := func() wire { return keptAlive(t, must.Get(net.Dial("tcp", ln.Addr().String()))) }

	busy := connect().send(handInOf(note(1)))
	<-entered
	next := connect() // It is answered while the first is still being served.
	busy.send(handInOf(note(2)))
	close(leave)
	_ = next.Close()
	ln.serving.Wait()
	if len(entered) > 0 {
		t.Error("a request was begun after the eviction")
	}
	if ln.leaving != 0 || len(ln.open) != 0 {
		t.Errorf("%d leaving and %d open connections are still counted", ln.leaving, len(ln.open))
	}
}
