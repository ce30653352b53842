package heartbeat

import (
	"context"
	"testing"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
)

// BenchmarkHasSpareCopies is what the door pays for each public head.
func BenchmarkHasSpareCopies(b *testing.B) {
	c, keys := hosttest.New(b, 40, 1), keysFrom(0, targetKeys)
	var h *Heartbeat
	for _, node := range append(c.Directory().After(door, "relay")[:MostAsked], hosttest.Node(door, "relay")) {
		c.Start(node.Name, func(env host.Env) func(context.Context) {
			h = New(env, func() bool { return false })
			return h.Run
		})
		for _, key := range keys {
			h.Vouch(key)
		}
	}
	for !h.HasSpareCopies(keys[0]) {
		h.Ask().Confirms(b.Context(), keys[0])
	}
	for i := 0; b.Loop(); i++ {
		if !h.HasSpareCopies(keys[i*7919%len(keys)]) {
			h.Ask().Confirms(b.Context(), keys[0])
		}
	}
}
