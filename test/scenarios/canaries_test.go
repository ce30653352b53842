package scenarios_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/test/harness"
)

// behindProxy gives a relay that trusts loopback the proxy that check expects of it.
func behindProxy(t *testing.T, relay *localnet.Node) string {
	proxy := httptest.NewServer(httputil.NewSingleHostReverseProxy(must.Get(url.Parse(relay.URL))))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

func TestCanariesNameTheRelayThatDrops(t *testing.T) {
	log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 100})
	server := httptest.NewServer(log)
	defer server.Close()
	network := must.Get(localnet.Start(t.Context(), localnet.Config{
		Binary: filepath.Join(bin, "treepollen"), Dir: t.TempDir(), Relays: 4, Auditors: 2, Timing: directory.Timing{Tick: 100 * time.Millisecond},
		Logs: []head.LogConfig{{Origin: log.Origin(), Key: log.Key(), URL: server.URL}},
	}))
	defer network.Stop()
	var clients sync.WaitGroup
	defer clients.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for _, relay := range network.Relays {
		clients.Go(func() {
			for client := 0; clock.Sleep(ctx, 20*time.Millisecond); client++ {
				_, _ = network.As(client, relay).Submit(ctx, [][]byte{log.Head().Note}) // They are only the crowd.
			}
		})
	}
	allSee := func(state api.Outlook, relays int) func() bool {
		return func() bool {
			return !slices.ContainsFunc(network.Auditors, func(auditor *localnet.Node) bool {
				var status api.Status
				return auditor.Get(ctx, "/v1/status", &status) != nil || len(status.Relays(state)) != relays
			})
		}
	}
	awaitOutput := func(want string, passes bool, args ...string) {
		t.Helper()
		harness.Await(t, args[0]+" says "+want, func() bool {
			output, err := exec.Command(filepath.Join(bin, "treepollen"), args...).CombinedOutput()
			return strings.Contains(string(output), want) && (err == nil) == passes
		})
	}
	awaitPage := func(url, want string) {
		t.Helper()
		harness.Await(t, url+" says "+want, func() bool {
			_, page := harness.Do(http.DefaultClient, must.Get(http.NewRequestWithContext(ctx, http.MethodGet, url, nil)))
			return strings.Contains(string(page), want)
		})
	}
	liar, honest, auditor := network.Relays[0], network.Relays[1], network.Auditors[0]
	keeper := directory.FormatKey(network.Directory.Keeper())
	harness.Await(t, "all relays are timed", allSee(api.OnTime, 4))
	awaitOutput("finds that heads get out", true, "check", "--keeper", keeper, behindProxy(t, liar))

	must.Do(liar.Stop())
	malice := filepath.Join(t.TempDir(), "malice.json")
	must.Do(os.WriteFile(malice, []byte(`{"Behave": ["ack-and-drop"]}`), 0o600))
	dropper := exec.Command(filepath.Join(bin, "pollenrig"), "node", "--behave", malice, liar.Dir)
	must.Do(dropper.Start())
	defer func() { _, _ = dropper.Process.Kill(), dropper.Wait() }()

	harness.Await(t, "one relay is blamed", allSee(api.Dropping, 1))
	awaitOutput("FAIL  canaries", false, "check", "--keeper", keeper, behindProxy(t, liar))
	awaitOutput("finds that heads get out", true, "check", "--keeper", keeper, behindProxy(t, honest))
	awaitOutput("PROBLEM: "+api.Drops, true, "status", auditor.URL)
	awaitPage(auditor.URL, "at "+liar.Name+" would not come out")
	awaitPage(auditor.Metrics, `treepollen_relay_drops{relay="`+liar.Name+`"} 1`)
	awaitPage(honest.URL, "Heads get out.")
	awaitPage(strings.TrimSuffix(honest.Metrics, "metrics"), "Backlog: ")
}
