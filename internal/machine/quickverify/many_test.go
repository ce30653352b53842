package quickverify

import (
	"fmt"
	"runtime"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
)

func TestManyLogsGetFewTablesAndAllVerify(t *testing.T) {
	var configs []head.LogConfig
	var notes [][]byte
	for i := range 8 * quickLogs {
		log := simlog.New(simlog.Config{Origin: fmt.Sprint("example.com/", i), Size: 1})
		configs, notes = append(configs, head.LogConfig{Origin: log.Origin(), Key: log.Key()}), append(notes, log.Head().Note)
	}
	plain := must.Get(head.NewLogs(configs))
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	logs := Logs(plain)
	runtime.GC()
	runtime.ReadMemStats(&after)
	if kept := int64(after.HeapAlloc - before.HeapAlloc); kept > 16<<20 {
		t.Errorf("%d logs keep %d MiB", len(configs), kept>>20)
	}
	for _, note := range notes {
		if _, err := logs.Open(note); err != nil {
			t.Fatal(err)
		}
	}
}
