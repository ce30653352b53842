package home

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/replica"
)

// pullCounter counts the records that a node's pulls bring.
type pullCounter struct {
	peer.Network
	records *atomic.Int64
}

func (n pullCounter) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	reply, err := n.Network.Call(ctx, to, method, request)
	if err == nil && method == string(pull) {
		n.records.Add(int64(len(namedIn(must.Get(peer.Decode[replica.Reply](reply)).Records))))
	}
	return reply, err
}

func TestAFullRelayStopsPullingHeadsThatItHasNoRoomFor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const heads = 600
		h := newHomes(t, 3, 3)
		for range heads {
			must.Do(h.store())
		}
		open := log.Head(head.Tree{N: 2})
		h.holders["auditor-0"].Keep(t.Context(), []Judged{{Head: open}})
		time.Sleep(2 * postPause)
		h.lose("auditor-2")
		h.lose("relay-0")
		var pulled atomic.Int64
		var k *Holder
		h.Start("relay-0", func(env host.Env) func(context.Context) {
			env.DiskBudget, env.Net = 20_000, pullCounter{env.Net, &pulled}
			k = NewHolder(env)
			return k.Run
		})
		if time.Sleep(time.Minute); !k.isFull() {
			t.Fatal("the relay has room left")
		}
		if pulled.Load() >= heads {
			t.Errorf("with room for a few of %d heads, it pulled %d", heads, pulled.Load())
		}
		if _, held := k.Get(entry.HeadKey(open)); !held {
			t.Error("it has left out a head without a proof, for which it has room")
		}
	})
}

func TestARefillThatRunsOutOfRoomBesideAnAbsentAuditorIsNotRestored(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 3)
		h.lose("auditor-2")
		for range 600 {
			must.Do(h.store())
		}
		h.budget = 20_000
		h.lose("relay-0")
		for _, disk := range []string{"new", "restarted"} {
			h.boot("relay-0")
			time.Sleep(time.Minute)
			if k := h.holders["relay-0"]; k.Restored() || k.Problem() != noRoom {
				t.Errorf("the %s disk is restored: %v, and says %q", disk, k.Restored(), k.Problem())
			}
			h.Crash("relay-0")
		}
		h.boot("relay-0")
		time.Sleep(time.Minute)
		h.lose("relay-1") // What it has offered must not count for good.
		h.boot("auditor-2")
		h.awaitRestored(time.Minute, "relay-0")
	})
}
