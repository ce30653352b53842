package budget

import (
	"fmt"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/entry"
)

func TestMarksOfAnEarlierReleaseAddUpWithNewOnes(t *testing.T) {
	disk, listed := kv.NewMemory(), log.Head(head.Tree{N: 7}).Log()
	mark := func(i int) Mark {
		h := log.Head(head.Tree{N: 7}, fmt.Sprint("tag ", i))
		return Mark{Period: Period{First: 1, Span: 1, Signed: true}, Key: entry.HeadKey(h), Form: h.Form()}
	}
	var old kv.Batch
	for i := range listed.HeadsPerHour / 2 {
		m := mark(i)
		old.Set(append(m.hour().prefix(), m.Key[:]...), kv.Uint(1))
	}
	disk.Write(&old)
	b := New(disk)
	for i := listed.HeadsPerHour / 2; i <= listed.HeadsPerHour; i++ {
		if got, want := len(b.Tally(listed, mark(i), true)), i/listed.HeadsPerHour*(i+1); got != want {
			t.Fatalf("head %d shows an excess of %d heads, not %d", i+1, got, want)
		}
	}
}
