package clients

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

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

const threeMonths = 90 * 24 * time.Hour

// world is a new network, and a log that is much older.
type world struct {
	*localnet.Network
	t           *testing.T
	dir, keeper string
	log         *simlog.Log
}

func newWorld(t *testing.T) *world {
	return worldOf(t, simlog.Config{Origin: "example.com/log", Size: 1_000_000_100, Rate: 50, Interval: time.Hour}, 0)
}

func worldOf(t *testing.T, log simlog.Config, withholding time.Duration) *world {
	w := &world{t: t, dir: t.TempDir(), log: simlog.New(log)}
	server := httptest.NewServer(w.log)
	t.Cleanup(server.Close)
	w.Network = harness.Start(t, localnet.Config{
		Dir: w.dir, Relays: 4, Auditors: 3, Logs: []head.LogConfig{{Origin: w.log.Origin(), Key: w.log.Key(), URL: server.URL}},
		Timing: directory.Timing{Tick: 250 * time.Millisecond, Poll: 500 * time.Millisecond, Withholding: withholding},
	})
	w.keeper = directory.FormatKey(w.Directory.Keeper())
	for _, relay := range w.Relays {
		harness.Await(t, relay.Name+" has pollen", func() bool { return bytes.HasPrefix(get(t, relay.URL+api.PollenPath), w.log.Head().Note) })
	}
	return w
}

// crowd sends each relay about 50 new clients a second.
func (w *world) crowd() {
	var running sync.WaitGroup
	w.t.Cleanup(running.Wait)
	heads := [][]byte{w.log.Head().Note}
	for i, relay := range w.Relays {
		running.Go(func() {
			for number := i; clock.Sleep(w.t.Context(), 20*time.Millisecond); number += len(w.Relays) {
				_, _ = w.As(number, relay).Submit(w.t.Context(), heads)
			}
		})
	}
}

func (w *world) oldHead() simlog.Head { return w.log.HeadAt(time.Now().Add(-threeMonths)) }

// oldFork is beyond any mirror, so only a ticket can bring its evidence. The log
// has disguised it as the end of one head and the start of another.
func (w *world) oldFork() simlog.Head {
	size := w.oldHead().Size + 1_000_003
	return w.log.Fork("old", size-5).Sign(size, "", "— x AAAAAAAA", "", w.log.Origin(), "1", head.Hash{}.String())
}

func (w *world) awaitForkEverywhere() {
	w.t.Helper()
	for _, node := range w.Nodes() {
		harness.Await(w.t, node.Name+" has the fork", func() bool {
			var page api.Forks
			return node.Get(w.t.Context(), "/v1/forks", &page) == nil && len(page.Forks) > 0
		})
	}
	for _, relay := range w.Relays {
		harness.Await(w.t, relay.Name+" tells its clients", func() bool {
			request := must.Get(http.NewRequestWithContext(w.t.Context(), http.MethodPost, relay.URL+api.PollinatePath+"?pollen=1", bytes.NewReader(w.log.Head().Note)))
			_, answer := harness.Do(http.DefaultClient, request)
			return bytes.Contains(answer, []byte(`"forked"`))
		})
	}
}

func (w *world) path(name string) string { return filepath.Join(w.dir, name) }

func (w *world) write(name string, data []byte) string {
	must.Do(os.WriteFile(w.path(name), data, 0o600))
	return w.path(name)
}

// run runs a command, which must end with the status and print the words.
func (w *world) run(status int, want string, args ...string) string {
	w.t.Helper()
	var out strings.Builder
	if got := cli.Main(args, strings.NewReader(""), &out, &out); got != status || !strings.Contains(out.String(), want) {
		w.t.Fatalf("%q: exit %d, want %d and %q; it printed:\n%s", args, got, status, want, &out)
	}
	return out.String()
}

func get(t *testing.T, url string) []byte {
	_, body := harness.Do(http.DefaultClient, must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)))
	return body
}

// handOver gives the directory to a new keeper, who removes the last auditor.
func (w *world) handOver() {
	w.t.Helper()
	logs := w.write("logs.toml", must.Get(head.FormatLogs(w.Directory.Logs().Configs())))
	next := strings.TrimSpace(w.run(0, "", "directory", "init", "--dir", w.path("next"), "--logs", logs))
	spec := must.Get(directory.ParseSource("source", []byte(w.run(0, "", "directory", "handover", "--dir", w.dir, "--to", next))))
	spec.Nodes = spec.Nodes[:len(spec.Nodes)-1]
	w.write("next/directory.toml", must.Get(spec.Source()))
	w.run(0, "Signed", "directory", "sign", "--force", "--dir", w.path("next")) // It leaves two auditors.
	w.run(0, "has the directory", "directory", "push", "--force", "--dir", w.path("next"), w.Auditors[0].URL)
	for _, relay := range w.Relays {
		harness.Await(w.t, relay.Name+" follows the new keeper", func() bool { return bytes.Contains(get(w.t, relay.URL+"/v1/directory"), []byte(next)) })
	}
}
