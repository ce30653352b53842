package mirror

import (
	"context"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/source"
)

// startLimited starts an auditor that the log allows ten requests a second. It counts the tiles of level 1 that are served.
func (w *world) startLimited(name string, upper *atomic.Int64) *member {
	limit := rate.NewLimiter(10, 10)
	w.front = func(r *http.Request) int {
		if !limit.Allow() {
			return http.StatusTooManyRequests
		}
		if strings.Contains(r.URL.Path, "tile/1/") && !strings.Contains(r.URL.Path, ".p/") {
			upper.Add(1)
		}
		return 0
	}
	return w.start(name)
}

// consultUnder has an auditor ask about a size under each of the first tiles of level 1, until the log lets it.
func (n *member) consultUnder(tiles int, offset int64) {
	var asking sync.WaitGroup
	for _, index := range rand.New(rand.NewPCG(uint64(offset), 0)).Perm(tiles) {
		asking.Go(func() {
			size := place{1, int64(index)}.offset(0) + offset
			err := n.Consult(n.w.t.Context(), n.w.log.Tree(size))
			for ; source.IsThrottled(err); err = n.Consult(n.w.t.Context(), n.w.log.Tree(size)) {
				time.Sleep(time.Second)
			}
			if err != nil {
				n.w.t.Errorf("size %d: %v", size, err)
			}
			n.wantBridge(size)
		})
		time.Sleep(20 * time.Millisecond)
	}
	asking.Wait()
}

func TestUnderALimitAuditorsShareTheTilesOfLevelOne(t *testing.T) {
	const tiles = 300
	inWorld(t, logURL, simlog.Config{Size: 1e9}, func(t *testing.T, w *world) {
		var upper atomic.Int64
		auditors := []*member{w.startLimited("auditor-0", &upper), w.startLimited("auditor-1", &upper), w.startLimited("auditor-2", &upper)}
		began := time.Now()
		var asking sync.WaitGroup
		for i, auditor := range auditors {
			asking.Go(func() { auditor.consultUnder(tiles, 1+int64(i)*tileWidth) })
		}
		asking.Wait()
		t.Logf("%d tiles of level 1 were served, in %v", upper.Load(), time.Since(began))
		if upper.Load() > tiles*3/2 {
			t.Errorf("want each of the %d about once", tiles)
		}
	})
}

func TestALenderThatFailsOrHasOtherHashesOnlyCostsTime(t *testing.T) {
	for name, lend := range map[string]func(context.Context) []byte{
		"other hashes": func(context.Context) []byte { return make([]byte, source.TileBytes) },
		"too few":      func(context.Context) []byte { return make([]byte, 7) },
		"none":         func(context.Context) []byte { return nil },
		"silent":       func(ctx context.Context) []byte { <-ctx.Done(); return nil },
	} {
		inWorld(t, logURL, simlog.Config{Size: 1e9}, func(t *testing.T, w *world) {
			var asked atomic.Int64
			w.Start("auditor-1", func(env host.Env) func(context.Context) {
				borrowTile.Handle(env.Mux, func(ctx context.Context, _ string, _ tileRequest) ([]byte, error) {
					asked.Add(1)
					return lend(ctx), nil
				})
				return func(ctx context.Context) { <-ctx.Done() }
			})
			auditor, began := w.startLimited("auditor-0", new(atomic.Int64)), time.Now()
			auditor.consultUnder(60, 1)
			if took := time.Since(began); asked.Load() == 0 || took > 40*time.Second {
				t.Errorf("%s: the lender was asked %d times, and all took %v", name, asked.Load(), took)
			}
		})
	}
}

func TestOnlyFinishedTilesAreLentAndOnlyToAuditors(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1e9}, func(t *testing.T, w *world) {
		lender := w.start("auditor-0")
		ask := func(network peer.Network, index int64) int {
			slots, _ := borrowTile.Call(t.Context(), network, "auditor-0", tileRequest{lender.shelf.log, index})
			return len(slots)
		}
		auditor, relay := w.start("auditor-1").env.Net, w.start("relay-0").env.Net
		for index, want := range map[int64]int{-1: 0, 0: source.TileBytes, 15257: source.TileBytes, 15258: 0, 1 << 62: 0} {
			if got := ask(auditor, index); got != want || ask(relay, index) > 0 {
				t.Errorf("tile %d: an auditor got %d bytes, want %d, and none for a relay", index, got, want)
			}
		}
	})
}
