package mirror

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/simlog"
)

func TestLostDiskIsRefilledFromPeers(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1e9}, func(t *testing.T, w *world) {
		giver := w.start("auditor-0")
		w.start("auditor-1")
		w.log.Grow(100000)
		wait(poll)
		giver.Learn(w.link(w.log.Branch, 12345, w.log.Size()))
		giver.Learn(w.link(w.log.Branch, 1e6+12345, w.log.Size()))

		w.SetDisk("auditor-1", kv.NewMemory())
		w.log.Grow(10)
		wiped := w.start("auditor-1")
		if wiped.knows(1e9 + 5) {
			t.Fatal("an empty disk knows the past")
		}
		wait(time.Minute)
		wiped.wantDense(1e9, w.log.Size())
		wiped.wantProvable(12345)
		if wiped.knows(1e6 + 12345) {
			t.Error("an auditor copied the crumbs of a range that is not its own")
		}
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
	junk := func(size int64) Row {
		b := newBranch(shelf{store: kv.NewMemory()}, newResident())
		b.start(w.open(fork.Sign(w.log.Size())), w.bridge(fork, size, w.log.Size()).patch())
		return b.row(w.log.Size(), order{spans: spanSet{{0, w.log.Size()}}, budget: pageHashes})
	}
	w.Start(name, func(env host.Env) func(context.Context) {
		Follow.Handle(env.Mux, func(_ context.Context, _ string, r FollowRequest) (FollowReply, error) {
			row := junk(r.Positions[0].Tip.N)
			return FollowReply{News: []News{{Tip: w.log.Head().Note, Row: &row}}}, nil
		})
		GetHashes.Handle(env.Mux, func(_ context.Context, _ string, r HashesRequest) (Row, error) {
			*calls++
			return junk(r.Spans[0].Hi - 97), nil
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

func TestAuditorThatWasAwayCopiesWhatOthersPolled(t *testing.T) {
	inWorld(t, logURL, simlog.Config{API: simlog.RFC6962, Size: 1e6 + 1, Rate: 10}, func(t *testing.T, w *world) {
		giver := w.start("auditor-0")
		w.start("auditor-1")
		w.Crash("auditor-1")
		wait(time.Minute)
		missed := giver.lastPolled().Size()
		wait(time.Minute)
		back := w.start("auditor-1")
		wait(time.Minute)
		back.wantProvable(missed)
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
		w.log.Grow(100000)
		relay, auditor := w.start("relay-0"), w.start("auditor-1")
		wait(time.Minute)
		log, net, ctx := relay.shelf.log, relay.env.Net, t.Context()
		everything := HashesRequest{Log: log, Spans: spanSet{{1 << 62, -1 << 63}, {-5, 1<<63 - 1}}}
		for _, bad := range []HashesRequest{{}, {Log: log, Crumbs: true}, {Log: log, Spans: make(spanSet, maxSpans+1)}} {
			if _, err := GetHashes.Call(ctx, net, "auditor-0", bad); err == nil {
				t.Errorf("%+v was answered", bad)
			}
		}
		if _, err := ListCrumbs.Call(ctx, net, "auditor-0", CrumbsRequest{Log: log, Below: 5}); err == nil {
			t.Error("a relay may list crumbs")
		}
		for _, bad := range []Position{{Log: log, Want: make([]int64, maxWants+1)}, {Log: log, Frontier: -1}, {Log: log, Frontier: 1}} {
			if _, err := Follow.Call(ctx, net, "auditor-0", FollowRequest{Positions: []Position{bad}}); err == nil {
				t.Errorf("%+v was answered", bad)
			}
		}
		const flood = 10 * time.Second
		var copied, followed atomic.Int64
		var group sync.WaitGroup
		for range 20 {
			group.Go(func() {
				for end := time.Now().Add(flood); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
					row, _ := GetHashes.Call(ctx, net, "auditor-0", everything)
					copied.Add(int64(row.hashes()))
					from := Position{Log: log, Tip: head.Tree{Hash: head.EmptyRoot()}, Dense: true}
					if reply, err := Follow.Call(ctx, net, "auditor-0", FollowRequest{Positions: []Position{from, from}}); err == nil {
						followed.Add(int64(reply.News[0].Row.hashes() + reply.News[1].Row.hashes()))
					}
				}
			})
		}
		wait(flood / 2)
		if _, err := GetHashes.Call(ctx, auditor.env.Net, "auditor-0", everything); err != nil {
			t.Errorf("one peer's flood shut out another: %v", err)
		}
		began := time.Now().Add(-flood / 2)
		group.Wait()
		limit := (shareBurst + int64(time.Since(began).Seconds()+1)*shareRate) * tileWidth
		if min(copied.Load(), followed.Load()) == 0 || max(copied.Load(), followed.Load()) > limit {
			t.Errorf("a flood got %d and %d hashes; the share is %d", copied.Load(), followed.Load(), limit)
		}
	})
}

func TestCrumbsAreCopiedOnceAndOnlyToTheirHomes(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1e9}, func(t *testing.T, w *world) {
		const links = crumbsPage + 100
		giver := w.start("auditor-0")
		for i := range int64(links) {
			giver.Learn(w.link(w.log.Branch, 12345+i*1e6, w.log.Size()))
		}
		var asked atomic.Int64
		var ends sync.Map
		GetHashes.Handle(giver.env.Mux, func(ctx context.Context, from string, request HashesRequest) (Row, error) {
			for _, s := range request.Spans {
				if !request.Crumbs {
					break
				}
				if s.len() == tileWidth {
					asked.Add(1)
				} else if _, again := ends.LoadOrStore(s.Hi, true); again || !request.Ends {
					t.Errorf("the ends of tiles are copied again, or with the tiles: %v", s)
				}
			}
			return giver.set.serveHashes(ctx, from, request)
		})
		w.start("auditor-1")
		w.Crash("auditor-1") // before it has been to auditor-0
		late := w.start("auditor-1")
		wait(90 * time.Second)
		for i := range int64(links) {
			if size := 12345 + i*1e6; late.knows(size) != isHome(head.LogID{}, size) {
				t.Fatalf("knows(%d) = %v", size, late.knows(size))
			}
		}
		late.env.Store.WriteSync(new(kv.Batch))
		w.start("auditor-1")
		if wait(3 * time.Hour); asked.Load() != links/2 {
			t.Errorf("%d tiles were copied for %d links", asked.Load(), links/2)
		}
	})
}
