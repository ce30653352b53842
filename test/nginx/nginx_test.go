// Package nginx tests examples/nginx with a real nginx in front of a real network.
package nginx

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/procs"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

var timing = directory.Timing{Tick: 100 * time.Millisecond, Poll: 200 * time.Millisecond, Grace: 500 * time.Millisecond}

func findNginx(t *testing.T) string {
	for _, name := range []string{"nginx", "/usr/sbin/nginx"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	t.Skip("nginx is not installed")
	return ""
}

// startSite runs the example, with only its two ports and the given pairs of texts changed.
func startSite(t *testing.T, nginx, relayURL string, changes ...string) (siteURL, dir string) {
	port, err := procs.FreePorts(1)
	must.Do(err)
	site, dir := fmt.Sprintf("127.0.0.1:%d", port), t.TempDir()
	ports := strings.NewReplacer(append(changes, "127.0.0.1:8080", site, "127.0.0.1:7000", strings.TrimPrefix(relayURL, "http://"))...)
	for _, name := range []string{"nginx.conf", "relay.conf"} {
		config, err := os.ReadFile(filepath.Join("../../examples/nginx", name))
		must.Do(err)
		must.Do(os.WriteFile(filepath.Join(dir, name), []byte(ports.Replace(string(config))), 0o600))
	}
	process, err := procs.Start(procs.Command{
		Path: nginx, Args: []string{"-p", dir, "-c", "nginx.conf", "-e", "stderr"}, LogFile: filepath.Join(dir, "error.log"),
	})
	must.Do(err)
	t.Cleanup(func() { _ = process.Stop() })
	t.Cleanup(func() {
		if said, _ := os.ReadFile(filepath.Join(dir, "error.log")); t.Failed() {
			t.Logf("nginx said: %s", said)
		}
	})
	harness.Await(t, "the site answers", func() bool {
		answer, err := http.Get("http://" + site)
		return err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK
	})
	return "http://" + site, dir
}

// handIn posts from 127.0.1.visitor, under a forged address that is new each time.
func handIn(t *testing.T, url string, visitor, forged int, body []byte) (int, string) {
	t.Helper()
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, byte(visitor))}}
	client := &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}}
	request, err := http.NewRequest(http.MethodPost, url+api.PollinatePath, bytes.NewReader(body))
	must.Do(err)
	request.Header.Set("X-Forwarded-For", fmt.Sprintf("10.0.%d.%d", visitor, forged))
	status, answer := harness.Do(client, request)
	return status, string(answer)
}

func TestCrowdIsCountedByRealAddresses(t *testing.T) {
	nginx := findNginx(t)
	log := headtest.NewSigner("site.example/log")
	h := log.Head(headtest.NewHistory(5).Tree(5))
	network := harness.Start(t, localnet.Config{
		Relays: 3, Auditors: 1, Timing: timing,
		Logs: []head.LogConfig{log.Config()},
	})
	site, dir := startSite(t, nginx, network.Relays[0].URL)
	visit := func(url string, visitor, forged int) {
		if status, answer := handIn(t, url, visitor, forged, h.Bytes()); status != http.StatusOK {
			t.Fatalf("visitor %d got %d %s", visitor, status, answer)
		}
	}
	public := func() bool {
		var list api.Heads
		must.Do(network.Auditors[0].Get(t.Context(), "/v1/heads?origin=site.example/log&size=5", &list))
		return slices.ContainsFunc(list.Heads, func(held api.HeldHead) bool { return held.Checkpoint == string(h.Bytes()) })
	}

	for visitor := 1; visitor <= 49; visitor++ {
		visit(site, visitor, 1)
		visit(site, visitor, 2)
		visit(network.Relays[0].URL, visitor, 3) // past the proxy, the header is not believed either
	}
	time.Sleep(30 * timing.Tick)
	if public() {
		t.Fatal("49 visitors with forged addresses made a crowd")
	}
	visit(site, 50, 1)
	harness.Await(t, "the 50th visitor releases the head", public)

	checkRoutes(t, site)
	if status, answer := handIn(t, site, 1, 1, make([]byte, api.MaxBody+1)); status != 413 || !strings.HasPrefix(answer, `{"error"`) {
		t.Errorf("a large body got %d %s", status, answer)
	}
	if status, answer := handIn(t, site, 1, 1, bytes.Repeat([]byte("x"), api.MaxBody)); status != 422 {
		t.Errorf("a body at the limit got %d %s", status, answer)
	}
	for _, name := range []string{"access.log", "error.log"} {
		logged, err := os.ReadFile(filepath.Join(dir, name))
		must.Do(err)
		if bytes.Contains(logged, []byte("127.0.1.")) {
			t.Errorf("%s names visitors:\n%s", name, logged)
		}
	}
}

// checkRoutes wants each client route to reach the relay, and a web page to be allowed to read the answer.
func checkRoutes(t *testing.T, site string) {
	for _, c := range []struct {
		method, path, body string
		status             int
		says               string
	}{
		{"POST", api.CollectPath, "forgotten", 404, `"error"`},
		{"GET", api.PollenPath, "", 200, ""},
		{"GET", "/v1/forks?brief=1", "", 200, `"forks"`},
		{"GET", "/v1/directory", "", 200, "site.example/log"},
		{"GET", "/v1/directory?after=1", "", 204, ""},
		{"OPTIONS", api.PollinatePath, "", 204, ""},
		{"POST", api.PollinatePath, strings.Repeat("x", api.MaxBody+1), 413, `"error"`},
	} {
		response, err := http.DefaultClient.Do(must.Get(http.NewRequest(c.method, site+c.path, strings.NewReader(c.body))))
		must.Do(err)
		answer, origins := must.Get(io.ReadAll(response.Body)), response.Header["Access-Control-Allow-Origin"]
		if _ = response.Body.Close(); response.StatusCode != c.status || !bytes.Contains(answer, []byte(c.says)) || !slices.Equal(origins, []string{"*"}) {
			t.Errorf("%s %s got %s for the origins %q: %.200s", c.method, c.path, response.Status, origins, answer)
		}
	}
}

func TestClientsPastTheBacklogAreSentOn(t *testing.T) {
	waiting, leave := context.WithCancel(t.Context())
	relay := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		leave()
		<-t.Context().Done()
	}))
	t.Cleanup(relay.Close)
	site, _ := startSite(t, findNginx(t), relay.URL, "max_conns=850", "max_conns=1")
	first := must.Get(http.NewRequestWithContext(waiting, http.MethodPost, site+api.PollinatePath, nil))
	if response, err := http.DefaultClient.Do(first); err == nil {
		_ = response.Body.Close()
		t.Fatalf("the first hand-in got %s", response.Status)
	}

	start := time.Now()
	status, answer := handIn(t, site, 1, 1, nil)
	if took := time.Since(start); status != 503 || !strings.HasPrefix(answer, `{"error"`) || took > 5*time.Second {
		t.Errorf("behind a hand-in whose client has left, the next got %d %s after %v", status, answer, took)
	}
}
