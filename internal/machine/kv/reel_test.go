package kv

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelstone.example/treepollen/internal/machine/must"
)

func openOn(fs vfs.FS, dir string) *Disk {
	return must.Get(OpenDisk(dir, slog.New(slog.DiscardHandler), WithFS(fs)))
}

func contentsOf(r *Reel) map[string]string {
	found := map[string]string{}
	r.Scan(nil, []byte{255}, func(key, value []byte) bool {
		found[string(key)] = string(value)
		return true
	})
	return found
}

func (r *Reel) endFile() {
	batch, _ := r.apply(&Batch{})
	r.flush(batch, true)
}

func TestAReelKeepsWhatWasSyncedThroughPowerCuts(t *testing.T) {
	random, fs := rand.New(rand.NewPCG(1, 2)), vfs.NewCrashableMem()
	disk, want := openOn(fs, "store"), map[string]string{}
	for step := range 2500 {
		var b Batch
		key, r := fmt.Sprint("key", random.IntN(1+random.IntN(60))), disk.Reel()
		switch roll := random.IntN(100); {
		case roll < 55:
			value := bytes.Repeat(fmt.Append(nil, step), random.IntN(200))
			if roll == 0 { // So that files are used again.
				value = append(value, make([]byte, fullFile)...)
				key = "key0"
			}
			b.Set([]byte(key), value)
			want[key] = string(value)
		case roll < 82:
			b.Delete([]byte(key))
			delete(want, key)
		case roll < 92:
			r.endFile()
		case roll < 97:
			r.clean(0)
		case roll < 98:
			must.Do(disk.Close())
			if disk = openOn(fs, "store"); !maps.Equal(contentsOf(disk.Reel()), want) {
				t.Fatalf("step %d: a restart has changed the contents", step)
			}
		default:
			r.WriteSync(&Batch{})
			b.Set([]byte(key), []byte("unsynced"))
			r.Write(&b)
			r.clean(0)
			fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: rand.New(rand.NewPCG(3, uint64(step)))})
			must.Do(disk.Close())
			disk = openOn(fs, "store")
			got := contentsOf(disk.Reel())
			for k, value := range want {
				if kept, found := got[k]; !found || kept != value && (k != key || kept != "unsynced") {
					t.Fatalf("step %d: the synced value of %s is lost", step, k)
				}
			}
			for k, value := range got {
				if _, found := want[k]; !found && value != "unsynced" {
					t.Fatalf("step %d: %s was deleted, and is back", step, k)
				}
			}
			want, b = got, Batch{}
		}
		disk.Reel().Write(&b)
		if got, _ := disk.Reel().Get([]byte(key)); string(got) != want[key] {
			t.Fatalf("step %d: %s has the wrong value", step, key)
		}
	}
	must.Do(disk.Close())
}

func TestAReelStaysSmallUnderConcurrentWriters(t *testing.T) {
	fs := vfs.NewMem()
	disk := openOn(fs, "store")
	r := disk.Reel()
	var writers sync.WaitGroup
	for w := range byte(4) {
		writers.Go(func() {
			for n := range 400 {
				var b Batch
				b.Set(Key(w, Uint(n+5)), bytes.Repeat([]byte{byte(n + 5)}, 32<<10))
				b.Delete(Key(w, Uint(n)))
				r.WriteSync(&b)
				if got, _ := r.Get(Key(w, Uint(n+1))); n > 4 && bytes.Count(got, []byte{byte(n + 1)}) != 32<<10 {
					t.Errorf("value %d is wrong", n+1)
				}
			}
		})
	}
	writers.Wait()
	must.Do(disk.Close())
	disk = openOn(fs, "store")
	if left, size := len(contentsOf(disk.Reel())), disk.Reel().size(); left != 20 || size > fullFile {
		t.Errorf("%d values are left, in %d bytes", left, size)
	}
	must.Do(disk.Close())
}

func FuzzParseRecord(f *testing.F) {
	f.Add(appendRecord(nil, 1, change{set, []byte("key"), []byte("value")}))
	f.Add(appendRecord(nil, 1, change{remove, []byte("key"), make([]byte, graveSize)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, size := parseRecord(data, 1); size > 0 && c.kind != blanked && !bytes.Equal(appendRecord(nil, 1, c), data[:size]) {
			t.Error("a record has two spellings")
		}
	})
}
