package home

import (
	"context"
	"crypto/ed25519"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/replica"
)

func TestARelayFetchesVoidHeadsOnceAndMissesNoOthers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const window = 10 * time.Minute
		h := newHomes(t, 3, 3)
		amend := func(change func(*directory.Spec)) {
			d := h.Amend(change)
			for _, k := range h.holders {
				_ = k.env.Directory.Offer(d.Bytes()) // It may have it already.
			}
		}
		// auditor-0 stays down from its rekeying on.
		listKeys := func(old ed25519.PublicKey) {
			amend(func(spec *directory.Spec) {
				node := &spec.Nodes[slices.IndexFunc(spec.Nodes, func(n directory.Node) bool { return n.Name == "auditor-0" })]
				node.Key, node.OldKey = hosttest.Key("another").Public().(ed25519.PublicKey), old
			})
		}
		fold := func() {
			time.Sleep(2 * window)
			for _, name := range []string{"auditor-1", "auditor-2"} {
				h.holders[name].Fold(func(feed.Entry) bool { return true }, func() bool { return true })
			}
		}
		var sent atomic.Int64
		restart := func(wantSent int64, held ...feed.Key) {
			t.Helper()
			sent.Store(0)
			h.boot("relay-0")
			if time.Sleep(time.Minute); sent.Load() != wantSent {
				t.Errorf("a neighbour has sent %d records, not %d", sent.Load(), wantSent)
			}
			for i, key := range held {
				if !slices.Contains(h.holding(key), "relay-0") {
					t.Errorf("head %d is missing", i)
				}
			}
			h.Disk("relay-0").WriteSync(&kv.Batch{})
			h.Crash("relay-0")
		}
		amend(func(spec *directory.Spec) { spec.Timing.Window = window })
		older := must.Get(h.put("auditor-1", 1))
		time.Sleep(time.Minute)
		void := must.Get(h.put("auditor-0", 2))
		fold()
		h.lose("auditor-0")
		h.lose("relay-0")
		h.lose("relay-2")
		listKeys(nil)
		giver := h.holders["relay-1"]
		pull.Handle(giver.env.Mux, func(ctx context.Context, from string, request replica.Request) (replica.Reply, error) {
			reply, err := giver.servePull(ctx, from, request)
			if from == "relay-0" {
				sent.Add(int64(len(reply.Records)))
			}
			return reply, err
		})
		restart(2, older)
		restart(0, older)

		missed, _ := h.put("auditor-1", 3) // It needs no receipt.
		amend(func(*directory.Spec) {})
		fold()
		restart(1, older, missed)

		listKeys(hosttest.Key("auditor-0").Public().(ed25519.PublicKey))
		restart(1, older, missed, void)
	})
}

func TestAHeadThatARelayCouldNotTakeIsNotSiftedOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 3)
		k, wanted := h.holders["relay-0"], unsigned(1)
		time.Sleep(time.Minute)
		k.locked(func() {
			s := k.newSieve()
			s.note(unsigned(1), wanted, []replica.Offer{{Err: replica.ErrNotYet}})
			if k.noteSifted("relay-1", s); k.sifted.Below["relay-1"] != timeOf(wanted[0].Value) {
				t.Errorf("it asks from %d on, and lacks a head of %d", k.sifted.Below["relay-1"], timeOf(wanted[0].Value))
			}
		})
	})
}
