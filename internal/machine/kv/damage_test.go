package kv_test

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
)

const largeValues = 400

// large returns the n-th key and its value. Together they fill several tables.
func large(n int) (key, value []byte) {
	value = make([]byte, 16<<10+n*100)
	_, _ = rand.NewChaCha8([32]byte{byte(n), byte(n >> 8)}).Read(value)
	return kv.Key('t', value[:16]), value
}

func TestAStoreWithDamagedTablesIsSetAside(t *testing.T) {
	if dir := os.Getenv(childVariable); dir != "" {
		disk := must.Get(kv.OpenDisk(dir, slog.Default()))
		for n := range largeValues {
			key, want := large(n)
			if got, found := disk.Get(key); found && !bytes.Equal(got, want) {
				t.Fatalf("value %d is wrong", n)
			}
		}
		return
	}
	for name, damage := range map[string]func(path string) error{
		"missing":   os.Remove,
		"cut short": func(path string) error { return os.Truncate(path, 1000) },
		"changed": func(path string) error {
			contents := must.Get(os.ReadFile(path))
			contents[len(contents)/3] ^= 1
			return os.WriteFile(path, contents, 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir := filepath.Join(t.TempDir(), "store")
			disk := open(t, dir)
			for n := range largeValues {
				var b kv.Batch
				b.Set(large(n))
				disk.Write(&b)
			}
			shut(t, disk)
			for _, path := range must.Get(filepath.Glob(filepath.Join(dir, "*.sst"))) {
				if err := damage(path); err != nil {
					t.Fatal(err)
				}
			}
			var status int
			var output string
			for range 2 { // The first may stop when it finds the damage.
				if status, output = runChild(t, dir); strings.Contains(output, "is wrong") {
					t.Fatalf("%s", output)
				}
			}
			if _, asideErr := os.Stat(dir + ".damaged"); status != 0 || asideErr != nil {
				t.Errorf("the second start ended with status %d; the damaged store: %v\n%s", status, asideErr, output)
			}
		})
	}
}

func TestOnlyDamageMovesAStoreAside(t *testing.T) {
	spoil := func(pattern string, how func(path string) error) func(string) []kv.Option {
		return func(dir string) []kv.Option {
			for _, path := range must.Get(filepath.Glob(filepath.Join(dir, pattern))) {
				must.Do(how(path))
			}
			return nil
		}
	}
	overwrite := func(path string) error { return os.WriteFile(path, bytes.Repeat([]byte("rubbish\n"), 50), 0o600) }
	cutInALine := func(path string) error {
		return os.Truncate(path, int64(bytes.Index(must.Get(os.ReadFile(path)), []byte("BytewiseComparator"))))
	}
	flipABit := func(path string) error {
		return os.WriteFile(path, bytes.Replace(must.Get(os.ReadFile(path)), []byte("Bytewise"), []byte("Cytewise"), 1), 0o600)
	}
	loseBoth := func(dir string) []kv.Option {
		spoil("OPTIONS-*", os.Remove)(dir)
		return spoil("marker.format-version.*", os.Remove)(dir)
	}
	failing := func(err error) func(string) []kv.Option {
		return func(string) []kv.Option {
			return []kv.Option{kv.WithFS(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpOpen && strings.Contains(op.Path, "MANIFEST") {
					return err
				}
				return nil
			})))}
		}
	}
	for name, c := range map[string]struct {
		prepare func(dir string) []kv.Option
		damage  bool
	}{
		"a garbled manifest":     {spoil("MANIFEST-*", overwrite), true},
		"a lost marker":          {spoil("marker.manifest.*", os.Remove), true},
		"a lost format marker":   {spoil("marker.format-version.*", os.Remove), true},
		"options cut short":      {spoil("OPTIONS-*", cutInALine), true},
		"a bit of the options":   {spoil("OPTIONS-*", flipABit), true},
		"no options or marker":   {loseBoth, true},
		"an unknown error":       {failing(errors.New("something new")), false},
		"an I/O error":           {failing(&os.PathError{Op: "open", Path: "MANIFEST-1", Err: syscall.EIO}), false},
		"a lost mount":           {failing(&os.PathError{Op: "open", Path: "/mnt", Err: syscall.ENOENT}), false},
		"a later Pebble's store": {spoil("marker.format-version.*", func(path string) error { return os.Rename(path, path+"9") }), false},
	} {
		t.Run(name, func(t *testing.T) {
			dir := filepath.Join(t.TempDir(), "store")
			disk := open(t, dir)
			disk.WriteSync(setting("key", "value"))
			shut(t, disk)
			shut(t, open(t, dir)) // Now it has a table.
			disk, err := kv.OpenDisk(dir, slog.New(slog.DiscardHandler), c.prepare(dir)...)
			if err == nil {
				shut(t, disk)
			} else if !strings.Contains(err.Error(), "move the folder away") {
				t.Errorf("no remedy in: %v", err)
			}
			if aside, _ := filepath.Glob(dir + ".damaged/*.sst"); (len(aside) > 0) != c.damage || (err == nil) != c.damage {
				t.Errorf("set aside: %v; error: %v", aside, err)
			}
		})
	}
}
