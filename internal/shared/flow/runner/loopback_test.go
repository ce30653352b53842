package runner

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// onLoopback serves some relays and two auditors over real TLS.
func onLoopback(t testing.TB, relays int) map[string]host.Env {
	listeners, envs := map[string]net.Listener{}, map[string]host.Env{}
	d := hosttest.New(t, relays, 2, log.Config()).Amend(func(spec *directory.Spec) {
		for i, node := range spec.Nodes {
			listeners[node.Name] = must.Get(peer.Listen("tcp", "127.0.0.1:0"))
			spec.Nodes[i].Addr = listeners[node.Name].Addr().String()
		}
	})
	for name, listener := range listeners {
		env := host.Env{
			Self: name, Key: hosttest.Key(name), Directory: directory.NewLive(d, nil),
			Mux: &peer.Mux{}, Bans: &peer.Bans{}, Log: slog.New(slog.DiscardHandler),
		}
		network := must.Get(peer.NewTLS(peer.TLSConfig{Self: name, Key: env.Key, Directory: env.Directory, Bans: env.Bans, Log: env.Log}))
		env.Net = network
		envs[name] = env
		untilTheEnd(t, func(ctx context.Context) { must.Do(network.Serve(ctx, listener, env.Mux)) })
	}
	return envs
}

func untilTheEnd(t testing.TB, run func(context.Context)) {
	var running sync.WaitGroup
	running.Go(func() { run(t.Context()) })
	t.Cleanup(running.Wait)
}

func TestHeadsTravelOverTLS(t *testing.T) {
	w := newWorld(3, 2)
	for _, env := range onLoopback(t, 3) {
		r := w.newRunner(env)
		untilTheEnd(t, r.Run)
	}
	forks := w.handIn("relay-1", true, fork, 10)
	mustEnd(t, w.handIn("relay-0", false, usual, 1000), time.Minute)
	mustEnd(t, forks, time.Minute)
}
