// Package sim runs whole networks of real relays and auditors in one process,
// on simulated disks, links and logs. Under testing/synctest an hour of hundreds
// of nodes takes seconds. Its tests check what only a whole network can show.
package sim

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/auditor"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/relay"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// Log is a simulated log with its place in the directory.
type Log struct {
	*simlog.Log
	// HeadsPerHour is zero for the default.
	HeadsPerHour int
	// NoURL keeps auditors from polling the log.
	NoURL bool
}

// Network is a running simulation.
type Network struct {
	*hosttest.Cluster
	// Prepare, if set, may change each node's Env before the node is built.
	Prepare func(*host.Env)

	t       testing.TB
	hosts   simlog.Hosts
	clients atomic.Uint32

	mu    sync.Mutex
	nodes map[string]*Node
}

// Node is the latest life of a node. One of Relay and Auditor is set.
type Node struct {
	Env     host.Env
	Relay   *relay.Relay
	Auditor *auditor.Auditor
	handler http.Handler
}

// New makes a network of relay-0, relay-1, ... and auditor-0, ..., not yet running.
func New(t testing.TB, relays, auditors int, logs ...Log) *Network {
	n := &Network{t: t, hosts: simlog.Hosts{}, nodes: map[string]*Node{}}
	var configs []head.LogConfig
	for i, log := range logs {
		name := fmt.Sprintf("log-%d.test", i)
		config := head.LogConfig{Origin: log.Origin(), Key: log.Key(), API: log.API(), HeadsPerHour: log.HeadsPerHour}
		if !log.NoURL {
			config.URL = "http://" + name + "/"
		}
		n.hosts[name], configs = log.Log, append(configs, config)
	}
	n.Cluster = hosttest.New(t, relays, auditors, configs...)
	return n
}

// Names lists the nodes of a role, in ring order.
func (n *Network) Names(role directory.Role) (names []string) {
	nodes := n.Directory().Relays()
	if role == directory.Auditor {
		nodes = n.Directory().Auditors()
	}
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}

// Boot starts or restarts a node on the disk that it has.
func (n *Network) Boot(name string) {
	listed, _ := n.Directory().Node(name)
	n.Start(name, func(env host.Env) func(context.Context) {
		env.LogClient = &http.Client{Transport: n.hosts.Transport(name)}
		if n.Prepare != nil {
			n.Prepare(&env)
		}
		node := &Node{Env: env}
		var run func(context.Context)
		if listed.Role == directory.Relay {
			node.Relay = relay.New(env)
			node.handler, run = node.Relay.Handler(), node.Relay.Run
		} else {
			node.Auditor = auditor.New(env)
			node.handler, run = node.Auditor.Handler(), node.Auditor.Run
		}
		n.mu.Lock()
		defer n.mu.Unlock()
		n.nodes[name] = node
		return run
	})
}

// BootAll starts every node, and waits until all are ready and have polled.
func (n *Network) BootAll() {
	n.t.Helper()
	names := append(n.Names(directory.Relay), n.Names(directory.Auditor)...)
	for _, name := range names {
		n.Boot(name)
	}
	n.Within(time.Minute, "every node is ready", Every(names, func(name string) bool { return n.Status(name).Ready }))
	time.Sleep(time.Second)
}

// Node returns the latest life of a node.
func (n *Network) Node(name string) *Node {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.nodes[name]
}

// Within waits until holds is true, and returns how long that took.
func (n *Network) Within(limit time.Duration, what string, holds func() bool) time.Duration {
	n.t.Helper()
	start := time.Now()
	for !holds() {
		if time.Since(start) > limit {
			n.t.Fatalf("not within %v: %s", limit, what)
		}
		time.Sleep(max(100*time.Millisecond, time.Since(start)/50))
	}
	return time.Since(start)
}

// Every makes a condition that holds once it holds for each name.
func Every(names []string, holds func(name string) bool) func() bool {
	return func() bool {
		for _, name := range names {
			if !holds(name) {
				return false
			}
		}
		return true
	}
}

// Open verifies a checkpoint.
func (n *Network) Open(note []byte) head.Head {
	n.t.Helper()
	h, err := n.Directory().Logs().Open(note)
	if err != nil {
		n.t.Fatal(err)
	}
	return h
}

// NewClient returns an address that no client had before.
func (n *Network) NewClient() netip.Addr { return Client(1<<23 + int(n.clients.Add(1))) }

// Client returns the address of the client with a number.
func Client(i int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(i >> 16), byte(i >> 8), byte(i)})
}

// HandIn gives a relay one head, as intake does once it has verified it.
func (n *Network) HandIn(name string, client netip.Addr, h head.Head) api.Result {
	return n.HandInAll(name, client, h)[0]
}

// HandInAll is HandIn for one client's heads.
func (n *Network) HandInAll(name string, client netip.Addr, heads ...head.Head) []api.Result {
	results, _ := n.Node(name).Relay.Admit(context.Background(), intake.HandIn{Client: client, Heads: heads})
	return results
}

// Visit has a client hand in nothing that is new.
func (n *Network) Visit(name string, client netip.Addr) { n.HandInAll(name, client) }

// Crowd has count new clients visit a relay.
func (n *Network) Crowd(name string, count int) {
	for range count {
		n.Visit(name, n.NewClient())
	}
}

// Traffic sends each of the relays perSecond new clients a second, until the test ends.
func (n *Network) Traffic(relays []string, perSecond int) {
	ctx := n.t.Context()
	go func() {
		for clock.Sleep(ctx, time.Second) {
			for _, name := range relays {
				n.Crowd(name, perSecond)
			}
		}
	}()
}

// Request calls a node's HTTP API.
func (n *Network) Request(name, method, target string, body []byte) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	n.Node(name).handler.ServeHTTP(recorder, httptest.NewRequestWithContext(context.Background(), method, target, bytes.NewReader(body)))
	return recorder
}

// Get decodes a node's JSON answer, and reports whether it answered 200.
func (n *Network) Get(name, target string, answer any) bool {
	recorder := n.Request(name, http.MethodGet, target, nil)
	return recorder.Code == http.StatusOK && json.Unmarshal(recorder.Body.Bytes(), answer) == nil
}

// Status is a node's status.
func (n *Network) Status(name string) (status api.Status) {
	n.Get(name, "/v1/status", &status)
	return status
}

// Verdict is an auditor's verdict on h, or "" if it does not show h.
func (n *Network) Verdict(name string, h head.Head) string {
	for after := ""; ; {
		var page api.Heads
		n.Get(name, fmt.Sprintf("/v1/heads?origin=%s&size=%d&after=%s", url.QueryEscape(h.Origin()), h.Size(), after), &page)
		for _, held := range page.Heads {
			if strings.HasPrefix(held.Checkpoint, string(h.Text())) && n.Open([]byte(held.Checkpoint)).ID() == h.ID() {
				return held.Verdict
			}
		}
		if after = page.Next; after == "" {
			return ""
		}
	}
}
