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
	disk.filters.scans.Wait()
	for n := range each {
		wantHeld(n%writers, n)
	}
	if !disk.filters.lacks(key(writers, 0)) && !disk.filters.lacks(key(writers, 1)) {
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
		disk.filters.scans.Wait()
	}
	disk.ExpectMisses(Key('t'))
	disk.filters.scans.Wait()
	disk.filters.of(Key('t')).complete.Load().added.Store(keysPerWord*minSketchWords - 2)
	for _, last := range []bool{false, true} {
		key := Key('t', Uint(disk.filters.of(Key('t')).complete.Load().added.Load()))
		if churn(key); disk.filters.lacks(key) != last {
			t.Errorf("at the last key of the sketch's life: %v; forgotten: %v", last, !last)
		}
	}
}

func TestEachPrefixHasAFilterThatFitsItsKeys(t *testing.T) {
	const keys = 2000
	disk := must.Get(OpenDisk("store", slog.New(slog.DiscardHandler), WithFS(vfs.NewMem())))
	defer disk.Close()
	var b Batch
	for n := range keys {
		b.Set(Key('t', Uint(n)), nil)
		b.Set(Key('u', Uint(n)), nil)
	}
	disk.ExpectMisses(Key('u'))
	disk.Write(&b)
	disk.renew(disk.filters.of(Key('t')), 1)
	disk.filters.scans.Wait()
	known := 0
	for n := range 2 * keys {
		for _, key := range [][]byte{Key('t', Uint(n)), Key('u', Uint(n))} {
			if _, ok := disk.Get(key); ok != (n < keys) {
				t.Fatalf("key %x is found: %v", key, ok)
			}
			if disk.filters.lacks(key) {
				known++
			}
		}
	}
	if known < 2*keys*9/10 {
		t.Errorf("the filters know %d of %d absent keys", known, 2*keys)
	}
}
