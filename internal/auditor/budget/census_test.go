package budget

import (
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/entry"
)

func TestACheckpointCountsOnceWhicheverSignaturesACopyHas(t *testing.T) {
	const allowed = 20
	timed := headtest.NewCosigningLog("example.com/log", "example.com/log")
	logs := must.Get(head.NewLogs([]head.LogConfig{{Origin: timed.Origin, HeadsPerHour: allowed, Keys: []string{log.Config().Key, timed.Ed25519Key, timed.MLDSAKey}}}))
	for _, ofOneSize := range []int{1, 3, allowed + 1} {
		disk, now := kv.NewMemory(), clock.Now()
		b := New(disk)
		for i := range allowed + 1 {
			tree := head.Tree{N: int64(1 + i/ofOneSize)}
			text, ed25519, mldsa := timed.Sign(tree, now.Add(-time.Duration(i)*time.Second))
			copies := []string{text + mldsa, text + ed25519, text + ed25519 + mldsa, string(log.Sign(tree)) + ed25519 + mldsa}
			var shown [3]int
			for j := range copies {
				h := must.Get(logs.Open([]byte(copies[(i+j)%len(copies)])))
				mark := func(hour int64) Mark {
					return Mark{Period: Period{First: hour, Span: 1}, Key: entry.HeadKey(h), Form: h.Form()}
				}
				shown[0] = max(shown[0], len(b.Count(h, Dating{Current: true, Since: now}, true)))
				shown[1] = max(shown[1], len(b.Tally(h.Log(), mark(1), true)))
				shown[2] = max(shown[2], len(New(disk).Tally(h.Log(), mark(2), true)))
			}
			want := i / allowed * (allowed + 1)
			if got := b.LastHour(logs.All()[0].ID()); got != i+1 || shown != [3]int{want, want, want} {
				t.Fatalf("%d checkpoints, %d of each size, count as %d, and reports show %v heads", i+1, ofOneSize, got, shown)
			}
		}
	}
}
