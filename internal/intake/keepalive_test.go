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
	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/bubble"
	"keelstone.example/treepollen/internal/must"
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

// keptAlive returns a connection that is past its first request, and so on the fast path.
func keptAlive(t *testing.T, conn net.Conn) wire {
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(2 * idleSweeps * sweepInterval))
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
		_ = w.SetDeadline(time.Now().Add(sweepInterval))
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
	r.outcome = func(ctx context.Context, _ head.Head) Outcome {
		go func() { _ = r.stop() }()
		if idle.wantEnd(); ctx.Err() != nil {
			return Outcome{Status: api.Retry}
		}
		return Outcome{Status: api.Durable}
	}
	busy.send(handInOf(note(1))).reply("POST").want(t, 200, api.Durable)
	busy.wantEnd()
}

func TestEvictingABusyConnectionDoesNotHoldUpTheNext(t *testing.T) {
	ln := newListener(must.Get(net.Listen("tcp", "127.0.0.1:0")), 1, nil, func() {})
	defer ln.Close()
	defer ln.closeAll()
	defer must.Get(net.Dial("tcp", ln.Addr().String())).Close()
	raw := must.Get(must.Get(ln.accept()).Conn.(*net.TCPConn).SyscallConn())
	_ = raw.Read(func(uintptr) bool { // where serveWhole answers
		defer must.Get(net.Dial("tcp", ln.Addr().String())).Close()
		must.Get(ln.accept())
		return true
	})
}

func TestSlowClientsAreCutOff(t *testing.T) {
	for name, c := range map[string]struct {
		text  string
		code  int
		after time.Duration
	}{
		"idle":   {"", 0, idleSweeps * sweepInterval},
		"blank":  {"\r\n", 0, idleSweeps * sweepInterval},
		"header": {requestStart, 408, readTimeout},
		"body":   {requestStart + "Content-Length: 10\r\n\r\n12345", 400, readTimeout},
		"reader": {"GET /v1/pollen HTTP/1.1\r\nHost: relay\r\n\r\n", 0, writeTimeout},
	} {
		bubble.Test(t, func(t *testing.T) {
			f := &front{server: newServer(Config{Backend: newFakeBackend()}), ctx: t.Context()}
			near, far := net.Pipe()
			ended := make(chan time.Time, 1)
			server := &conn{Conn: far, listener: newListener(nil, 1, nil, nil)}
			server.listener.add(server)
			go server.listener.sweep(t.Context())
			go func() {
				f.serveConn(server)
				ended <- time.Now()
			}()
			w, start := keptAlive(t, near), time.Now()
			if w.send(c.text); c.code != 0 {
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

// A recording is a client that has sent everything at once.
type recording struct {
	net.Conn
	sent     io.Reader
	received bytes.Buffer
}

func (r *recording) Read(p []byte) (int, error)  { return r.sent.Read(p) }
func (r *recording) Write(p []byte) (int, error) { return r.received.Write(p) }

func FuzzConnection(f *testing.F) {
	f.Add(handInOf(note(1), "X-Forwarded-For: 192.0.2.1\r\n") + handInOf(note(2), "Expect: 100-continue\r\n"))
	f.Add(requestStart + "Transfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\nA: b\r\n\r\nGET /v1/status?a=%20 HTTP/1.0\r\n\r\n")
	f.Fuzz(func(t *testing.T, sent string) {
		var logged bytes.Buffer
		s := newServer(Config{Log: slog.New(slog.NewTextHandler(&logged, nil))})
		s.desk, s.proxies = startDesk(t, newFakeBackend()), proxies{netip.MustParsePrefix("10.0.0.0/8")}
		pipe, _ := net.Pipe()
		r := &recording{Conn: pipe, sent: strings.NewReader(sent)}
		(&front{server: s, ctx: t.Context()}).serveConn(&conn{Conn: r, peer: client(1), listener: newListener(nil, 1, nil, nil), index: -1})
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
func TestAnEvictedConnectionEndsAfterItsAnswer(t *testing.T) {
	backend, entered, leave := newFakeBackend(), make(chan bool), make(chan bool)
	backend.outcome = func(context.Context, head.Head) Outcome {
		entered <- true
		<-leave
		return Outcome{Status: api.Durable}
	}
	s := newServer(Config{Backend: backend})
	var workers sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	must.Do(s.startWorkers(ctx, &workers))
	ln := newListener(must.Get(net.Listen("tcp", "127.0.0.1:0")), 1, nil, func() {})
	defer ln.Close()
	socket := must.Get(net.Dial("tcp", ln.Addr().String()))
	go (&front{server: s, ctx: ctx}).serveConn(must.Get(ln.accept()))
	w := keptAlive(t, socket).send(handInOf(note(1)))
	<-entered
	defer must.Get(net.Dial("tcp", ln.Addr().String())).Close()
	must.Get(ln.accept()) // evicts the first
	time.Sleep(100 * time.Millisecond)
	served := 0
	for ; served < 50; served++ {
		w.send(handInOf(note(int64(2 + served))))
		time.Sleep(5 * time.Millisecond)
		leave <- true
		select {
		case <-entered:
			continue
		case <-time.After(time.Second):
		}
		break
	}
	close(leave)
	if served > 0 {
		t.Errorf("%d requests were begun after the eviction, on a connection that is no longer counted", served)
	}
}
