// Package hosttest runs many nodes in one process, on in-memory disks and an
// in-memory network. It is meant to run under testing/synctest.
package hosttest

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/machine/peer/peertest"
	"keelstone.example/treepollen/internal/shared/directory"
)

// Cluster is a directory and the machines of its nodes.
type Cluster struct {
	// Net delays each message by 2 ms unless changed.
	Net *peertest.Network
	// Logs carries the nodes' requests to logs. By default they all fail.
	Logs http.RoundTripper

	t         testing.TB
	mu        sync.Mutex
	directory *directory.Directory
	disks     map[string]*kv.Memory
	running   map[string]*process
	usedKeys  sync.Map
	stopped   sync.WaitGroup
}

type process struct {
	env      host.Env
	endpoint *peertest.Endpoint
	stop     context.CancelFunc
}

// Key is the private key of the node called name.
func Key(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}

// Node is the directory entry of the node called name.
func Node(name string, role directory.Role) directory.Node {
	return directory.Node{Name: name, Role: role, Key: publicKey(name), Addr: name + ".test:1", URL: "http://" + name + ".test"}
}

func publicKey(name string) ed25519.PublicKey { return ed25519.PublicKey(Key(name)[ed25519.SeedSize:]) }

// New makes a cluster of relay-0, relay-1, ... and auditor-0, ..., none running.
func New(t testing.TB, relays, auditors int, logs ...head.LogConfig) *Cluster {
	c := &Cluster{
		Net: &peertest.Network{Delay: 2 * time.Millisecond}, Logs: noLogs{},
		t: t, disks: map[string]*kv.Memory{}, running: map[string]*process{},
	}
	spec := directory.Spec{Serial: 1, Salt: "simulation", Predictable: true, Logs: logs}
	for i := range relays {
		spec.Nodes = append(spec.Nodes, Node(fmt.Sprint("relay-", i), directory.Relay))
	}
	for i := range auditors {
		spec.Nodes = append(spec.Nodes, Node(fmt.Sprint("auditor-", i), directory.Auditor))
	}
	c.sign(spec)
	t.Cleanup(c.Close)
	return c
}

func (c *Cluster) sign(spec directory.Spec) *directory.Directory {
	signed, err := directory.Sign(spec, Key("keeper"))
	if err != nil {
		c.t.Fatal(err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.directory = signed
	return signed
}

// Directory is the newest directory, which nodes get when they start.
func (c *Cluster) Directory() *directory.Directory {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.directory
}

// Amend signs the next directory. Running nodes see it only once it is offered to them.
func (c *Cluster) Amend(change func(*directory.Spec)) *directory.Directory {
	spec := c.Directory().Spec()
	spec.Serial++
	spec.Former = c.Directory().KnownKeys()
	change(&spec)
	return c.sign(spec)
}

// Start boots a node on the disk that it has. build makes the node from its
// Env, and returns the function that runs it, or nil.
func (c *Cluster) Start(name string, build func(host.Env) func(context.Context)) host.Env {
	c.Crash(name)
	_, used := c.usedKeys.Load(name)
	env := host.Env{
		Self: name, Key: Key(name), KeyIsNew: !used, Directory: directory.NewLive(c.Directory().WithVerifier(VerifyOnce), nil),
		Store: c.Disk(name), Mux: &peer.Mux{}, Bans: &peer.Bans{}, LogClient: &http.Client{Transport: c.Logs},
		Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
		NoteKeyUsed: func() error { c.usedKeys.Store(name, true); return nil },
	}
	built := make(chan struct{})
	defer close(built)
	endpoint := c.Net.Join(name, after(built, env.Mux), env.Bans)
	env.Net, env.Peers = endpoint, &endpoint.Peers
	ctx, stop := context.WithCancel(context.Background())
	c.stopped.Go(func() { endpoint.Peers.Run(ctx) })
	c.mu.Lock()
	c.running[name] = &process{env, endpoint, stop}
	c.mu.Unlock()
	if run := build(env); run != nil {
		c.stopped.Go(func() { run(ctx) })
	}
	return env
}

// after holds peers back until a node is built, as a real one serves none before.
func after(built <-chan struct{}, handler peer.Handler) peer.Handler {
	return peer.Funcs{
		Serve: func(ctx context.Context, from, method string, request []byte) ([]byte, error) {
			<-built
			return handler.ServePeer(ctx, from, method, request)
		},
		Accept: func(s *peer.Stream) (peer.Receive, error) {
			<-built
			return handler.AcceptStream(s)
		},
	}
}

// Crash cuts a node's power, if it runs: its disk keeps only what was synced.
func (c *Cluster) Crash(name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p := c.running[name]; p != nil {
		p.endpoint.Leave()
		c.disks[name] = c.disks[name].CrashImage()
		p.stop()
		delete(c.running, name)
	}
}

// Disk is a node's present disk. Its CrashImage is a backup.
func (c *Cluster) Disk(name string) *kv.Memory {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.disks[name] == nil {
		c.disks[name] = kv.NewMemory()
	}
	return c.disks[name]
}

// SetDisk crashes a node and gives it another disk: a backup, or an empty one.
func (c *Cluster) SetDisk(name string, disk *kv.Memory) {
	c.Crash(name)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.disks[name] != nil { // The mark of a new key goes with the disk.
		c.usedKeys.Store(name, true)
	}
	c.disks[name] = disk
}

// Endpoint is a running node's place on the network, for Pause and Resume.
func (c *Cluster) Endpoint(name string) *peertest.Endpoint {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.running[name].endpoint
}

// Close stops every node and waits for them. The test's cleanup calls it.
func (c *Cluster) Close() {
	c.mu.Lock()
	for name, p := range c.running {
		p.endpoint.Leave()
		p.stop()
		delete(c.running, name)
	}
	c.mu.Unlock()
	c.stopped.Wait()
}

type noLogs struct{}

func (noLogs) RoundTrip(*http.Request) (*http.Response, error) {
	return nil, errors.New("hosttest: the cluster has no logs")
}
