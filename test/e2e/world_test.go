// Package e2e tests the product as its users run it: real processes, sockets
// and disks, with simulated logs and clients.
package e2e

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/test/harness"
)

func TestMain(m *testing.M) {
	// These tests mostly wait, so two cores can run several. The command line still overrides this.
	testing.Init()
	must.Do(flag.Set("test.parallel", "6"))
	defer removeReleases()
	harness.Main(m)
}

// quiet is how long a test watches for something that must not happen: many
// ticks, and longer than a lease.
const quiet = 8 * time.Second

var timing = directory.Timing{Tick: 250 * time.Millisecond, Poll: 500 * time.Millisecond, Lease: 6 * time.Second}

type world struct {
	*localnet.Network
	t       *testing.T
	dir     string
	log     *simlog.Log
	clients atomic.Int64
}

func newWorld(t *testing.T, relays, auditors int) *world {
	t.Helper()
	t.Parallel()
	log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1_000_000_100})
	server := httptest.NewServer(log)
	t.Cleanup(server.Close)
	w := worldOf(t, relays, auditors, log, head.LogConfig{Origin: log.Origin(), Key: log.Key(), URL: server.URL + "/"})
	w.awaitMirrors()
	return w
}

// worldOf starts a network for any logs. Methods that need one log use log.
func worldOf(t *testing.T, relays, auditors int, log *simlog.Log, logs ...head.LogConfig) *world {
	t.Helper()
	w := &world{t: t, dir: t.TempDir(), log: log}
	must.Do(os.WriteFile(filepath.Join(w.dir, "logs.toml"), must.Get(head.FormatLogs(logs)), 0o600))
	w.Network = harness.Start(t, localnet.Config{
		Dir: filepath.Join(w.dir, "network"), Relays: relays, Auditors: auditors, Logs: logs, Timing: timing,
	})
	return w
}

func (w *world) await(what string, holds func() bool) {
	w.t.Helper()
	harness.Await(w.t, what, holds)
}

// awaitMirrors waits until the log's present head is settled everywhere.
func (w *world) awaitMirrors() {
	w.t.Helper()
	current := w.log.Head()
	for _, node := range w.Nodes() {
		w.await(node.Name+" has the log's head", func() bool {
			var status api.Status
			return node.Get(w.t.Context(), "/v1/status", &status) == nil && status.Logs[0].Size == current.Size && w.lists(node, current)
		})
	}
	for _, relay := range w.Relays {
		w.await(relay.Name+" hands out the log's head", func() bool {
			return bytes.HasPrefix(w.body(relay, "/v1/pollen"), current.Note)
		})
	}
}

func (w *world) body(node *localnet.Node, target string) []byte {
	_, answer := harness.Do(http.DefaultClient, must.Get(http.NewRequestWithContext(w.t.Context(), http.MethodGet, node.URL+target, nil)))
	return answer
}

func (w *world) open(h simlog.Head) head.Head { return must.Get(w.Directory.Logs().Open(h.Note)) }

// handInAs has a client hand in one head at one relay.
func (w *world) handInAs(number int, relay *localnet.Node, h simlog.Head) string {
	results, _ := w.As(number, relay).Submit(w.t.Context(), [][]byte{h.Note})
	return results[0].Status
}

func (w *world) newClient() int { return int(w.clients.Add(1)) }

// acknowledged hands h in until the relay takes it, as a client would.
func (w *world) acknowledged(number int, relay *localnet.Node, h simlog.Head) {
	w.t.Helper()
	w.await(relay.Name+" acknowledges the head", func() bool { return w.handInAs(number, relay, h) == client.Durable })
}

// traffic sends each relay about 50 new clients a second, with a settled head.
func (w *world) traffic(relays ...*localnet.Node) {
	var running sync.WaitGroup
	w.t.Cleanup(running.Wait)
	common := w.log.Head()
	for _, relay := range relays {
		running.Go(func() {
			for clock.Sleep(w.t.Context(), 20*time.Millisecond) {
				w.handInAs(w.newClient(), relay, common)
			}
		})
	}
}

func isHead(h simlog.Head) func(api.HeldHead) bool {
	return func(held api.HeldHead) bool { return held.Checkpoint == string(h.Note) }
}

// feed returns a node's public heads, or none while it does not answer.
func (w *world) feed(node *localnet.Node) []api.HeldHead {
	var page api.Heads
	_ = node.Get(w.t.Context(), "/v1/feed", &page)
	return page.Heads
}

func (w *world) lists(node *localnet.Node, h simlog.Head) bool {
	return slices.ContainsFunc(w.feed(node), isHead(h))
}

func (w *world) verdict(auditor *localnet.Node, h simlog.Head) string {
	var page api.Heads
	_ = auditor.Get(w.t.Context(), fmt.Sprintf("/v1/heads?origin=%s&size=%d", url.QueryEscape(w.log.Origin()), h.Size), &page)
	if i := slices.IndexFunc(page.Heads, isHead(h)); i >= 0 {
		return page.Heads[i].Verdict
	}
	return ""
}

func (w *world) awaitVerdict(h simlog.Head, want string) {
	w.t.Helper()
	for _, auditor := range w.Auditors {
		w.await(auditor.Name+" finds the head "+want, func() bool { return w.verdict(auditor, h) == want })
	}
}

// awaitProof waits until every auditor has evidence that the verify command accepts.
func (w *world) awaitProof(h simlog.Head) {
	w.t.Helper()
	w.awaitVerdict(h, api.Conflicting)
	for _, auditor := range w.Auditors {
		var encoded []byte
		w.await(auditor.Name+" proves the fork", func() bool {
			e, err := auditor.EvidenceAgainst(w.t.Context(), w.Directory.Logs(), w.open(h))
			if err == nil {
				encoded = must.Get(e.MarshalJSON())
			}
			return err == nil
		})
		if output, err := w.command(encoded, "verify", "--logs", "logs.toml", "-"); err != nil {
			w.t.Fatalf("verify refuses the evidence of %s: %v\n%s", auditor.Name, err, output)
		}
	}
}

func (w *world) command(input []byte, args ...string) (string, error) {
	command := exec.CommandContext(w.t.Context(), must.Get(os.Executable()), args...)
	command.Dir, command.Stdin = w.dir, bytes.NewReader(input)
	output, err := command.CombinedOutput()
	return string(output), err
}

// onDisk reports whether any file of a node has the head's root, raw or in base64.
// The store's newest writes lie uncompressed in its write-ahead log.
func onDisk(node *localnet.Node, h simlog.Head) (found bool) {
	must.Do(filepath.WalkDir(node.Dir, func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path) // Folders have none, and files come and go.
		found = found || bytes.Contains(content, h.Root[:]) || bytes.Contains(content, []byte(h.Root.String()))
		return nil
	}))
	return found
}

func wipe(node *localnet.Node) { must.Do(os.RemoveAll(filepath.Join(node.Dir, "data"))) }

func (w *world) restart(nodes ...*localnet.Node) {
	for _, node := range nodes {
		must.Do(node.Start())
	}
	for _, node := range nodes {
		ctx, cancel := context.WithTimeout(w.t.Context(), harness.Patience)
		must.Do(node.Ready(ctx))
		cancel()
	}
}

// ring returns the other relays in the order in which they follow one.
func (w *world) ring(relay *localnet.Node) (others []*localnet.Node) {
	for _, listed := range w.Directory.After(relay.Name, directory.Relay) {
		others = append(others, w.Relays[slices.IndexFunc(w.Relays, func(n *localnet.Node) bool { return n.Name == listed.Name })])
	}
	return others
}
