package budget

import (
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/entry"
)

var log = headtest.NewSigner("example.com/log")

func signedAt(size int, at time.Time) head.Head {
	return log.Head(head.Tree{N: int64(size)}, fmt.Sprint("Timestamp: ", at.UnixNano()))
}

func TestOnlyWhatTheLogDidDatesAHead(t *testing.T) {
	now, never := time.Unix(1_800_000_000, 0), time.Time{}
	ago := func(d time.Duration) time.Time { return now.Add(-d) }
	plain := log.Head(head.Tree{N: 7})
	for what, c := range map[string]struct {
		h             head.Head
		after, before time.Time
		current       bool
		periods       int
	}{
		"from before the first poll": {plain, never, ago(time.Minute), false, 0},
		"polled lately":              {plain, ago(time.Minute), never, true, 1},
		"polled yesterday":           {plain, ago(25 * time.Hour), ago(24 * time.Hour), false, 1},
		"of a tree that stands":      {plain, ago(25 * time.Hour), never, false, 1},
		"polled in the future":       {plain, ago(-time.Hour), never, false, 1},
		"signed lately":              {signedAt(7, ago(time.Minute)), never, never, true, 1},
		"signed last month":          {signedAt(7, ago(720*time.Hour)), never, never, false, 1},
		"signed in the future":       {signedAt(7, ago(-time.Hour)), never, never, false, 1},
	} {
		if d := Date(c.h, c.after, c.before, now); d.Current != c.current || len(d.Periods) != c.periods {
			t.Errorf("a head %s: %+v", what, d)
		}
	}
}

func TestTheLastHourShowsAnExcessOnlyPastTheBudget(t *testing.T) {
	b, now := New(kv.NewMemory()), clock.Now()
	for i := range 121 {
		h := signedAt(1+i, now)
		for replay := range 3 {
			if excess := b.Count(h, Date(h, time.Time{}, time.Time{}, now), true); (len(excess) == 121) != (i == 120 && replay == 0) {
				t.Fatalf("head %d, replay %d, shows %d heads", i, replay, len(excess))
			}
		}
	}
}

func TestAClockThatIsSetBackDoesNotAddTwoHoursTogether(t *testing.T) {
	defer clock.SetSkew(0)
	b := New(kv.NewMemory())
	for _, skew := range []time.Duration{0, -3 * time.Hour} {
		clock.SetSkew(skew)
		for i := range 100 {
			h := signedAt(1+i, clock.Now())
			if b.Count(h, Date(h, time.Time{}, time.Time{}, clock.Now()), true) != nil {
				t.Fatal("100 heads an hour are an excess")
			}
		}
	}
}

func TestAPastHourIsCountedAcrossRestartsAndReplaysCountOnce(t *testing.T) {
	disk, then := kv.NewMemory(), clock.Now().Add(-1000*time.Hour)
	for i := range 121 {
		b, h := New(disk), signedAt(1+i, then)
		mark := Mark{Period: Date(h, time.Time{}, time.Time{}, clock.Now()).Periods[0], Key: entry.HeadKey(h)}
		for replay := range 3 {
			if excess := b.Tally(h.Log(), mark, true); (len(excess) == 121) != (i == 120 && replay == 0) {
				t.Fatalf("head %d, replay %d, shows %d heads", i, replay, len(excess))
			}
		}
	}
}
