package mirror

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/kv"
	"keelstone.example/treepollen/internal/simlog"
)

func TestLostDiskIsRefilledFromPeers(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1e9}, func(t *testing.T, w *world) {
		keeper := w.start("auditor-0")
		w.start("auditor-1")
		w.log.Grow(100000)
		wait(poll)
		keeper.Learn(w.link(w.log.Branch, 12345, w.log.Size()))

		w.SetDisk("auditor-1", kv.NewMemory())
		w.log.Grow(10)
		wiped := w.start("auditor-1")
		if wiped.knows(1e9 + 5) {
			t.Fatal("an empty disk knows the past")
		}
		wait(time.Minute)
		wiped.wantDense(1e9, w.log.Size())
		wiped.wantProvable(12345)
		if !wiped.announced(1e9+5) || !wiped.announced(12345) {
			t.Error("OnGrow did not cover the copied sizes")
		}
		if n := len(w.requests("auditor-1")); n > 500 {
			t.Errorf("the copy came from the log, in %d requests", n)
		}
	})
}

func TestAuditorCatchesUpWhileTheLogIsDark(t *testing.T) {
	for name, disk := range map[string]func(old *kv.Memory) *kv.Memory{
		"old disk":   func(old *kv.Memory) *kv.Memory { return old },
		"empty disk": func(*kv.Memory) *kv.Memory { return kv.NewMemory() },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, logURL, simlog.Config{Size: 70001}, func(_ *testing.T, w *world) {
				w.start("auditor-0")
				w.start("auditor-1")
				w.Crash("auditor-1")
				w.log.Grow(30000)
				wait(poll)
				w.log.Set(simlog.Dark)
				w.SetDisk("auditor-1", disk(w.Disk("auditor-1")))
				late := w.start("auditor-1")
				wait(2 * time.Minute)
				late.wantTip(100001)
				late.wantDense(70001, 100001)
			})
		})
	}
}

// liar answers as an auditor with hashes of another branch under the true head.
func (w *world) liar(name string, calls *int) {
	fork := w.log.Rewrite("liar", 3)
	w.Start(name, func(env host.Env) func(context.Context) {
		GetLink.Handle(env.Mux, func(_ context.Context, _ string, r LinkRequest) (LinkReply, error) {
			return LinkReply{From: fork.Tree(r.Size), Tip: w.log.Head().Note, Proof: fork.Proof(r.Size, w.log.Size())}, nil
		})
		GetTiles.Handle(env.Mux, func(_ context.Context, _ string, r TilesRequest) (reply TilesReply, _ error) {
			*calls++
			junk := new(tile)
			for slot := range tileWidth {
				junk.set(node(tileWidth+slot), fork.Node(0, int64(slot)))
			}
			for index := r.To - 1; index >= r.From && len(reply.Tiles) < pageTiles; index-- {
				reply.Tiles = append(reply.Tiles, StoredTile{index, junk.encode()})
			}
			return reply, nil
		})
		return nil
	})
}

func TestLyingAuditorChangesNothing(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1e9}, func(t *testing.T, w *world) {
		var calls int
		w.liar("auditor-1", &calls)
		auditor := w.start("auditor-0")
		w.log.Set(simlog.Dark)
		w.log.Grow(5000)
		wait(5 * time.Minute)
		auditor.wantTip(1e9)
		for size := int64(1e9 - 70000); size < 1e9; size += 97 {
			if auditor.knows(size) {
				auditor.wantProvable(size)
			}
		}
		if calls == 0 || calls > 30 {
			t.Errorf("the liar was asked for tiles %d times", calls)
		}
	})
}

func TestRelayMendsAMissedLink(t *testing.T) {
	inWorld(t, "", simlog.Config{}, func(t *testing.T, w *world) {
		relay, auditor := w.start("relay-0"), w.start("auditor-2")
		first, missed, last := w.link(w.log.Branch, 10, 1000), w.link(w.log.Branch, 1000, 5555), w.link(w.log.Branch, 5555, 9000)
		for _, l := range []Link{first, missed, last} {
			auditor.Learn(l)
		}
		relay.Learn(first)
		epoch := relay.Epoch()
		if relay.Learn(last) {
			t.Fatal("learned across a missing link")
		}
		wait(25 * time.Second)
		relay.wantTip(9000)
		relay.wantProvable(10, 1000, 5555)
		if relay.Epoch() != epoch {
			t.Error("the branch was restarted")
		}
	})
}

func TestStuckRelayStartsAgainAtAnAuditorsTip(t *testing.T) {
	inWorld(t, "", simlog.Config{}, func(t *testing.T, w *world) {
		relay := w.start("relay-0")
		relay.Learn(w.link(w.log.Branch, 10, 1000))
		epoch := relay.Epoch()
		relay.Learn(w.link(w.log.Fork("f", 500), 5555, 20000))
		wait(5 * time.Minute)
		relay.wantTip(1000) // a stray link alone moves nothing

		w.start("auditor-0").Adopt(w.open(w.log.Sign(9000)))
		relay.Learn(w.link(w.log.Branch, 5555, 9000))
		wait(30 * time.Second)
		relay.wantTip(1000)
		wait(time.Minute)
		relay.wantTip(9000)
		if relay.Epoch() == epoch {
			t.Error("the restart does not show in Epoch")
		}
	})
}

func TestAuditorNeverStartsAgain(t *testing.T) {
	inWorld(t, "", simlog.Config{}, func(_ *testing.T, w *world) {
		auditor := w.start("auditor-0")
		auditor.Learn(w.link(w.log.Branch, 10, 1000))
		w.start("auditor-1").Adopt(w.open(w.log.Sign(9000)))
		auditor.Learn(w.link(w.log.Branch, 5555, 9000))
		wait(5 * time.Minute)
		auditor.wantTip(1000)
	})
}

func TestServingIsBounded(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1000}, func(t *testing.T, w *world) {
		w.start("auditor-0")
		relay, auditor := w.start("relay-0"), w.start("auditor-1")
		log := relay.shelf.log
		if _, err := GetTiles.Call(t.Context(), relay.env.Net, "auditor-0", TilesRequest{Log: log, To: 5}); err == nil {
			t.Error("a relay may copy tiles")
		}
		for _, bad := range []TilesRequest{{To: 5}, {Log: log, Level: levels, To: 5}, {Log: log, Level: -1, To: 5}, {Log: log, From: -1, To: 5}, {Log: log}} {
			if _, err := GetTiles.Call(t.Context(), auditor.env.Net, "auditor-0", bad); err == nil {
				t.Errorf("%+v was answered", bad)
			}
		}
		answered := 0
		for size := range int64(3 * callBurst) {
			if _, err := GetLink.Call(t.Context(), relay.env.Net, "auditor-0", LinkRequest{log, size - 5}); err == nil {
				answered++
			}
		}
		if answered < callBurst || answered > 2*callBurst {
			t.Errorf("%d calls of a flood were answered", answered)
		}
		if _, err := GetLink.Call(t.Context(), auditor.env.Net, "auditor-0", LinkRequest{log, 1000}); err != nil {
			t.Errorf("one peer's flood shut out another: %v", err)
		}
	})
}

func TestTilesThatCloseNoGapAreNotCopiedAgainAndAgain(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1e9}, func(t *testing.T, w *world) {
		const links = 200
		keeper := w.start("auditor-0")
		for i := range int64(links) {
			keeper.Learn(w.link(w.log.Branch, 12345+i*1e6, w.log.Size()))
		}
		var copied atomic.Int64
		GetTiles.Handle(keeper.env.Mux, func(ctx context.Context, from string, request TilesRequest) (TilesReply, error) {
			reply, err := keeper.set.serveTiles(ctx, from, request)
			copied.Add(int64(len(reply.Tiles)))
			return reply, err
		})
		late := w.start("auditor-1")
		wait(90 * time.Second)
		if late.wantProvable(12345); copied.Load() > 3*links {
			t.Errorf("%d tiles were copied for %d links", copied.Load(), links)
		}
	})
}
