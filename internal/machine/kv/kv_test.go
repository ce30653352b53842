package kv_test

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
)

// childVariable names the store of a test that runs as its own child.
const childVariable = "TREEPOLLEN_TEST_STORE"

// runChild runs a test again in a process of its own, since a store that fails ends its process.
func runChild(t *testing.T, dir string) (status int, output string) {
	test, _, _ := strings.Cut(t.Name(), "/")
	child := exec.CommandContext(t.Context(), must.Get(os.Executable()), "-test.run=^"+test+"$")
	child.Env = append(os.Environ(), childVariable+"="+dir)
	printed, _ := child.CombinedOutput()
	return child.ProcessState.ExitCode(), string(printed)
}

func open(t *testing.T, dir string, options ...kv.Option) *kv.Disk {
	t.Helper()
	disk, err := kv.OpenDisk(dir, slog.New(slog.DiscardHandler), options...)
	if err != nil {
		t.Fatal(err)
	}
	return disk
}

func shut(t *testing.T, disk *kv.Disk) {
	t.Helper()
	if err := disk.Close(); err != nil {
		t.Fatal(err)
	}
}

func setting(key, value string) *kv.Batch {
	var b kv.Batch
	b.Set([]byte(key), []byte(value))
	return &b
}

func TestMemoryBehavesLikeDisk(t *testing.T) {
	disk, memory := open(t, t.TempDir()), kv.NewMemory()
	defer shut(t, disk)
	random := rand.New(rand.NewPCG(1, 2))
	key := func() []byte { return kv.Key('t', kv.Uint(random.IntN(40))) }
	for step := range 2000 {
		var b kv.Batch
		lo, hi := key(), key()
		switch random.IntN(10) {
		case 0:
			b.DeleteRange(kv.Key('t'), hi)
		case 1, 2:
			b.Delete(lo)
		default:
			b.Set(lo, kv.Uint(step))
		}
		var seen [2][]string
		for i, store := range []kv.Store{disk, memory} {
			store.Write(&b)
			note := func(key, value []byte) bool {
				seen[i] = append(seen[i], fmt.Sprintf("%x %x", key, value))
				return len(seen[i])%7 != 0
			}
			store.Scan(lo, hi, note)
			store.ScanBack(lo, hi, note)
			value, found := store.Get(hi)
			seen[i] = append(seen[i], fmt.Sprintf("%x %v", value, found))
		}
		if !slices.Equal(seen[0], seen[1]) {
			t.Fatalf("step %d: the disk has %v, memory %v", step, seen[0], seen[1])
		}
	}
}

func TestAnEmptySyncMakesEarlierWritesDurable(t *testing.T) {
	fs := vfs.NewCrashableMem()
	disk, memory := open(t, "store", kv.WithFS(fs)), kv.NewMemory()
	for _, store := range []kv.Store{disk, memory} {
		store.Write(setting("before", "1"))
		store.WriteSync(&kv.Batch{})
		store.Write(setting("after", "1"))
	}
	rebooted := open(t, "store", kv.WithFS(fs.CrashClone(vfs.CrashCloneCfg{})))
	defer shut(t, rebooted)
	defer shut(t, disk)
	for _, store := range []kv.Store{rebooted, memory.CrashImage()} {
		_, before := store.Get([]byte("before"))
		if _, after := store.Get([]byte("after")); !before || after {
			t.Errorf("%T kept the synced write: %v, and the later one: %v", store, before, after)
		}
	}
}

func TestDamagedStoreIsSetAside(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "store")
	disk := open(t, dir)
	disk.WriteSync(setting("key", "value"))
	shut(t, disk)
	manifests, _ := filepath.Glob(filepath.Join(dir, "MANIFEST-*"))
	for _, manifest := range manifests {
		if err := os.Remove(manifest); err != nil {
			t.Fatal(err)
		}
	}
	disk = open(t, dir)
	defer shut(t, disk)
	if _, found := disk.Get([]byte("key")); found {
		t.Error("the new store is not empty")
	}
	if files, err := os.ReadDir(dir + ".damaged"); err != nil || len(files) == 0 {
		t.Errorf("the damaged files are gone: %v", err)
	}
}

func TestAnotherFormatIsRefusedAndLeftAlone(t *testing.T) {
	for _, other := range []string{"1", "7"} {
		dir := t.TempDir()
		disk := open(t, dir)
		disk.WriteSync(setting(string(kv.Key(kv.SpaceFormat)), other))
		shut(t, disk)
		files := func() (all []string) {
			for _, file := range must.Get(os.ReadDir(dir)) {
				all = append(all, file.Name(), string(must.Get(os.ReadFile(filepath.Join(dir, file.Name())))))
			}
			return all
		}
		before := files()
		for range 2 {
			if _, err := kv.OpenDisk(dir, slog.New(slog.DiscardHandler)); err == nil || !strings.Contains(err.Error(), `format "`+other+`"`) {
				t.Fatalf("got %v", err)
			}
		}
		if !slices.Equal(files(), before) {
			t.Errorf("the files of format %s have changed", other)
		}
	}
}

func TestEarlierFormatsOpenWholeAndAreMarked6(t *testing.T) {
	for _, earlier := range []string{"2", "3", "4", "5"} {
		dir, mark := t.TempDir(), kv.Key(kv.SpaceFormat)
		disk := open(t, dir)
		disk.WriteSync(setting(string(mark), earlier))
		disk.WriteSync(setting("key", "value"))
		shut(t, disk)
		disk = open(t, dir)
		format, _ := disk.Get(mark)
		if value, _ := disk.Get([]byte("key")); string(format) != "6" || string(value) != "value" {
			t.Errorf("from format %s: format %q, value %q", earlier, format, value)
		}
		shut(t, disk)
	}
}

func TestFullDiskIsNotTakenForDamage(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "store")
	disk := open(t, dir)
	disk.WriteSync(setting("key", "value"))
	shut(t, disk)
	full := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpLock {
			return &os.PathError{Op: "open", Path: op.Path, Err: syscall.ENOSPC}
		}
		return nil
	}))
	if _, err := kv.OpenDisk(dir, slog.New(slog.DiscardHandler), kv.WithFS(full)); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("got %v", err)
	}
	disk = open(t, dir)
	defer shut(t, disk)
	if _, found := disk.Get([]byte("key")); !found {
		t.Error("the store lost its contents")
	}
}
