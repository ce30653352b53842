package mix

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/shared/hop"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// overRoad offers 60 heads a step to a road that answers so many a step, in order. It returns
// the longest that a receipt took in the second half of the run, and the receipts of that half.
func overRoad(l *lone, capacity, dropEvery int) (slowest time.Duration, receipts int) {
	const steps = 160
	var road []*Flight
	l.SetCarriers(16)
	for step, offered := 0, 0; step < steps; step++ {
		l.handInMany(step*60, 60)
		for _, f := range l.crowdAndStep() {
			if offered++; offered%dropEvery != 0 {
				road = append(road, f)
			}
		}
		n := min(capacity, len(road))
		for _, f := range road[:n] {
			if took := l.now.Sub(f.sent); l.Receipted(f, receipt.Receipt{}, l.now) && step >= steps/2 {
				slowest, receipts = max(slowest, took), receipts+1
			}
		}
		road = road[n:]
	}
	return slowest, receipts
}

func TestAnOverloadedRoadStaysFullAndAnswersInTime(t *testing.T) {
	if slowest, receipts := overRoad(newLone(t), 20, 1<<30); slowest >= hop.Patience || receipts < 80*20*3/4 {
		t.Errorf("%d receipts, the slowest after %v", receipts, slowest)
	}
}

func TestLiarsWhoDropAQuarterDoNotPressTheBrake(t *testing.T) {
	l := newLone(t)
	if _, receipts := overRoad(l, 1<<30, 4); l.brakes.isOn(l.log.head(1).LogID()) || receipts < 80*60*9/10 {
		t.Errorf("%d receipts, with the brake at %+v", receipts, l.brakes)
	}
}
