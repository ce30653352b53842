package kv_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
)

// Whatever is damaged, a store may come back empty or old, but never with a record that lacks an earlier one.
func TestADamagedManifestLeavesNoGap(t *testing.T) {
	keys := []string{"t1", "t2", "t3"}
	for name, writeFirst := range map[string]func(dir string){
		"a new store": func(dir string) {
			disk := open(t, dir)
			disk.WriteSync(setting(keys[0], "value"))
			shut(t, disk)
		},
		"a store of format 2": func(dir string) {
			db := must.Get(pebble.Open(dir, &pebble.Options{FormatMajorVersion: pebble.FormatValueSeparation}))
			must.Do(db.Set(kv.Key(kv.SpaceFormat), []byte("2"), nil))
			must.Do(db.Set([]byte(keys[0]), []byte("value"), nil))
			must.Do(db.Close())
		},
	} {
		sound := filepath.Join(t.TempDir(), "store")
		writeFirst(sound)
		for last := 1; last < len(keys); last++ {
			disk := open(t, sound)
			disk.WriteSync(setting(keys[last], "value"))
			shut(t, disk)
			manifest := slices.Max(must.Get(filepath.Glob(filepath.Join(sound, "MANIFEST-*"))))
			for _, back := range []int{1, 8, 40, 80, 120} {
				t.Run(fmt.Sprintf("%s, %d records, %d bytes from the end", name, last+1, back), func(t *testing.T) {
					dir, contents := filepath.Join(t.TempDir(), "store"), must.Get(os.ReadFile(manifest))
					must.Do(os.CopyFS(dir, os.DirFS(sound)))
					contents[max(len(contents)-back, 0)] ^= 1
					must.Do(os.WriteFile(filepath.Join(dir, filepath.Base(manifest)), contents, 0o600))
					disk := open(t, dir)
					defer shut(t, disk)
					var held []string
					disk.Scan([]byte("t"), []byte("u"), func(key, _ []byte) bool {
						held = append(held, string(key))
						return true
					})
					if !slices.Equal(held, keys[:len(held)]) {
						t.Errorf("the store has %v", held)
					}
				})
			}
		}
	}
}

func TestPowerCutsAreNotTakenForAGap(t *testing.T) {
	fs, dir := vfs.NewCrashableMem(), filepath.Join(t.TempDir(), "store")
	for round := range 80 { // More logs than the chain has links.
		disk := open(t, dir, kv.WithFS(fs))
		for n := range round {
			if _, found := disk.Get(kv.Key('t', kv.Uint(n))); !found {
				t.Fatalf("round %d lacks record %d", round, n)
			}
		}
		disk.WriteSync(setting(string(kv.Key('t', kv.Uint(round))), "value"))
		for range round % 4 {
			disk.Write(setting("unsynced", string(make([]byte, 200<<10))))
		}
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
		shut(t, disk)
	}
}
