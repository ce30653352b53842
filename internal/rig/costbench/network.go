package main

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/procs"
	"keelstone.example/treepollen/internal/shared/api"
)

const auditorCount = 3

// A node is a relay or an auditor.
type node struct {
	nodedir.Member
	addr, metrics, cores string
	process              *procs.Process
	tls                  *tls.Config // of its clients
}

// initNetwork goes through the product's own commands, so that -product may be another release.
// All nodes are on the shared cores until a row says otherwise.
func (b *bench) initNetwork(ctx context.Context) error {
	if b.product == "" {
		b.product = filepath.Join(b.dir, "treepollen")
		build := exec.CommandContext(ctx, "go", "build", "-o", b.product, "keelstone.example/treepollen/cmd/treepollen")
		if output, err := build.CombinedOutput(); err != nil {
			return fmt.Errorf("build treepollen: %w\n%s", err, output)
		}
	}
	port, err := b.ports((b.relayCount + auditorCount) * nodedir.PortsPerNode)
	if err != nil {
		return err
	}
	logsFile := filepath.Join(b.dir, "logs.toml")
	if err := os.WriteFile(logsFile, b.world.logsFile(), 0o600); err != nil {
		return err
	}
	output, err := exec.CommandContext(ctx, b.product, "init", "--json", "--dir", filepath.Join(b.dir, "network"), "--logs", logsFile,
		"--relays", strconv.Itoa(b.relayCount), "--auditors", strconv.Itoa(auditorCount), "--base-port", strconv.Itoa(port),
		"--trusted-proxy", "127.0.0.1/32").Output()
	if err != nil {
		return fmt.Errorf("treepollen init: %w", err)
	}
	var members []nodedir.Member
	if err := json.Unmarshal(output, &members); err != nil {
		return err
	}
	places, err := nodedir.Loopback(b.relayCount, auditorCount, port)
	if err != nil {
		return err
	}
	for i, member := range members {
		n := &node{Member: member, addr: strings.TrimPrefix(member.URL, "http://"), metrics: places[i].MetricsListen, cores: b.cores.shared}
		if i < b.relayCount {
			b.relays = append(b.relays, n)
		} else {
			b.auditors = append(b.auditors, n)
		}
	}
	return nil
}

// startAtRelay runs a whole network, with its first relay on a core of its own.
func (b *bench) startAtRelay(ctx context.Context) (*node, error) {
	if err := b.initNetwork(ctx); err != nil {
		return nil, err
	}
	b.relays[0].cores = b.cores.pinned[0]
	return b.relays[0], b.startNodes(ctx, slices.Concat(b.relays, b.auditors))
}

func (b *bench) serve(ctx context.Context, n *node) (err error) {
	n.process, err = b.start(ctx, n.cores, n.addr, b.product, "serve", n.Dir)
	return err
}

// startNodes returns once they are ready and follow every log.
func (b *bench) startNodes(ctx context.Context, nodes []*node) error {
	for _, n := range nodes {
		if err := b.serve(ctx, n); err != nil {
			return err
		}
	}
	var waiting errgroup.Group
	for _, n := range nodes {
		waiting.Go(func() error { return eventually(ctx, n.follows) })
	}
	return waiting.Wait()
}

func (n *node) getJSON(path string, answer any) error {
	body, err := get(n.URL + path)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, answer)
}

func (n *node) follows() error {
	var status api.Status
	err := n.getJSON("/v1/status", &status)
	if err == nil && (!status.Ready || slices.ContainsFunc(status.Logs, func(log api.LogStatus) bool { return log.Size == 0 })) {
		err = fmt.Errorf("%s does not follow the logs: %+v", n.Name, status)
	}
	return err
}

// sum adds up a metric.
func sum(nodes []*node, name string) (total float64) {
	for _, n := range nodes {
		total += metric(n.metrics, "treepollen_"+name)
	}
	return total
}
