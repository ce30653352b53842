package budget

import (
	"slices"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/entry"
)

func listedLog() *head.Log { return must.Get(head.NewLogs([]head.LogConfig{log.Config()})).All()[0] }

func markOf(of *head.Log, p Period, size int) Mark {
	m := Mark{Period: p}
	copy(m.Key[:], entry.SizePrefix(entry.KindHead, of.ID(), int64(size)))
	return m
}

func TestAReaderGetsEachWantedMarkOnce(t *testing.T) {
	listed, disk := listedLog(), kv.NewMemory()
	b := New(disk)
	isWanted := func(_ head.LogID, p Period) bool { return p.First%3 > 0 }
	store := func(from, to int) (wanted []Mark) {
		for i := from; i < to; i++ {
			m := markOf(listed, Period{Signed: i/2%2 == 0, First: int64(i / 2), Span: 1}, i)
			m.Came = 1000
			if b.Tally(listed, m, false); isWanted(listed.ID(), m.Period) {
				wanted = append(wanted, m)
			}
		}
		return wanted
	}
	var cursor Cursor
	read := func(when string, want []Mark) {
		var got, page []Mark
		for more := true; more; got = append(got, page...) {
			page, cursor, more = b.Since(cursor, isWanted)
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s, it gets %d marks for %d", when, len(got), len(want))
		}
	}
	first := store(0, 2*PageMarks)
	read("at first", first)
	second := store(2*PageMarks, 4*PageMarks)
	read("later", second)
	read("with no news", nil)
	b = New(disk)
	read("after a restart", slices.Concat(first, second))
}

func TestOnlyAFurtherBudgetRenewsTheSuspicionOfAPastHour(t *testing.T) {
	listed, b := listedLog(), New(kv.NewMemory())
	var raised []int
	for size := 1; size <= 300; size++ {
		if b.Tally(listed, markOf(listed, Period{First: 1, Span: 1}, size), true) != nil {
			raised = append(raised, size)
		}
	}
	if !slices.Equal(raised, []int{121, 242}) {
		t.Errorf("these heads raise it: %v", raised)
	}
}
