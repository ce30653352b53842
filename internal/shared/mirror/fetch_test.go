package mirror

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/source"
)

func (w *world) hashRequests(requester string) (uris []string) {
	for _, r := range w.requests(requester) {
		if strings.Contains(r.URI, "tile/") || strings.Contains(r.URI, "consistency") {
			uris = append(uris, r.URI)
		}
	}
	return uris
}

func TestFetchAsksOnceForWhatIsLacking(t *testing.T) {
	const latency = 100 * time.Millisecond
	for api, want := range map[simlog.API]int{simlog.Tiles: 4, simlog.RFC6962: 3} {
		inWorld(t, logURL, simlog.Config{API: api, Size: 1e9}, func(t *testing.T, w *world) {
			w.front = func(*http.Request) int { time.Sleep(latency); return 0 }
			disk, auditor := &meter{Store: kv.NewMemory()}, &member{w: w}
			w.Logs = w.transport("auditor-0")
			w.Start("auditor-0", func(env host.Env) func(context.Context) {
				env.Store = disk
				set := NewSet(env, Options{Auditor: true})
				auditor.Mirror = set.all()[0]
				return set.Run
			})
			wait(time.Second)
			w.log.Grow(1) // so that a first link has opened the tip
			wait(poll)
			asked, syncs, began := len(w.hashRequests("auditor-0")), disk.syncs.Load(), time.Now()
			state, _ := disk.Get(auditor.shelf.key(kindState))

			// The first caller gives up, which must not fail the others.
			sizes := []int64{1e8 + 1, 1e8 + 9, 1e8 + 300}
			hasty, cancel := context.WithTimeout(t.Context(), latency/2)
			defer cancel()
			var group sync.WaitGroup
			group.Go(func() { _ = auditor.Fetch(hasty, w.log.Tree(sizes[0])) })
			time.Sleep(time.Millisecond)
			for i := range 30 {
				group.Go(func() {
					if err := auditor.Fetch(t.Context(), head.Tree{N: sizes[i%len(sizes)]}); err != nil {
						t.Error(err)
					}
				})
			}
			group.Wait()
			if took := time.Since(began); took >= 2*latency {
				t.Errorf("%s: the requests took %v", api, took)
			}
			auditor.wantProvable(sizes...)
			if err := auditor.Fetch(t.Context(), w.log.Tree(sizes[1])); err != nil {
				t.Error(err)
			}
			if uris := w.hashRequests("auditor-0")[asked:]; len(uris) != want {
				t.Errorf("%s: requests: %q", api, uris)
			}
			if now, _ := disk.Get(auditor.shelf.key(kindState)); disk.syncs.Load() != syncs || !slices.Equal(now, state) || len(auditor.flights) > 0 {
				t.Errorf("%s: fetching synced, rewrote the state or left a flight", api)
			}
		})
	}
}

func TestAskBetween(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1000}, func(t *testing.T, w *world) {
		auditor := w.start("auditor-0")
		w.log.Grow(1000)
		wait(poll)
		asked := len(w.log.Requests())
		link, err := auditor.AskBetween(t.Context(), w.log.Tree(1100), w.open(w.log.Sign(1900)))
		if err != nil || link.Check() != nil || len(w.log.Requests()) > asked {
			t.Errorf("a pair that the mirror has took %d requests: %v", len(w.log.Requests())-asked, err)
		}
		fork := w.log.Rewrite("fork", 5)
		w.log.Show(fork)
		link, err = auditor.AskBetween(t.Context(), w.log.Tree(100), w.open(fork.Sign(2000)))
		if err != nil || link.From != fork.Tree(100) || auditor.knows(100) {
			t.Errorf("a pair off the branch: %v", err)
		}
	})
}

func TestFetchKeepsNothingThatDoesNotFit(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1e9}, func(t *testing.T, w *world) {
		auditor := w.start("auditor-0")
		for _, size := range []int64{-1, 1e9 + 1, 1 << 62} {
			if auditor.Fetch(t.Context(), head.Tree{N: size}) == nil {
				t.Errorf("size %d was fetched", size)
			}
		}
		w.log.Set(simlog.CorruptTiles)
		if err := auditor.Fetch(t.Context(), w.log.Tree(12345)); err == nil || source.IsThrottled(err) || auditor.knows(12345) {
			t.Errorf("with corrupt tiles: %v", err)
		}
		w.log.Set()
		for _, size := range []int64{12345, 1 << 16, 3 << 8, 1e9 - 256} {
			if err := auditor.Fetch(t.Context(), w.log.Tree(size)); err != nil {
				t.Fatal(err)
			}
			auditor.wantProvable(size)
		}
		w.front = func(*http.Request) int { return http.StatusTooManyRequests }
		if err := w.start("auditor-0").Fetch(t.Context(), w.log.Tree(5e8+1)); !source.IsThrottled(err) {
			t.Errorf("under a rate limit: %v", err)
		}
	})
}
