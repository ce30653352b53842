package peer_test

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"

	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestANodeInItsOverlapTalksWithPeersBeforeAndAfterIt(t *testing.T) {
	const before, during, after = 1, 2, 3
	for _, serial := range []uint64{before, during, after} {
		t.Run(fmt.Sprint("edition ", serial), func(t *testing.T) {
			n := newTrio(t)
			start := func(config peer.TLSConfig, serial uint64) *peer.TLS {
				spec := n.live.Get().Spec()
				if spec.Serial = serial; serial == during {
					spec.Nodes[0].OldKey = spec.Nodes[0].Key
				}
				if serial != before {
					spec.Nodes[0].Key = hosttest.Node("new", directory.Relay).Key
				}
				config.Directory = directory.NewLive(must.Get(directory.Sign(spec, hosttest.Key("keeper"))), nil)
				config.Bans, config.Log = &peer.Bans{}, slog.New(slog.DiscardHandler)
				network, mux := must.Get(peer.NewTLS(config)), &peer.Mux{}
				echo.Handle(mux, func(_ context.Context, from, _ string) (string, error) { return from, nil })
				var serving sync.WaitGroup
				serving.Go(func() { must.Do(network.Serve(t.Context(), n.listeners[config.Self], mux)) })
				t.Cleanup(serving.Wait)
				return network
			}
			a := start(peer.TLSConfig{Self: "a", Key: hosttest.Key("new"), OldKey: hosttest.Key("a")}, during)
			b := start(peer.TLSConfig{Self: "b", Key: hosttest.Key("b")}, serial)
			if _, err := echo.Call(t.Context(), a, "b", ""); err != nil {
				t.Errorf("as a caller: %v", err)
			}
			if _, err := echo.Call(t.Context(), b, "a", ""); err != nil {
				t.Errorf("as a server: %v", err)
			}
		})
	}
}
