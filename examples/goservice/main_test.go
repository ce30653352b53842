package main

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/command/cli"
	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/squeeze"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func TestAClientGetsItsProofThroughTheSite(t *testing.T) {
	log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
	logServer := httptest.NewServer(log)
	t.Cleanup(logServer.Close)
	network := harness.Start(t, localnet.Config{
		Dir: t.TempDir(), Relays: 3, Auditors: 1, Logs: []head.LogConfig{{Origin: log.Origin(), Key: log.Key(), URL: logServer.URL}},
	})
	site := httptest.NewServer(newSite(network.Relays[0].URL[len("http://"):]))
	defer site.Close()
	get := func(path string) []byte {
		_, body := harness.Do(http.DefaultClient, must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, site.URL+path, nil)))
		return body
	}
	harness.Await(t, "the site gives pollen", func() bool { return bytes.HasPrefix(get("/gossip/v1/pollen"), log.Head().Note) })
	if got := get("/gossip/v1/status"); string(got) != "the site\n" {
		t.Errorf("a route that clients do not need gives %s", got)
	}

	var said bytes.Buffer
	status := cli.Main([]string{
		"pollinate", "--state", filepath.Join(t.TempDir(), "state"), "--keeper", directory.FormatKey(network.Directory.Keeper()),
		"--directory", site.URL + "/gossip", "--relay", site.URL + "/gossip",
	}, nil, &said, &said)
	if status != 0 || !bytes.Contains(said.Bytes(), []byte("proven, let go")) {
		t.Errorf("pollinate exits %d:\n%s", status, &said)
	}
}

func TestTheSitePassesOnCompressionAndNoCookie(t *testing.T) {
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Accept-Encoding") != "gzip" || r.Header.Get("Cookie") != "" {
			t.Errorf("the relay got %v", r.Header)
		}
		w.Header().Set("Content-Encoding", "gzip")
		_, _ = w.Write(squeeze.Gzip([]byte("the directory")))
	}))
	defer relay.Close()
	request, answer := httptest.NewRequest(http.MethodGet, "/gossip/v1/directory", nil), httptest.NewRecorder()
	request.Header = http.Header{"Accept-Encoding": {"gzip"}, "Cookie": {"user=alice"}}
	newSite(relay.Listener.Addr().String()).ServeHTTP(answer, request)
	if answer.Header().Get("Content-Encoding") != "gzip" {
		t.Errorf("the site has unpacked the answer: %q", answer.Body)
	}
}

func TestAnUnfinishedHandInReachesNeitherTheRelayNorTheSitesLog(t *testing.T) {
	var logged bytes.Buffer
	defer log.SetOutput(log.Writer())
	log.SetOutput(&logged)
	var connections atomic.Int64
	relay := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }))
	relay.Config.ConnState = func(net.Conn, http.ConnState) { connections.Add(1) }
	relay.Start()
	site := httptest.NewServer(newSite(relay.Listener.Addr().String()))
	client := must.Get(net.Dial("tcp", site.Listener.Addr().String())).(*net.TCPConn)
	defer client.Close()
	must.Get(fmt.Fprint(client, "POST /gossip/v1/pollinate HTTP/1.1\r\nHost: site\r\nContent-Length: 100\r\n\r\nhalf"))
	must.Do(client.CloseWrite())
	must.Get(io.ReadAll(client))
	site.Close()
	relay.Close()
	if connections.Load() > 0 {
		t.Error("it took one of the connections to the relay")
	}
	if logged.Len() > 0 {
		t.Errorf("the site logged %s", &logged)
	}
}

func TestAClientThatReadsNothingHoldsNoConnectionToTheRelay(t *testing.T) {
	answered := make(chan error, 1)
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		must.Do(http.NewResponseController(w).SetWriteDeadline(time.Now().Add(time.Minute)))
		_, err := w.Write(make([]byte, 64<<20)) // More than all sockets on the way can hold.
		answered <- err
	}))
	defer relay.Close()
	site := httptest.NewServer(newSite(relay.Listener.Addr().String()))
	defer site.Close()
	client := must.Get(net.Dial("tcp", site.Listener.Addr().String()))
	defer client.Close()
	must.Get(fmt.Fprint(client, "GET /gossip/v1/pollen HTTP/1.1\r\nHost: site\r\n\r\n"))
	if err := <-answered; err != nil {
		t.Errorf("the relay could not finish its answer: %v", err)
	}
}

func TestUnfinishedLongHandInsTakeBoundedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := whenComplete(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		rest, sender := io.Pipe()
		defer sender.Close()
		send := func(address int, body io.Reader) (status int) {
			request, answer := httptest.NewRequest(http.MethodPost, "/", body), httptest.NewRecorder()
			request.RemoteAddr = fmt.Sprintf("192.0.2.%d:1", address)
			site.ServeHTTP(answer, request)
			return answer.Code
		}
		var held atomic.Int64
		for _, flood := range []struct{ addresses, room int }{{1, 8}, {200, 64}} {
			for i := range 200 {
				held.Add(1)
				go func() {
					send(i%flood.addresses, io.MultiReader(bytes.NewReader(make([]byte, 20<<10)), rest))
					held.Add(-1)
				}()
			}
			if synctest.Wait(); held.Load() != int64(flood.room) {
				t.Errorf("it holds %d bodies of %d addresses", held.Load(), flood.addresses)
			}
		}
		if status := send(0, bytes.NewReader([]byte("a head"))); status != http.StatusOK {
			t.Errorf("a short hand-in gets %d", status)
		}
	})
}
