package daemon

import (
	"context"
	"log/slog"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestTheHeapFollowsTheLoad(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		name             string
		live, rate, goal float64
	}{
		{"young and idle", 9, 0.5, 17},
		{"just started", 5, 200, 15},
		{"old and idle", 20, 0.5, 28},
		{"idle with much to keep", 80, 0.5, 112},
		{"lightly loaded", 20, 3, 35},
		{"busy", 32, 100, 80},
	} {
		if goal := c.live * float64(100+gcPercent(c.live*mib, c.rate*mib)) / 100; goal < c.goal || goal > c.goal+1 {
			t.Errorf("%s: the heap may grow to %.1f MiB, want %.0f", c.name, goal, c.goal)
		}
	}
}

func TestOnlyLastingWorkCountsAsLoad(t *testing.T) {
	const mib = 1 << 20
	if rate := nextRate(0.3*mib, 8*mib, 20*time.Millisecond); gcPercent(16*mib, rate) != 50 {
		t.Errorf("one flush counts as %.1f MiB a second", rate/mib)
	}
	rate := 0.0
	for range 10 {
		rate = nextRate(rate, 10*mib, 100*time.Millisecond)
	}
	if gcPercent(16*mib, rate) != 200 {
		t.Errorf("a second of load counts as %.1f MiB a second", rate/mib)
	}
	if rate = nextRate(rate, 8*mib, 16*time.Second); rate != 0.5*mib {
		t.Errorf("the quiet after it counts as %.1f MiB a second", rate/mib)
	}
}

func TestEveryCollectionAdjustsTheNext(t *testing.T) {
	t.Setenv("GOGC", "")
	store := must.Get(kv.OpenDisk(t.TempDir(), slog.New(slog.DiscardHandler)))
	defer store.Close()
	const untouched = 1 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(untouched))
	ctx, stop := context.WithCancel(t.Context())
	var fitting sync.WaitGroup
	defer fitting.Wait()
	defer stop()
	fitting.Go(func() { _ = fitMemory(ctx, store) })
	for range 3 {
		for debug.SetGCPercent(untouched) == untouched {
			runtime.GC()
		}
	}
}
