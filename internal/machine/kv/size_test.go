package kv

import (
	"fmt"
	"log/slog"
	"os"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
)

func TestASmallStoresSizeIsAboutThatOfItsFiles(t *testing.T) {
	dir := t.TempDir()
	d := must.Get(OpenDisk(dir, slog.New(slog.DiscardHandler)))
	defer d.Close()
	var b Batch
	b.Set(Key(SpaceJudge), make([]byte, 100_000))
	d.WriteSync(&b)
	var files int64
	for _, file := range must.Get(os.ReadDir(dir)) {
		files += must.Get(file.Info()).Size()
	}
	var symptom error
	if size := d.Size(); size < files/2 {
		symptom = fmt.Errorf("the size is %d, and the files have %d bytes", size, files)
	}
	if symptom != nil {
		t.Error(symptom)
	}
}
