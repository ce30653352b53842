package budget

import (
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
)

// tallyOld gives each mark an hour of its own, and the same long past arrival.
func tallyOld(b *Budget, from, to int, came int64) {
	listed := listedLog()
	for i := from; i < to; i++ {
		m := markOf(listed, Period{First: int64(i), Span: 1}, i)
		m.Came = came
		b.Tally(listed, m, false)
	}
}

func readAll(b *Budget, c *Cursor) (count int) {
	for more := true; more; {
		var page []Mark
		page, *c, more = b.Since(*c, func(head.LogID, Period) bool { return true })
		count += len(page)
	}
	return count
}

func TestAfterARestartAReaderGetsOnlyTheMarksThatItMissed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk, readers := kv.NewMemory(), kv.NewMemory()
		b := New(disk)
		tallyOld(b, 0, 500, 1000)
		time.Sleep(time.Hour)
		var cursor Cursor
		if got := readAll(b, &cursor); got != 500 {
			t.Fatalf("at first it gets %d", got)
		}
		var saved kv.Batch
		PutCursors(&saved, map[string]Cursor{"giver": cursor})
		readers.Write(&saved)
		tallyOld(b, 500, 507, 1000)
		time.Sleep(time.Hour)
		cursor = New(readers).Cursors()["giver"]
		if got := readAll(New(disk), &cursor); got != 7 {
			t.Errorf("it missed 7, and gets %d", got)
		}
		cursor.Level = clock.Now().Add(time.Hour).Unix()
		if got := readAll(New(disk), &cursor); got != 507 {
			t.Errorf("from a giver whose clock was set back, it gets %d", got)
		}
	})
}

func TestOldMarksAreForgottenAPageAtATime(t *testing.T) {
	b, rests := New(kv.NewMemory()), 0
	tallyOld(b, 0, PageMarks+10, 1000)
	tallyOld(b, PageMarks+10, PageMarks+30, 3000)
	b.Forget(time.Unix(2000, 0), func() bool { rests++; return true })
	if left := readAll(b, &Cursor{}); left != 20 || rests == 0 {
		t.Errorf("%d marks are left, after %d rests", left, rests)
	}
}

type countingStore struct {
	kv.Store
	scanned int
}

func (s *countingStore) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	s.Store.Scan(lo, hi, func(key, value []byte) bool {
		s.scanned++
		return visit(key, value)
	})
}

func TestACountOutlivesARestartWithoutItsMarksBeingRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		listed, disk, hour := listedLog(), &countingStore{Store: kv.NewMemory()}, Period{Signed: true, First: 1, Span: 1}
		b := New(disk)
		for size := range listed.HeadsPerHour - 1 {
			b.Tally(listed, markOf(listed, hour, size), true)
		}
		time.Sleep(time.Hour)
		b, disk.scanned = New(disk), 0
		b.Forget(clock.Now().Add(-2*time.Hour), func() bool { return true })
		missed := readAll(b, &Cursor{Level: clock.Now().Unix()})
		if b.Tally(listed, markOf(listed, hour, 1000), true) != nil || b.IsOver(listed, hour) || missed > 0 || disk.scanned > 2 {
			t.Errorf("at its budget the log is over, or %d keys were read, or %d marks given again", disk.scanned, missed)
		}
		if excess := b.Tally(listed, markOf(listed, hour, 1001), true); len(excess) != listed.HeadsPerHour+1 {
			t.Errorf("one head more shows %d", len(excess))
		}
		b.Forget(clock.Now().Add(-time.Minute), func() bool { return true })
		if left := readAll(New(disk), &Cursor{}); left != 2 || New(disk).IsOver(listed, hour) {
			t.Errorf("%d marks are left, or the forgotten ones still count", left)
		}
	})
}
