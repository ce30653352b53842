package kv

import (
	"bytes"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
)

func TestAStartDropsNoWholeRecordOfAReelInSilence(t *testing.T) {
	for name, damage := range map[string]func(record []byte){
		"value":          func(record []byte) { record[len(record)-1] ^= 1 },
		"length":         func(record []byte) { record[recordHeader-1] ^= 8 },
		"zeros":          func(record []byte) { clear(record) },
		"blank's length": func(record []byte) { clear(record); record[kindAt], record[recordHeader-1] = byte(blanked), 20 },
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			disk := openOn(nil, dir)
			for _, key := range []string{"a", "b", "c", "d"} {
				if setSynced(disk, key, "value "+key); key == "c" {
					disk.Reel().endFile()
				}
			}
			must.Do(disk.Close())
			damageRecord(dir, "bvalue b", damage)
			for _, warns := range []bool{true, false} { // The first life replaces the file.
				var warnings bytes.Buffer
				disk = must.Get(OpenDisk(dir, slog.New(slog.NewTextHandler(&warnings, &slog.HandlerOptions{Level: slog.LevelWarn}))))
				got := contentsOf(disk.Reel())
				must.Do(disk.Close())
				if !maps.Equal(got, map[string]string{"a": "value a", "c": "value c", "d": "value d"}) || bytes.Contains(warnings.Bytes(), []byte("damaged")) != warns {
					t.Errorf("the reel has %v, and warns %q", got, &warnings)
				}
			}
		})
	}
}

func TestATornValueDoesNotDeleteTheOneThatItReplaces(t *testing.T) {
	dir, crashed := t.TempDir(), t.TempDir()
	must.Do(openOn(nil, crashed).Close())
	disk := openOn(nil, dir)
	setSynced(disk, "a", "old")
	setSynced(disk, "a", "new")
	path := firstReelFile(dir)
	must.Do(os.WriteFile(filepath.Join(crashed, filepath.Base(path)), must.Get(os.ReadFile(path)), 0o600))
	must.Do(disk.Close())
	damageRecord(crashed, "anew", func(record []byte) { clear(record) })
	disk = openOn(nil, crashed)
	if got := contentsOf(disk.Reel()); got["a"] != "old" {
		t.Errorf("the reel has %v", got)
	}
	must.Do(disk.Close())
}

func setSynced(disk *Disk, key, value string) {
	var b Batch
	b.Set([]byte(key), []byte(value))
	disk.Reel().WriteSync(&b)
}

func firstReelFile(dir string) string {
	return must.Get(filepath.Glob(filepath.Join(dir, "*.reel")))[0]
}

func damageRecord(dir, keyAndValue string, damage func(record []byte)) {
	data := must.Get(os.ReadFile(firstReelFile(dir)))
	at := bytes.Index(data, []byte(keyAndValue))
	damage(data[at-recordHeader : at+len(keyAndValue)])
	must.Do(os.WriteFile(firstReelFile(dir), data, 0o600))
}
