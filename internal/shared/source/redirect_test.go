package source

import (
	"bufio"
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"slices"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
)

// mockNetwork has no sockets: every connection is a pipe to one handler, and
// names are looked up in a table.
type mockNetwork struct {
	handler http.HandlerFunc
	proxy   *url.URL
	dialled []string
}

var mockNames = map[string][]string{
	"cdn.test":    {"203.0.113.7"},
	"inner.test":  {"10.1.2.3"},
	"mixed.test":  {"203.0.113.7", "127.0.0.1"},
	"mapped.test": {"::ffff:192.168.0.1"},
	"localhost":   {"127.0.0.1"},
}

func (m *mockNetwork) client() *http.Client {
	lookUp := func(_ context.Context, _, host string) (addrs []netip.Addr, err error) {
		if addr, err := netip.ParseAddr(host); err == nil {
			return []netip.Addr{addr}, nil
		}
		for _, text := range mockNames[host] {
			addrs = append(addrs, netip.MustParseAddr(text))
		}
		if addrs == nil {
			return nil, errors.New("no such host")
		}
		return addrs, nil
	}
	proxy := func(*http.Request) (*url.URL, error) { return m.proxy, nil }
	return &http.Client{Transport: newTransport(network{dial: m.dial, lookUp: lookUp, proxy: proxy}, func() string { return "test" })}
}

func (m *mockNetwork) dial(_ context.Context, _, addr string) (net.Conn, error) {
	m.dialled = append(m.dialled, addr)
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		for requests := bufio.NewReader(far); ; {
			r, err := http.ReadRequest(requests)
			if err != nil {
				return
			}
			w := httptest.NewRecorder()
			m.handler(w, r)
			response := w.Result()
			response.ContentLength = int64(w.Body.Len())
			_ = response.Write(far)
			_ = response.Body.Close()
		}
	}()
	return near, nil
}

func TestTilesMayBeOnAnotherHost(t *testing.T) {
	const public, local = "http://log.test/", "http://127.0.0.1:9000/"
	for _, c := range []struct {
		logURL, target string
		followed       bool
	}{
		{public, "cdn.test", true},
		{public, "203.0.113.9:8080", true},
		{public, "[64:ff9b::cb00:7107]", true},
		{public, "127.0.0.1:9000", false},
		{public, "localhost", false},
		{public, "inner.test", false},
		{public, "mixed.test", false},
		{public, "mapped.test", false},
		{public, "0.0.0.0", false},
		{public, "100.64.0.1", false},
		{public, "169.254.7.7", false},
		{public, "[::1]", false},
		{public, "[fe80::1%25eth0]", false},
		{public, "[fd00::1]", false},
		{public, "[64:ff9b::a01:203]", false},
		{public, "user:secret@cdn.test", false},
		{local, "127.0.0.1:9001", true},
		{local, "inner.test", true},
		{local, "169.254.7.7", false},
		{local, "cdn.test/via/127.0.0.1:9000", false},
	} {
		for _, proxy := range []*url.URL{nil, {Scheme: "http", Host: "proxy.test"}} {
			log, reached := newLog(simlog.Tiles, 200), false
			m := &mockNetwork{proxy: proxy, handler: func(w http.ResponseWriter, r *http.Request) {
				switch r.URL.Path {
				case "/moved":
					reached, r.URL.Path = true, "/tile/0/000.p/200"
					log.ServeHTTP(w, r)
				case "/via/127.0.0.1:9000/moved":
					http.Redirect(w, r, local+"moved", http.StatusFound)
				default:
					http.Redirect(w, r, "http://"+c.target+"/moved", http.StatusFound)
				}
			}}
			client := m.client()
			// A pooled connection to a local log must not open a way there.
			response, err := client.Transport.RoundTrip(must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, local, nil)))
			must.Do(err)
			must.Do(response.Body.Close())
			logs := must.Get(head.NewLogs([]head.LogConfig{{Origin: log.Origin(), Key: log.Key(), URL: c.logURL}}))
			_, _, err = New(logs.All()[0], client).Link(t.Context(), head.Tree{N: 7}, log.Tree(200))
			if (err == nil) != c.followed || reached != c.followed {
				t.Errorf("%s to %s, proxy %v: reached %v, error %v", c.logURL, c.target, proxy, reached, err)
			}
			if slices.Contains(m.dialled, "cdn.test:80") {
				t.Errorf("%s was dialled by name, after its check", c.target)
			}
			client.CloseIdleConnections()
		}
	}
}

func TestRedirectsKeepToHTTPS(t *testing.T) {
	from := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "https://log.test/", nil)
	for target, followed := range map[string]bool{"https://cdn.test/": true, "http://cdn.test/": false} {
		next := httptest.NewRequestWithContext(t.Context(), http.MethodGet, target, nil)
		if err := redirectRule(true)(next, []*http.Request{from}); (err == nil) != followed {
			t.Errorf("%s: %v", target, err)
		}
	}
}
