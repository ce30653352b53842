package kv_test

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keelstone.example/treepollen/internal/kv"
	"keelstone.example/treepollen/internal/must"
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
