// Package tessera tests real node processes against Tessera, a log that is in
// production use, with its POSIX driver and its own witness client.
package tessera

import (
	"bytes"
	"context"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/transparency-dev/tessera"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// The tests check what happens, not how fast, so they wait generously.
const patience = 90 * time.Second

var binary string

// TestMain builds the product in its own module, with its own versions of libraries.
func TestMain(m *testing.M) {
	dir := must.Get(os.MkdirTemp("", "treepollen"))
	defer os.RemoveAll(dir)
	binary = filepath.Join(dir, "treepollen")
	build := exec.Command("go", "build", "-C", "../..", "-o", binary, "./cmd/treepollen")
	build.Stderr = os.Stderr
	must.Do(build.Run())
	m.Run()
}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out before %s", what)
		}
	}
}

type network struct {
	*localnet.Network
	t       *testing.T
	logs    string // the logs file
	clients int
}

func startNetwork(t *testing.T, log head.LogConfig) *network {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	n, logs := &network{t: t, logs: filepath.Join(t.TempDir(), "logs.toml")}, []head.LogConfig{log}
	must.Do(os.WriteFile(n.logs, must.Get(head.FormatLogs(logs)), 0o600))
	timing := directory.Timing{Tick: 100 * time.Millisecond, Poll: 250 * time.Millisecond}
	n.Network = must.Get(localnet.Start(ctx, localnet.Config{Binary: binary, Dir: t.TempDir(), Relays: 3, Auditors: 3, Logs: logs, Timing: timing}))
	t.Cleanup(n.Stop)
	return n
}

func (n *network) open(checkpoint []byte) head.Head {
	return must.Get(n.Directory.Logs().Open(checkpoint))
}

func (n *network) status(node *localnet.Node) api.LogStatus {
	status := api.Status{Logs: []api.LogStatus{{}}}
	_ = node.Get(n.t.Context(), "/v1/status", &status) // A node that is down has an empty status.
	return status.Logs[0]
}

func (n *network) awaitSize(size int64) {
	n.t.Helper()
	for _, auditor := range n.Auditors {
		await(n.t, auditor.Name+" follows the log", func() bool { return n.status(auditor).Size == size })
	}
}

// handIn has a new client give a relay one checkpoint.
func (n *network) handIn(checkpoint []byte) {
	n.t.Helper()
	n.clients++
	await(n.t, "the head is durable", func() bool {
		results, _ := n.As(n.clients, n.Relays[0]).Submit(n.t.Context(), [][]byte{checkpoint})
		return results[0].Status == client.Durable
	})
}

// awaitProof waits until every auditor has evidence against a checkpoint, and
// has the verify command check it.
func (n *network) awaitProof(checkpoint []byte) {
	n.t.Helper()
	for _, auditor := range n.Auditors {
		verify := exec.CommandContext(n.t.Context(), binary, "verify", "--logs", n.logs, "-")
		await(n.t, auditor.Name+" proves the fork", func() bool {
			e, err := auditor.EvidenceAgainst(n.t.Context(), n.Directory.Logs(), n.open(checkpoint))
			if err == nil {
				verify.Stdin = bytes.NewReader(must.Get(e.MarshalJSON()))
			}
			return err == nil
		})
		if output, err := verify.CombinedOutput(); err != nil {
			n.t.Fatalf("verify refuses the evidence of %s: %v\n%s", auditor.Name, err, output)
		}
	}
}

func (n *network) vkey(auditor *localnet.Node) string {
	listed, _ := n.Directory.Node(auditor.Name)
	return head.CosignerKey(listed.Name, listed.Key)
}

// witnessed makes a log need the cosignatures of all the given auditors.
func (n *network) witnessed(options *tessera.AppendOptions, auditors ...*localnet.Node) *tessera.AppendOptions {
	group := tessera.WitnessGroup{N: len(auditors)}
	for _, auditor := range auditors {
		group.Components = append(group.Components, must.Get(tessera.NewWitness(n.vkey(auditor), must.Get(url.Parse(auditor.URL)))))
	}
	return options.WithWitnesses(group, nil)
}
