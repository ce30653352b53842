package home

import (
	"context"
	"flag"
	"log/slog"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/replica"
)

var benchHeads = flag.Int("heads", 100_000, "how many heads BenchmarkRefill copies")

// BenchmarkRefill has one of three auditors fill a new disk. Give it -benchtime 1x -v.
func BenchmarkRefill(b *testing.B) {
	c, disks := hosttest.New(b, 3, 3, log.Config()), map[string]*kv.Disk{}
	open := func(name string) {
		opened := must.Get(kv.OpenDisk(b.TempDir(), slog.New(slog.DiscardHandler), kv.WithLargeCache(true)))
		b.Cleanup(func() { c.Crash(name); must.Do(opened.Close()) })
		disks[name] = opened
	}
	start := func(name string) (k *Holder) {
		c.Start(name, func(env host.Env) func(context.Context) {
			env.Store = disks[name]
			k = NewHolder(env)
			k.Auditor.Founder = func() bool { return name != "auditor-0" }
			return k.Run
		})
		return k
	}
	sources := []string{"auditor-1", "auditor-2"}
	for _, name := range sources {
		open(name)
	}
	var signing errgroup.Group
	signing.SetLimit(runtime.GOMAXPROCS(0))
	for first := 0; first < *benchHeads; first += 1000 {
		signing.Go(func() error {
			var page []replica.Record
			for i := range 1000 {
				page = append(page, recordOf(proven(log.Head(head.Tree{N: int64(1 + 100*(first+i))}))))
			}
			for _, name := range sources {
				(&disk{store: disks[name]}).Write(page, nil)
			}
			return nil
		})
	}
	must.Do(signing.Wait())
	await := func(holders ...*Holder) {
		for slices.ContainsFunc(holders, func(k *Holder) bool { return !k.Restored() }) {
			time.Sleep(10 * time.Millisecond)
		}
	}
	began := time.Now()
	await(start(sources[0]), start(sources[1]))
	b.Log("a restart takes ", time.Since(began))
	for b.Loop() {
		open("auditor-0")
		await(start("auditor-0"))
	}
}
