package kv

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/must"
)

const secretMark = "secret "

func secret(n int) []byte { return fmt.Appendf(nil, "%s%04d", secretMark, n) }

// secretsOn finds the secrets in the raw files of a reel.
func secretsOn(fs vfs.FS) map[string]bool {
	found := map[string]bool{}
	for _, name := range must.Get(fs.List("store")) {
		if !strings.HasSuffix(name, ".reel") {
			continue
		}
		file := must.Get(fs.Open(fs.PathJoin("store", name)))
		data := make([]byte, must.Get(file.Stat()).Size())
		must.Get(io.ReadFull(file, data))
		must.Do(file.Close())
		for _, rest := range bytes.Split(data, []byte(secretMark))[1:] {
			found[secretMark+string(rest[:min(len(rest), 4)])] = true
		}
	}
	return found
}

// The load rises and falls, so that files are used again and not wholly overwritten.
func TestADeletedValueSoonLeavesAReelsFiles(t *testing.T) {
	const pause, limit = 6 * time.Second, 150 * time.Second
	for _, keptPercent := range []int{0, 45, 80} {
		bubble.Test(t, func(t *testing.T) {
			random, fs := rand.New(rand.NewPCG(1, 2)), vfs.NewMem()
			disk, deletedAt, kept := openOn(fs, "store"), map[string]time.Time{}, 0
			var longest time.Duration
			for n := range 100 {
				var b Batch
				if n < 70 {
					b.Set(Uint(n), append(make([]byte, random.IntN(fullFile/6)), secret(n)...))
					kept++
				}
				if old := n - 2; old >= 0 && old < 70 && random.IntN(100) >= keptPercent {
					b.Delete(Uint(old))
					deletedAt[string(secret(old))] = time.Now()
					kept--
				}
				b.Set([]byte("latest"), Uint(n))
				disk.Reel().WriteSync(&b)
				time.Sleep(pause)
				synctest.Wait()
				if n%5 != 4 {
					continue
				}
				for found := range secretsOn(fs) {
					if at, deleted := deletedAt[found]; deleted {
						longest = max(longest, time.Since(at))
					}
				}
			}
			if t.Logf("with %d%% kept, a deleted value stayed for %v", keptPercent, longest); longest > limit {
				t.Fail()
			}
			must.Do(disk.Close())
			disk = openOn(fs, "store")
			if values, secrets := len(contentsOf(disk.Reel()))-1, len(secretsOn(fs)); values != kept || secrets != kept {
				t.Errorf("%d values and %d secrets are left, want %d", values, secrets, kept)
			}
			must.Do(disk.Close())
		})
	}
}

func TestACleanStopLeavesNoDeletedValueInAReelsFiles(t *testing.T) {
	for count := 2; count < 40; count += 3 {
		fs := vfs.NewMem()
		disk := openOn(fs, "store")
		for n := range count {
			var b Batch
			b.Set([]byte("latest"), append(make([]byte, fullFile/10), secret(n)...))
			disk.Reel().WriteSync(&b)
			disk.Reel().cleaners.Wait()
		}
		must.Do(disk.Close())
		if found := secretsOn(fs); len(found) != 1 || !found[string(secret(count-1))] {
			t.Errorf("after %d values under one key, the files have %v", count, found)
		}
	}
}

// watchedFS calls back after each write in place.
type watchedFS struct {
	vfs.FS
	wrote func()
}

type watchedFile struct {
	vfs.File
	wrote func()
}

func (fs watchedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	return watchedFile{file, fs.wrote}, err
}

func (f watchedFile) WriteAt(p []byte, offset int64) (int, error) {
	defer f.wrote()
	return f.File.WriteAt(p, offset)
}

func TestAPowerCutWhileAReelIsScrubbedLosesNothingAndLeavesNoSecret(t *testing.T) {
	const count = 9
	random, fs := rand.New(rand.NewPCG(1, 2)), vfs.NewCrashableMem()
	var images []vfs.FS
	disk := openOn(watchedFS{fs, func() {
		for range 4 {
			images = append(images, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
	}}, "store")
	valueOf := func(n int) []byte { return slices.Concat(bytes.Repeat([]byte{1}, 10_000), secret(n)) }
	var values, changes Batch
	for n := range count {
		values.Set(Uint(n), valueOf(n))
	}
	changes.Delete(Uint(0))
	changes.Delete(Uint(3))
	changes.Set(Uint(5), valueOf(count))
	r := disk.Reel()
	r.Write(&values)
	r.endFile()
	r.cleaners.Wait()
	r.Write(&changes)
	r.clean(0)
	want := contentsOf(r)
	if must.Do(disk.Close()); len(images) == 0 {
		t.Fatal("nothing was overwritten")
	}
	for i, image := range images {
		disk := openOn(image, "store")
		if got := contentsOf(disk.Reel()); !maps.Equal(got, want) {
			t.Errorf("cut %d leaves %d values, and not the right %d", i, len(got), len(want))
		}
		must.Do(disk.Close())
		if found := secretsOn(image); len(found) != len(want) {
			t.Errorf("cut %d leaves %v", i, found)
		}
	}
}
