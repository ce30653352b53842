package home

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/replica"
)

func TestARelayWithManyRecordsSoonHasThoseThatItLacked(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h, common := newHomes(t, 3, 1), unsigned(150_000)
		h.Crash("relay-0")
		for range 20 {
			must.Do(h.store())
		}
		time.Sleep(mendPause)
		neighbours := []string{"relay-1", "relay-2"}
		for _, name := range append(neighbours, "auditor-0") {
			h.Crash(name)
		}
		for _, name := range append(neighbours, "relay-0") {
			writeUnlisted(h.Disk(name), common)
			h.Disk(name).WriteSync(&kv.Batch{})
		}
		var sent atomic.Int64
		for _, name := range neighbours {
			h.boot(name)
			giver := h.holders[name]
			pull.Handle(giver.env.Mux, func(ctx context.Context, from string, request replica.Request) (replica.Reply, error) {
				reply, err := giver.servePull(ctx, from, request)
				if from == "relay-0" {
					sent.Add(int64(len(reply.Records)))
				}
				return reply, err
			})
		}
		h.boot("relay-0")
		h.awaitRestored(15*time.Second, "relay-0")
		for _, key := range h.keys {
			if _, held := h.holders["relay-0"].Get(key); !held {
				t.Errorf("size %d is missing", entry.SizeOf(key))
			}
		}
		if sent.Load() > int64(len(neighbours)*len(h.keys)) {
			t.Errorf("it lacked %d records, and was sent %d", len(h.keys), sent.Load())
		}
	})
}
