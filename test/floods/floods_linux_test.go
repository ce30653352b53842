// Package floods tries the cheap ways to stop a relay on a real one, and watches its memory.
package floods

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const (
	memoryCap = 256 << 20
	floodTime = 5 * time.Second
)

// A flood is connections that each send a request, again and again.
type flood struct {
	name                   string
	addresses, connections int
	request                string
	// reads is set if a connection reads its answers. Otherwise it just stays open.
	reads bool
}

func (f flood) run(ctx context.Context, addr string) { f.runOver(ctx, addr, nil) }

// runOver sends the requests within TLS, unless secure is nil.
func (f flood) runOver(ctx context.Context, addr string, secure *tls.Config) {
	var flooders sync.WaitGroup
	defer flooders.Wait()
	for i := range f.connections {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 2, byte(1+i%f.addresses))}}
		flooders.Go(func() {
			for clock.Sleep(ctx, 50*time.Millisecond) {
				conn, err := dialer.DialContext(ctx, "tcp", addr)
				if err != nil {
					continue
				}
				stop, stream := context.AfterFunc(ctx, func() { _ = conn.Close() }), conn
				if secure != nil {
					stream = tls.Client(conn, secure)
				}
				if _, _ = io.WriteString(stream, f.request); f.reads {
					_, _ = io.Copy(io.Discard, stream)
				} else {
					clock.Sleep(ctx, floodTime/2)
				}
				stop()
				_ = conn.Close()
			}
		})
	}
}

func post(path string, declared int, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: relay\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", path, declared, body)
}

func TestFloodsNeitherFillARelayNorKeepClientsOut(t *testing.T) {
	if os.Getenv("TREEPOLLEN_LONG") != "1" {
		t.Skip("set TREEPOLLEN_LONG=1, without the race detector, to flood a real relay")
	}
	log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1_000_000, Rate: 10})
	logs := []head.LogConfig{}
	for i := range 14 { // so that the pollen is a large answer
		served := log
		if i > 0 {
			served = simlog.New(simlog.Config{Origin: fmt.Sprint("example.com/log-", i), Size: 1000})
		}
		server := httptest.NewServer(served)
		t.Cleanup(server.Close)
		logs = append(logs, head.LogConfig{Origin: served.Origin(), Key: served.Key(), URL: server.URL + "/", HeadsPerHour: 100_000})
	}
	t.Setenv("GOMAXPROCS", "1")
	network := harness.Start(t, localnet.Config{Relays: 3, Auditors: 1, Logs: logs, Timing: directory.Timing{Tick: 200 * time.Millisecond}})
	relay, clients := network.Relays[0], 0
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: harness.Patience}
	handIn := func(extension string) (int, []byte) {
		clients++
		note := log.Sign(log.Size(), fmt.Sprint(clients, extension)).Note
		request := must.Get(http.NewRequest(http.MethodPost, relay.URL+api.PollinatePath+"?pollen=1", bytes.NewReader(note)))
		request.Header.Set("X-Forwarded-For", fmt.Sprintf("10.0.%d.%d", clients>>8&255, clients&255))
		return harness.Do(client, request)
	}
	large := strings.Repeat("x", 8000)
	harness.Await(t, "the pollen and the feed's first page are large", func() bool {
		for range 10 {
			handIn(large)
		}
		_, pollen := handIn("")
		_, page := harness.Do(client, must.Get(http.NewRequest(http.MethodGet, relay.URL+"/v1/feed", nil)))
		return len(pollen) > 4<<10 && len(page) > 128<<10
	})

	const feed = "GET /v1/feed HTTP/1.1\r\nHost: relay\r\n"
	megabyte := strings.Repeat("\n", api.MaxBody-1)
	manyHeads := strings.Repeat(string(log.Sign(5).Note), api.MaxHeads)
	for _, f := range []flood{
		{"readers of the feed", 1, 500, feed + "Connection: close\r\n\r\n", true},
		{"readers that never read", 12, 200, strings.Repeat(feed+"\r\n", 50), false},
		{"hand-ins held open", 12, 300, post(api.PollinatePath, api.MaxBody, megabyte), false},
		{"directories held open", 12, 1500, post("/v1/directory", api.MaxBody, megabyte[:100<<10]), false},
		{"headers held open", 12, 4000, feed + "Cookie: " + large, false},
		{"large valid hand-ins", 12, 200, post(api.PollinatePath+"?pollen=1", len(manyHeads), manyHeads), true},
		{"made-up tickets", 12, 500, post(api.CollectPath, 4, "none"), true},
	} {
		ctx, stop := context.WithTimeout(t.Context(), floodTime)
		var flooding sync.WaitGroup
		flooding.Go(func() { f.run(ctx, strings.TrimPrefix(relay.URL, "http://")) })
		var asked, failed int
		var slowest time.Duration
		for clock.Sleep(ctx, 20*time.Millisecond) {
			start := time.Now()
			if status, answer := handIn(""); status != http.StatusOK {
				failed++
				t.Errorf("among %s a hand-in got %d %.200s", f.name, status, answer)
			}
			asked, slowest = asked+1, max(slowest, time.Since(start))
		}
		stop()
		flooding.Wait()
		peak := must.Get(must.Get(procfs.NewProc(relay.Pid())).NewStatus()).VmHWM
		if t.Logf("%s: %d of %d hand-ins failed, the slowest took %v; peak %d MiB", f.name, failed, asked, slowest, peak>>20); peak > memoryCap {
			t.Fatalf("%s took the relay past its memory", f.name)
		}
	}
}
