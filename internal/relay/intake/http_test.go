package intake

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// raw sends bytes as they are, and returns the first answer.
func (r *testRelay) raw(request string, thenClose bool) reply {
	r.t.Helper()
	conn := must.Get(net.Dial("tcp", r.addr))
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(readTimeout / 2))
	must.Get(io.WriteString(conn, request))
	if thenClose {
		_ = conn.(*net.TCPConn).CloseWrite()
	}
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	return readReply(r.t, response, err)
}

const requestStart = "POST /v1/pollinate HTTP/1.1\r\nHost: relay\r\n"

// chunked hides a body's length from the HTTP client.
func chunked(body []byte) io.Reader { return io.MultiReader(bytes.NewReader(body)) }

func padded(size int) []byte {
	return slices.Concat(note(1), bytes.Repeat([]byte("\n"), size-len(note(1))))
}

func TestLimits(t *testing.T) {
	r := startRelay(t)
	r.handIn().want(t, 400)
	r.handIn([]byte("\r\n\n")).want(t, 400)
	r.handIn(bytes.Repeat(note(1), 257)).want(t, 413)
	r.handIn(padded(api.MaxBody+1)).want(t, 413)
	r.handIn(padded(8*api.MaxBody)).want(t, 413)
	r.do("POST", api.PollinatePath, chunked(padded(api.MaxBody+1))).want(t, 413)
	r.do("GET", api.PollinatePath, nil).want(t, 405)
	r.post(api.PollenPath, note(1)).want(t, 405)
	r.wantCalls(t)

	r.handIn(bytes.Repeat(note(1), 256)).want(t, 200, repeat(api.Durable, 256)...)
	r.handIn(padded(api.MaxBody)).want(t, 200, api.Durable)
	for range usual.handIns / api.MaxBody { // memory is given back
		r.do("POST", "/nowhere", chunked(make([]byte, api.MaxBody)))
	}
	r.do("POST", api.PollinatePath, chunked(padded(api.MaxBody))).want(t, 200, api.Durable)
}

func TestBrokenRequests(t *testing.T) {
	r := startRelay(t)
	r.raw(requestStart+"Content-Length: 9999999999\r\n\r\n", false).want(t, 413)
	r.raw(requestStart+"Expect: 100-continue\r\nContent-Length: 2000000\r\n\r\n", false).want(t, 413)
	r.raw(requestStart+"\r\n", false).want(t, 400)
	r.raw(requestStart+"Content-Length: 5000\r\n\r\n"+string(note(1)), true).want(t, 400)
	r.raw(requestStart+"Transfer-Encoding: chunked\r\n\r\nxyz\r\n", false).want(t, 400)
	r.raw(requestStart+"Cookie: "+strings.Repeat("x", maxHeader)+"\r\n\r\n", false).want(t, 431)
	r.raw("nonsense\r\n\r\n", false).want(t, 400)
	r.wantCalls(t)
}

func TestCurl(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not installed")
	}
	r := startRelay(t)
	for _, option := range [][]string{
		nil,
		{"--http1.0"},
		{"-H", "Expect: 100-continue"},
		{"-H", "Transfer-Encoding: chunked"},
		{"-H", "Transfer-Encoding: chunked", "-H", "Expect: 100-continue"},
		{"-H", "Content-Type: multipart/form-data; boundary=x"},
	} {
		curl := exec.Command("curl", append(option, "-sS", "--noproxy", "*", "--data-binary", "@-", "http://"+r.addr+api.PollinatePath)...)
		curl.Stdin = bytes.NewReader(note(1))
		if got, err := curl.CombinedOutput(); err != nil || string(got) != `{"heads":[{"status":"durable"}]}`+"\n" {
			t.Errorf("curl %q: %v: %s", option, err, got)
		}
	}
}

func TestOtherRoutes(t *testing.T) {
	echo := func(c *Config) {
		c.Other = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "text/x-echo")
			w.Header().Set("X-Seen", fmt.Sprint(r.Method, r.URL.Path, r.FormValue("q"), r.RemoteAddr, r.Header["X-Forwarded-For"]))
			w.WriteHeader(http.StatusTeapot)
			_, _ = io.Copy(w, r.Body)
		})
	}
	r := startRelay(t, echo)
	for _, size := range []int{0, 1, 1500, 5000, maxPooled + 1, api.MaxBody} {
		body := bytes.Repeat([]byte("x"), size)
		got := r.do("POST", "/v1/directory?q=a%20b", bytes.NewReader(body), "X-Forwarded-For", "192.0.2.1")
		if got.code != http.StatusTeapot || !bytes.Equal(got.body, body) ||
			got.header.Get("X-Seen") != "POST/v1/directorya b[]" || !slices.Equal(got.header["Content-Type"], []string{"text/x-echo"}) {
			t.Errorf("%d bytes: %d, %d bytes, %v", size, got.code, len(got.body), got.header)
		}
	}
	if got := startRelay(t, echo, func(c *Config) { c.Backend = nil }).handIn(note(1)); got.code != http.StatusTeapot {
		t.Errorf("without a backend a hand-in got %d", got.code)
	}
}

func TestNoAddressInLogsOrMetrics(t *testing.T) {
	var written bytes.Buffer
	registry := prometheus.NewRegistry()
	r := startRelay(t, func(c *Config) {
		c.Log, c.Metrics = slog.New(slog.NewTextHandler(&written, &slog.HandlerOptions{Level: slog.LevelDebug})), registry
		c.Other = http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic("192.0.2.77") })
	})
	r.handInAs("192.0.2.77", note(1), forged(2)).want(t, 422, api.Durable, api.BadSignature)
	r.raw("nonsense\r\n\r\n", false).want(t, 400)
	r.do("GET", "/panic", nil).want(t, 500)
	r.handIn(note(1)).want(t, 200, api.Durable)
	_ = r.stop()
	fmt.Fprint(&written, must.Get(registry.Gather()))
	text := written.String()
	if strings.Contains(text, "192.0.2") || strings.Contains(text, "127.0.0") || !strings.Contains(text, "panicked") || !strings.Contains(text, "bad-signature") {
		t.Errorf("log and metrics:\n%s", text)
	}
}

func TestTLSSessionsResume(t *testing.T) {
	lender := httptest.NewTLSServer(nil) // of a certificate, and a client that trusts it
	defer lender.Close()
	r := startRelay(t, func(c *Config) { c.TLS = &tls.Config{Certificates: lender.TLS.Certificates} })
	r.setPollen(note(1000))
	transport := lender.Client().Transport.(*http.Transport)
	transport.TLSClientConfig.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	transport.DisableKeepAlives, transport.ForceAttemptHTTP2 = true, true
	for _, resumed := range []bool{false, true} {
		response, err := lender.Client().Post("https://"+r.addr+withPollen, "", bytes.NewReader(bytes.Repeat(note(1), 8)))
		readReply(t, response, err).want(t, 200, repeat(api.Durable, 8)...)
		if response.TLS.DidResume != resumed {
			t.Errorf("resumed is %v", !resumed)
		}
	}
}

func TestShutdownFinishesRequestsInFlight(t *testing.T) {
	r := startRelay(t)
	idle := must.Get(net.Dial("tcp", r.addr))
	defer idle.Close()
	r.outcome = func(ctx context.Context, _ head.Head) api.Result {
		go func() { _ = r.stop() }()
		for conn, err := net.Dial("tcp", r.addr); err == nil; conn, err = net.Dial("tcp", r.addr) {
			_ = conn.Close()
			time.Sleep(time.Millisecond)
		}
		if ctx.Err() != nil {
			return api.Result{Status: api.Retry}
		}
		return api.Result{Status: api.Durable}
	}
	r.handIn(note(1)).want(t, 200, api.Durable)
}

func TestServeStopsAtOnceOrReportsItsListener(t *testing.T) {
	stopped, cancel := context.WithCancel(t.Context())
	cancel()
	for range 50 {
		if err := Serve(stopped, must.Get(net.Listen("tcp", "127.0.0.1:0")), Config{Backend: newFakeBackend()}); err != nil {
			t.Fatal(err)
		}
	}
	closed := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	_ = closed.Close()
	if Serve(t.Context(), closed, Config{}) == nil {
		t.Error("no error for a closed listener")
	}
}

func TestAPageOfAnyOriginMayCallTheRoutes(t *testing.T) {
	r := startRelay(t, func(c *Config) {
		c.Other = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Access-Control-Allow-Origin", "*") })
	})
	r.notReady.Store(true)
	busy := r.handIn(note(1)).want(t, 503, api.Retry)
	if busy.header.Get("Access-Control-Expose-Headers") != "Retry-After" {
		t.Errorf("a page cannot read Retry-After: %v", busy.header)
	}
	replies := []reply{busy, r.handIn(padded(api.MaxBody + 1))}
	for _, path := range []string{withPollen, api.CollectPath, api.PollenPath, honeybeePath, "/v1/forks", "/v1/directory"} {
		asked := r.do("OPTIONS", path, nil, "Origin", "https://site.example", "Access-Control-Request-Method", "POST")
		if asked.code != 204 || asked.header.Get("Access-Control-Allow-Headers") != "Content-Type" {
			t.Errorf("the preflight of %s got %d %v", path, asked.code, asked.header)
		}
		replies = append(replies, asked, r.do("GET", path, nil), r.post(path, []byte("x")))
	}
	for _, got := range replies {
		if !slices.Equal(got.header["Access-Control-Allow-Origin"], []string{"*"}) || got.header["Access-Control-Allow-Credentials"] != nil {
			t.Errorf("%d came with %v", got.code, got.header)
		}
	}
}

func TestTheLargestDirectoryReachesItsHandler(t *testing.T) {
	r := startRelay(t, func(c *Config) {
		c.Other = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte("{}")) })
	})
	for size, want := range map[int]int{directory.MaxSize: 200, directory.MaxSize + 1: 413} {
		r.post("/v1/directory", make([]byte, size)).want(t, want)
		r.do("POST", "/v1/directory", chunked(make([]byte, size))).want(t, want)
	}
}
