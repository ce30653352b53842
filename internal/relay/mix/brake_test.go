package mix

import (
	"testing"
	"time"

	"keelstone.example/treepollen/head"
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

// Twenty relays share a road that carries three quarters of their heads. A minute's shortage is a
// backlog of 20 s, and no relay's clients may bear much more of it than that.
func TestACrowdedRoadStarvesNoRelay(t *testing.T) {
	const minute, after, busiest, perHandIn = 240, 140, 10, 4 // times are in steps
	type trip struct {
		relay  *lone
		flight *Flight
	}
	var relays []*lone
	var road []trip
	waiting, heads, offered := map[*head.Head]bool{}, make([]head.Head, 1024), 0
	for range 20 {
		relays = append(relays, newLone(t))
		relays[len(relays)-1].SetCarriers(16)
	}
	for i := range heads {
		heads[i] = relays[0].log.head(int64(i + 1))
	}
	for step := range minute + after {
		for rank, l := range relays {
			for client := busiest * step / (rank + 1); client < busiest*(step+1)/(rank+1); client++ {
				entries := make([]Entry, perHandIn)
				for i := range entries {
					h := heads[(client*perHandIn+i)%len(heads)]
					entries[i] = Entry{Head: h, Result: func(receipt.Receipt) { delete(waiting, &h) }}
					if offered++; step < minute {
						waiting[&h] = true
					}
				}
				l.HandIn(address(client), entries, l.now)
			}
			for _, f := range l.crowdAndStep() {
				l.Noticed(f, l.now, func() bool { return true })
				road = append(road, trip{l, f})
			}
		}
		n := min(offered/(step+1)*3/4, len(road))
		for _, arrived := range road[:n] {
			arrived.relay.Receipted(arrived.flight, receipt.Receipt{}, arrived.relay.now)
		}
		road = road[n:]
	}
	if len(waiting) > 0 {
		t.Errorf("%d heads of the first minute have no receipt 35 s after it", len(waiting))
	}
}

// A relay that is short of CPU steps seldom, and finds all its flights ended each time.
func TestALongPauseLiftsNoBrakeThatHoldsHeadsBack(t *testing.T) {
	l := newLone(t)
	l.SetCarriers(2)
	l.handInMany(0, 5000)
	for _, f := range l.crowdAndStep() {
		l.Lost(f)
	}
	braked := l.step()
	l.now = l.now.Add(roadTime)
	for _, f := range braked {
		l.Receipted(f, receipt.Receipt{}, l.now)
	}
	l.now = l.now.Add(hop.Patience)
	if after := l.step(); len(after) > len(braked)*3/2 {
		t.Errorf("%d offers before the pause, and %d after it", len(braked), len(after))
	}
}

// When a log begins to stall, the flights that liars drop end seconds before any receipt comes.
func TestALogThatBeginsToStallDoesNotPressTheBrake(t *testing.T) {
	const stall = 2500 * time.Millisecond
	l := newLone(t)
	l.SetCarriers(16)
	var road []*Flight
	for step, offered := 0, 0; step < 40; step++ {
		l.handInMany(step*60, 60)
		for _, f := range l.crowdAndStep() {
			if offered++; offered%10 != 0 {
				l.Noticed(f, l.now, func() bool { return true })
				road = append(road, f)
			}
		}
		for ; l.now.Sub(road[0].sent) >= stall; road = road[1:] {
			l.Receipted(road[0], receipt.Receipt{}, l.now)
		}
		if l.brakes.isOn(l.log.head(1).LogID()) {
			t.Fatalf("the brake is on at step %d", step)
		}
	}
}
