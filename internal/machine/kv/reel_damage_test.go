package kv

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestAStartDropsNoWholeRecordOfAReelInSilence(t *testing.T) {
	dir := t.TempDir()
	disk := openOn(nil, dir)
	for _, key := range []string{"a", "b", "c"} {
		var b Batch
		b.Set([]byte(key), []byte("value "+key))
		disk.Reel().WriteSync(&b)
	}
	must.Do(disk.Close())
	path := must.Get(filepath.Glob(filepath.Join(dir, "*.reel")))[0]
	data := must.Get(os.ReadFile(path))
	data[bytes.Index(data, []byte("value b"))] ^= 1
	must.Do(os.WriteFile(path, data, 0o600))

	var warnings bytes.Buffer
	disk = must.Get(OpenDisk(dir, slog.New(slog.NewTextHandler(&warnings, &slog.HandlerOptions{Level: slog.LevelWarn}))))
	got := contentsOf(disk.Reel())
	must.Do(disk.Close())
	if got["a"] != "value a" || got["b"] != "" {
		t.Fatalf("the reel has %v", got)
	}
	var symptom error
	if got["c"] != "value c" && warnings.Len() == 0 {
		symptom = errors.New("the synced record after a damaged one is gone, with no warning")
	}
	knownbug.Expect(t, "K176", symptom)
}
