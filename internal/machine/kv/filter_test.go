package kv

import (
	"log/slog"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelstone.example/treepollen/internal/machine/must"
)

func TestTheFilterHidesNoKeyWhileItIsRebuilt(t *testing.T) {
	const writers, each = 4, 3000
	disk := must.Get(OpenDisk("store", slog.New(slog.DiscardHandler), WithFS(vfs.NewMem())))
	defer disk.Close()
	key := func(writer, n int) []byte { return Key('t', Uint(writer), Uint(n)) }
	wantHeld := func(writer, n int) {
		if _, ok := disk.Get(key(writer, n)); !ok {
			t.Errorf("key %d of writer %d is hidden", n, writer)
		}
	}
	var writing sync.WaitGroup
	for writer := range writers {
		writing.Go(func() {
			for n := range each {
				var b Batch
				b.Set(key(writer, n), nil)
				disk.Write(&b)
				if n > each/10 {
					disk.ExpectMisses(Key('t'))
				}
				wantHeld(writer, n)
				wantHeld(writer, n/2)
			}
		})
	}
	writing.Wait()
	disk.filter.scans.Wait()
	for n := range each {
		wantHeld(n%writers, n)
	}
	if !disk.filter.lacks(key(writers, 0)) && !disk.filter.lacks(key(writers, 1)) {
		t.Error("the filter does not know absent keys")
	}
	if _, ok := disk.Get(Key(SpaceFormat)); !ok {
		t.Error("the filter hides a key with another prefix")
	}
}

func TestAWornFilterForgetsDeletedKeys(t *testing.T) {
	disk := must.Get(OpenDisk("store", slog.New(slog.DiscardHandler), WithFS(vfs.NewMem())))
	defer disk.Close()
	churn := func(key []byte) {
		var b Batch
		b.Set(key, nil)
		b.Delete(key)
		disk.Write(&b)
		disk.filter.scans.Wait()
	}
	disk.ExpectMisses(Key('t'))
	disk.filter.scans.Wait()
	disk.filter.complete.Load().added.Store(sketchLife - 2)
	for _, last := range []bool{false, true} {
		key := Key('t', Uint(disk.filter.complete.Load().added.Load()))
		if churn(key); disk.filter.lacks(key) != last {
			t.Errorf("at the last key of the sketch's life: %v; forgotten: %v", last, !last)
		}
	}
}
