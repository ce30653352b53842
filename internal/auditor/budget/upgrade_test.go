package budget

import (
	"fmt"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// countAcrossTheUpgrade tallies one head more than the budget, half of them as an earlier release stored them.
func countAcrossTheUpgrade(t *testing.T, logs *head.Logs, hasCopies bool) (uncounted error) {
	disk, listed := kv.NewMemory(), logs.All()[0]
	mark := func(i int) Mark {
		h := must.Get(logs.Open(log.Sign(head.Tree{N: 7}, fmt.Sprint("tag ", i))))
		return Mark{Period: Period{First: 1, Span: 1, Signed: true}, Key: entry.HeadKey(h), Form: h.Form()}
	}
	var old kv.Batch
	forms := map[feed.Key]head.Form{}
	for i := range listed.HeadsPerHour / 2 {
		m := mark(i)
		if hasCopies {
			forms[m.Key] = m.Form
		}
		old.Set(append(m.hour().prefix(), m.Key[:]...), kv.Uint(1))
	}
	disk.Write(&old)
	b := New(disk)
	b.FormOf = func(key feed.Key) head.Form { return forms[key] }
	for i := listed.HeadsPerHour / 2; i < listed.HeadsPerHour; i++ {
		if excess := b.Tally(listed, mark(i), true); len(excess) > 0 {
			t.Fatalf("head %d shows an excess of %d heads", i+1, len(excess))
		}
	}
	if got := len(b.Tally(listed, mark(listed.HeadsPerHour), true)); got != listed.HeadsPerHour+1 {
		return fmt.Errorf("head %d shows an excess of %d heads", listed.HeadsPerHour+1, got)
	}
	return nil
}

func TestMarksOfAnEarlierReleaseAddUpWithNewOnes(t *testing.T) {
	if err := countAcrossTheUpgrade(t, headtest.Logs(log), false); err != nil {
		t.Error(err)
	}
}

func TestMarksOfAnEarlierReleaseAddUpThoughTheLogHasTwoKeys(t *testing.T) {
	config := log.Config()
	config.Keys = []string{headtest.NewCosigningLog(config.Origin, config.Origin).Ed25519Key}
	logs := must.Get(head.NewLogs([]head.LogConfig{config}))
	if err := countAcrossTheUpgrade(t, logs, true); err != nil {
		t.Error(err)
	}
	t.Run("at a counter that is not their home", func(t *testing.T) {
		knownbug.Expect(t, "K613", countAcrossTheUpgrade(t, logs, false))
	})
}
