package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"

	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/nodedir"
	"keelstone.example/treepollen/internal/procs"
)

const auditors = 3

// startNetwork runs real nodes, each on a core of its own. The second relay has TLS.
func (b *bench) startNetwork(ctx context.Context) error {
	binary := filepath.Join(b.dir, "treepollen")
	build := exec.CommandContext(ctx, "go", "build", "-o", binary, "keelstone.example/treepollen/cmd/treepollen")
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build treepollen: %w\n%s", err, output)
	}
	places, members, err := b.initNetwork(b.serveLogs())
	if err != nil {
		return err
	}
	const secure = 1
	if err := b.turnOnTLS(members[secure].Dir); err != nil {
		return err
	}
	targets := make([]target, len(members))
	for i, member := range members {
		if targets[i], err = b.startPinned(ctx, i, places[i].Listen, binary, "serve", member.Dir); err != nil {
			return err
		}
		targets[i].profileURL = "http://" + places[i].MetricsListen + "/debug/pprof/profile"
	}
	b.relay, b.relayTLS = targets[0], targets[secure]
	if err := b.waitForSize(ctx, members[0], startSize); err != nil {
		return err
	}
	for _, log := range b.world.all() {
		log.Grow(finalSize - startSize)
	}
	return b.waitForSize(ctx, members[0], finalSize)
}

func (b *bench) serveLogs() (baseURL string) {
	mux := http.NewServeMux()
	for _, log := range b.world.all() {
		mux.Handle("/"+log.Origin()+"/", http.StripPrefix("/"+log.Origin(), log))
	}
	server := httptest.NewServer(mux)
	b.stopLogs = server.Close
	return server.URL
}

func (b *bench) initNetwork(logsURL string) ([]nodedir.Placement, []nodedir.Member, error) {
	port, err := procs.FreePorts((b.relays + auditors) * nodedir.PortsPerNode)
	if err != nil {
		return nil, nil, err
	}
	places, err := nodedir.Loopback(b.relays, auditors, port)
	if err != nil {
		return nil, nil, err
	}
	members, err := nodedir.InitNetwork(nodedir.Network{
		Dir: filepath.Join(b.dir, "network"), Logs: b.world.configs(logsURL), TrustedProxies: loopback, Nodes: places,
	})
	return places, members, err
}

func (b *bench) turnOnTLS(nodeDir string) error {
	path := filepath.Join(nodeDir, nodedir.ConfigFile)
	config, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	config = regexp.MustCompile(`(?m)^tls_.*$`).ReplaceAll(config, nil)
	config = fmt.Appendf(config, "\ntls_cert = %q\ntls_key = %q\n", filepath.Join(b.dir, certFile), filepath.Join(b.dir, keyFile))
	return os.WriteFile(path, config, 0o600)
}

// waitForSize waits until a node is ready and follows every log at that size.
func (b *bench) waitForSize(ctx context.Context, node nodedir.Member, size int64) error {
	return eventually(ctx, func() error {
		response, err := http.Get(node.URL + "/v1/status")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		var status api.Status
		if err := json.NewDecoder(response.Body).Decode(&status); err != nil {
			return err
		}
		caughtUp := status.Ready && len(status.Logs) == len(b.logs.All())
		for _, log := range status.Logs {
			caughtUp = caughtUp && log.Size == size
		}
		if !caughtUp {
			return fmt.Errorf("%s has not reached size %d: %+v", node.Name, size, status)
		}
		return nil
	})
}
