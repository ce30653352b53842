// Package localnet runs a network of node processes on loopback, for the demo
// and for tests.
package localnet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"slices"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/procs"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// Config describes a network.
type Config struct {
	// Binary is the treepollen program, and Dir an empty folder.
	Binary, Dir      string
	Relays, Auditors int
	Logs             []head.LogConfig
	Timing           directory.Timing
}

// Network is a running network. Its relays believe X-Forwarded-For from
// loopback, so that one process can play many clients.
type Network struct {
	Directory        *directory.Directory
	Relays, Auditors []*Node
	// Quorum is who must cosign a head before a client trusts it.
	Quorum *head.Quorum

	http *http.Client
}

// Node is a node and its latest process.
type Node struct {
	nodedir.Member
	*procs.Process
	command procs.Command
	http    *http.Client
}

// Start writes the nodes' folders, starts them and waits until all are ready.
func Start(ctx context.Context, config Config) (*Network, error) {
	n, err := prepare(config)
	if err != nil {
		return nil, err
	}
	for _, node := range n.Nodes() {
		err = errors.Join(err, node.Start())
	}
	for _, node := range n.Nodes() {
		if err == nil {
			err = node.Ready(ctx)
		}
	}
	if err != nil {
		n.Stop()
		return nil, err
	}
	return n, nil
}

func prepare(config Config) (*Network, error) {
	port, err := procs.FreePorts(nodedir.PortsPerNode * (config.Relays + config.Auditors))
	if err != nil {
		return nil, err
	}
	placements, err := nodedir.Loopback(config.Relays, config.Auditors, port)
	if err != nil {
		return nil, err
	}
	members, err := nodedir.InitNetwork(nodedir.Network{
		Dir: config.Dir, Logs: config.Logs, Timing: config.Timing, Nodes: placements,
		TrustedProxies: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")},
	})
	if err != nil {
		return nil, err
	}
	return Of(config.Binary, members)
}

// Of returns the network in some nodes' folders, for binary to run. It starts none of them.
func Of(binary string, members []nodedir.Member) (*Network, error) {
	n := &Network{http: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 32}}}
	for _, member := range members {
		node := &Node{Member: member, command: procs.Serve(binary, member.Dir), http: n.http}
		node.command.LogFile = filepath.Join(member.Dir, "output.log")
		if member.Role == directory.Relay {
			n.Relays = append(n.Relays, node)
		} else {
			n.Auditors = append(n.Auditors, node)
		}
	}
	folder, err := nodedir.Load(members[0].Dir)
	if err != nil {
		return nil, err
	}
	if n.Directory, err = folder.Directory(slog.New(slog.DiscardHandler)); err != nil {
		return nil, err
	}
	n.Quorum, err = n.Directory.Cosigners()
	return n, err
}

// Nodes lists the relays and then the auditors.
func (n *Network) Nodes() []*Node { return slices.Concat(n.Relays, n.Auditors) }

// Stop ends every node.
func (n *Network) Stop() {
	var processes []*procs.Process
	for _, node := range n.Nodes() {
		processes = append(processes, node.Process)
	}
	n.http.CloseIdleConnections()
	procs.StopAll(processes...)
}

// As gives the way to some relays of the client with the given number. Each
// number has an address of its own.
func (n *Network) As(number int, relays ...*Node) client.Relays {
	address := netip.AddrFrom4([4]byte{10, byte(number >> 16), byte(number >> 8), byte(number)})
	way := client.Relays{HTTP: n.http, Header: http.Header{"X-Forwarded-For": {address.String()}}}
	for _, relay := range relays {
		way.URLs = append(way.URLs, relay.URL)
	}
	return way
}

// Start starts the node's process, at first or after it has ended.
func (n *Node) Start() (err error) {
	n.Process, err = procs.Start(n.command)
	return err
}

// Ready waits until the node has caught up.
func (n *Node) Ready(ctx context.Context) error {
	if err := n.WaitReady(ctx, n.URL); err != nil {
		output, _ := os.ReadFile(n.command.LogFile)
		return fmt.Errorf("%s did not get ready: %w\n%s", n.Name, err, output)
	}
	return nil
}

// Get decodes the node's JSON answer.
func (n *Node) Get(ctx context.Context, target string, answer any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.URL+target, nil)
	if err != nil {
		return err
	}
	response, err := n.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answered %s to %s", n.Name, response.Status, target)
	}
	return json.NewDecoder(response.Body).Decode(answer)
}

// EvidenceAgainst returns an auditor's evidence that has h in it, once it is verified here too.
func (n *Node) EvidenceAgainst(ctx context.Context, logs *head.Logs, h head.Head) (evidence.Evidence, error) {
	var page api.Forks
	if err := n.Get(ctx, "/v1/forks?origin="+url.QueryEscape(h.Origin()), &page); err != nil {
		return evidence.Evidence{}, err
	}
	for _, fork := range page.Forks {
		e, err := evidence.Parse(logs, fork)
		if err != nil || e.Heads()[0].ID() == h.ID() || e.Heads()[1].ID() == h.ID() {
			return e, err
		}
	}
	return evidence.Evidence{}, fmt.Errorf("%s has no evidence against the head", n.Name)
}
