package nginx

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/command/cli"
	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/test/harness"
)

const siteRelays = 3

// balanced is a network whose first relays stand behind one nginx.
type balanced struct {
	*localnet.Network
	t                *testing.T
	dir, keeper, url string
	log              *simlog.Log
	heads            atomic.Int64
}

func TestThreeRelaysBehindOneURL(t *testing.T) {
	nginx := findNginx(t)
	b := &balanced{t: t, dir: t.TempDir(), log: simlog.New(simlog.Config{Origin: "site.example/log", Size: 10_000_000})}
	server := httptest.NewServer(b.log)
	t.Cleanup(server.Close)
	b.Network = harness.Start(t, localnet.Config{
		Dir: b.dir, Relays: siteRelays + 2, Auditors: 1, Timing: timing, Logs: []head.LogConfig{{Origin: b.log.Origin(), Key: b.log.Key(), URL: server.URL}},
	})
	b.keeper = directory.FormatKey(b.Directory.Keeper())
	const line = "server 127.0.0.1:7000 max_conns=850 max_fails=0;"
	var lines string
	for _, relay := range b.Relays[:siteRelays] {
		lines += strings.Replace(line, "127.0.0.1:7000", strings.TrimPrefix(relay.URL, "http://"), 1)
	}
	b.url, _ = startSite(t, nginx, "", line, lines)
	b.crowdTheOthers()

	b.wantCommand(1, "do not share a url in the directory", "check", "--keeper", b.keeper, b.url)
	b.shareTheURL()
	b.wantCanariesOnTime()
	b.wantCommand(0, "3 relays answer here", "check", "--keeper", b.keeper, b.url)
	busy := b.Relays[siteRelays]
	b.wantCommand(0, "0% got 503", "check", "--keeper", b.keeper, b.url, "--metrics", busy.Metrics)
	b.wantTicketsToWork()
	b.wantCacheHeaders()
	b.wantRestartsToFailNoHandIn()
	must.Do(b.Relays[1].Stop())
	b.wantCommand(1, b.Relays[1].Name+" has this URL, and never answers", "check", "--keeper", b.keeper, b.url)
	b.wantCommand(1, "NOT READY", "directory", "status", "--dir", b.dir)
}

func (b *balanced) wantCommand(status int, words string, args ...string) {
	b.t.Helper()
	var out strings.Builder
	if got := cli.Main(args, strings.NewReader(""), &out, &out); got != status || !strings.Contains(out.String(), words) {
		b.t.Fatalf("%q: exit %d, want %d and %q; it printed:\n%s", args, got, status, words, &out)
	}
}

// crowdTheOthers closes rounds, which the site cannot do alone.
func (b *balanced) crowdTheOthers() {
	var running sync.WaitGroup
	b.t.Cleanup(running.Wait)
	for _, relay := range b.Relays[siteRelays:] {
		running.Go(func() {
			for number := 0; clock.Sleep(b.t.Context(), 10*time.Millisecond); number++ {
				_, _ = b.As(number, relay).Submit(b.t.Context(), [][]byte{b.log.Head().Note})
			}
		})
	}
}

func (b *balanced) shareTheURL() {
	path := filepath.Join(b.dir, "directory.toml")
	source := must.Get(os.ReadFile(path))
	for _, relay := range b.Relays[:siteRelays] {
		source = bytes.Replace(source, []byte(relay.URL), []byte(b.url), 1)
	}
	must.Do(os.WriteFile(path, source, 0o600))
	b.wantCommand(0, "relay-1, relay-2, relay-3.", "directory", "sign", "--unsigned", "--dir", b.dir)
	b.wantCommand(0, "has the directory", "directory", "push", "--dir", b.dir, b.Auditors[0].URL)
	b.wantCommand(0, "All 6 nodes are ready", "directory", "status", "--dir", b.dir, "--wait", harness.Patience.String())
}

// wantCanariesOnTime outlasts what the auditor found at the former URLs.
func (b *balanced) wantCanariesOnTime() {
	isAmiss := func() bool {
		var status api.Status
		must.Do(b.Auditors[0].Get(b.t.Context(), "/v1/status", &status))
		return len(status.Relays(api.OnTime)) < len(b.Relays)
	}
	harness.Await(b.t, "all relays are on time", func() bool { return !isAmiss() })
	harness.Never(b.t, "a canary is refused", 50*timing.Tick, isAmiss)
}

// oldHead is new to the network each time.
func (b *balanced) oldHead() []byte {
	n := b.heads.Add(1)
	return b.log.SignAt(1000+n, time.Now().Add(-time.Duration(24+n%997)*time.Hour)).Note
}

func (b *balanced) visitor(number int) client.Relays {
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, byte(number>>8), byte(number))}}
	return client.Relays{URLs: []string{b.url}, HTTP: &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}}}
}

func (b *balanced) wantTicketsToWork() {
	var clients sync.WaitGroup
	for number := 1; number <= 12; number++ {
		clients.Go(func() {
			c := must.Get(client.Open(client.Config{Keeper: b.keeper, Relays: b.visitor(number)}))
			must.Do(c.Add(must.Get(c.OpenHeld(b.t.Context(), b.oldHead()))))
			if outcomes, err := c.Pollinate(b.t.Context()); err != nil || outcomes[0].CoveredBy.IsZero() {
				b.t.Errorf("client %d: %q, %v", number, outcomes[0].Cause, err)
			}
		})
	}
	clients.Wait()
}

func (b *balanced) wantCacheHeaders() {
	for route, isCached := range map[string]bool{api.PollenPath: true, "/v1/forks?brief=1": true, "/v1/directory": true, "/v1/directory?after=9": false, api.CheckPath: false} {
		response, err := http.Get(b.url + route)
		must.Do(err)
		must.Do(response.Body.Close())
		if header := response.Header; strings.HasPrefix(header.Get("Cache-Control"), "public") != isCached || header.Get("ETag")+header.Get("Last-Modified") != "" {
			b.t.Errorf("%s has the header %v", route, header)
		}
	}
}

func (b *balanced) wantRestartsToFailNoHandIn() {
	ctx, stop := context.WithCancel(b.t.Context())
	var visiting sync.WaitGroup
	defer visiting.Wait()
	defer stop()
	var visits atomic.Int64
	for range 8 {
		visiting.Go(func() {
			for clock.Sleep(ctx, 20*time.Millisecond) {
				number := int(visits.Add(1))
				results, err := b.visitor(number).Submit(b.t.Context(), [][]byte{b.oldHead(), b.log.Head().Note})
				if got := fmt.Sprint(results[0].Status, " ", results[1].Status); got != "durable durable" {
					b.t.Errorf("hand-in %d: %s, %v", number, got, err)
				}
			}
		})
	}
	for _, relay := range b.Relays[:siteRelays] {
		goal := visits.Load() + 50
		harness.Await(b.t, "clients come", func() bool { return visits.Load() > goal })
		must.Do(relay.Stop())
		must.Do(relay.Start())
		must.Do(relay.Ready(ctx))
	}
	b.t.Logf("%d hand-ins", visits.Load())
}
