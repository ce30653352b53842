package receipt

import (
	"testing"
	"time"

	"keelstone.example/treepollen/head"
)

func signedAt(at time.Time) Receipt {
	return Receipt{Auditor: "auditor-0", Time: at.Unix()}
}

func admits(f *Freshness, id head.ID, r Receipt, now time.Time) bool {
	return f.Judge(id, r, now) == Fresh
}

func TestWrongClocksCostOneHeadAFewRoads(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	var f Freshness
	for name, r := range map[string]Receipt{"undated": {Auditor: "auditor-1"}, "an hour behind": signedAt(now.Add(-time.Hour))} {
		for road := 1; road <= roadsOfDoubt; road++ {
			if got := admits(&f, head.ID{1}, r, now); got != (road == roadsOfDoubt) {
				t.Errorf("%s: road %d is admitted: %t", name, road, got)
			}
		}
		if !admits(&f, head.ID{2}, r, now) {
			t.Errorf("%s: the next head must wait too", name)
		}
	}
	if admits(&f, head.ID{3}, signedAt(now.Add(-time.Hour-time.Minute)), now) {
		t.Error("with a wrong clock, a replay passes")
	}
	if !admits(&f, head.ID{4}, signedAt(now.Add(time.Hour)), now) || admits(&f, head.ID{5}, signedAt(now), now) {
		t.Error("a clock that has stepped ahead is not followed")
	}
}

func TestReplaysAmongLostRoadsNeverPass(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	var f Freshness
	for road := 1; road < 100; road++ {
		if road%roadsOfDoubt == 0 {
			f.Missed(head.ID{1})
		} else if admits(&f, head.ID{1}, signedAt(now.Add(-time.Minute)), now) {
			t.Fatalf("road %d is admitted", road)
		}
	}
}
