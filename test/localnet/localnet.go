// Package localnet runs a small network of real nodes, with real sockets and
// disks, inside a test's own process. It is for tests of what stands in front
// of a relay.
package localnet

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/daemon"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/nodedir"
	"keelstone.example/treepollen/internal/procs"
)

// Tick is the tick of the network's mix.
const Tick = 100 * time.Millisecond

// A Network is three relays and an auditor. All trust a proxy at 127.0.0.1.
type Network struct {
	t              *testing.T
	Relay, Auditor string // URLs
}

// Start returns once every node is ready. The nodes stop when the test ends.
func Start(t *testing.T, logs ...head.LogConfig) *Network {
	t.Helper()
	const relays = 3
	port, err := procs.FreePorts((relays + 1) * nodedir.PortsPerNode)
	Check(t, err)
	places, err := nodedir.Loopback(relays, 1, port)
	Check(t, err)
	members, err := nodedir.InitNetwork(nodedir.Network{
		Dir:            filepath.Join(t.TempDir(), "network"),
		Logs:           logs,
		Timing:         directory.Timing{Tick: Tick, Poll: 2 * Tick, Grace: 5 * Tick},
		TrustedProxies: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")},
		Nodes:          places,
	})
	Check(t, err)

	var nodes sync.WaitGroup
	t.Cleanup(nodes.Wait)
	for _, member := range members {
		nodes.Go(func() {
			if err := daemon.Run(t.Context(), member.Dir, daemon.Options{Log: t.Output()}); err != nil {
				t.Errorf("%s: %v", member.Name, err)
			}
		})
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, member := range members {
		Check(t, procs.WaitReady(ctx, member.URL))
	}
	return &Network{t: t, Relay: members[0].URL, Auditor: members[relays].URL}
}

// AskAuditor returns the auditor's answer at a path.
func (n *Network) AskAuditor(path string) []byte {
	n.t.Helper()
	request, err := http.NewRequest(http.MethodGet, n.Auditor+path, nil)
	Check(n.t, err)
	status, answer := Do(n.t, http.DefaultClient, request)
	if status != http.StatusOK {
		n.t.Fatalf("%s: %d %s", path, status, answer)
	}
	return answer
}

// AuditorHolds reports whether the auditor lists a checkpoint in canonical form.
func (n *Network) AuditorHolds(h head.Head) bool {
	n.t.Helper()
	answer := n.AskAuditor(fmt.Sprintf("/v1/heads?origin=%s&size=%d", url.QueryEscape(h.Origin()), h.Size()))
	var list api.Heads
	Check(n.t, json.Unmarshal(answer, &list))
	return slices.ContainsFunc(list.Heads, func(held api.HeldHead) bool { return held.Checkpoint == string(h.Bytes()) })
}

// Eventually fails the test unless done comes true within a minute.
func Eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for start := time.Now(); !done(); time.Sleep(Tick / 2) {
		if time.Since(start) > time.Minute {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// Do sends a request and reads the whole answer.
func Do(t *testing.T, client *http.Client, request *http.Request) (status int, answer []byte) {
	t.Helper()
	response, err := client.Do(request)
	Check(t, err)
	defer response.Body.Close()
	answer, err = io.ReadAll(response.Body)
	Check(t, err)
	return response.StatusCode, answer
}

// Check ends the test on an error.
func Check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
