package observe

import (
	"testing"

	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/almanac"
)

func FuzzReadPage(f *testing.F) {
	log, r := simlog.New(simlog.Config{Origin: "log.example", Size: 1e6}), almanac.Range{Level: 12, Index: 11}
	var heads [][]byte
	for i := range int64(60) {
		heads = append(heads, log.Sign(r.Hi()-i*i).Note)
	}
	_, page, _ := almanac.Bind(r, heads, func(r almanac.Range) (simlog.Hash, bool) { return log.Node(r.Level, r.Index), true })
	if found := inPage(page, heads); len(found) != len(heads) {
		f.Errorf("found %d of %d heads", len(found), len(heads))
	}
	f.Add(page)
	f.Fuzz(func(_ *testing.T, page []byte) { readPage(page) })
}
