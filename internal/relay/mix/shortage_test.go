package mix

import (
	"context"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/clock"
)

// limitRoad has all auditors together take so many heads a second, in the order in which they come.
func (n *network) limitRoad(perSecond float64) {
	var free time.Time
	n.locked(func() {
		n.serve = func(ctx context.Context, _ head.Head) bool {
			var wait time.Duration
			n.locked(func() {
				wait = max(time.Until(free), 0) + time.Duration(float64(time.Second)/perSecond)
				free = time.Now().Add(wait)
			})
			return clock.Sleep(ctx, wait)
		}
	})
}

// Twenty relays share a road that carries three quarters of their heads. A minute's shortage is a
// backlog of 20 s, and no relay's clients may bear much more of it than that.
func TestACrowdedRoadStarvesNoRelay(t *testing.T) {
	if bubble.UnderRaceDetector {
		t.Skip("this takes minutes under the race detector")
	}
	const relays, perHandIn, kinds = 20, 4, 1024
	const second, minute, after, busiest = 2, 120, 70, 10 // times are in steps
	bubble.Test(t, func(t *testing.T) {
		n, rate := newNetwork(t, relays, 1), 0.0
		for rank := range relays {
			rate += second * busiest * perHandIn / float64(rank+1)
		}
		n.limitRoad(rate * 3 / 4)
		var entries []Entry // The first half is for the first minute.
		for i := range int64(2 * kinds) {
			entries = append(entries, Entry{Head: n.log.head(i + 1)})
		}
		offered := 0
		for step := range minute + after {
			for rank, m := range n.mixes {
				for client := busiest * step / (rank + 1); client < busiest*(step+1)/(rank+1); client++ {
					if slices.Contains(m.HandIn(spreadAddress(client), entries[step/minute*kinds+client*perHandIn%kinds:][:perHandIn]), false) {
						t.Fatal("the backlog has no room")
					}
					if step < minute {
						offered += perHandIn
					}
				}
			}
			time.Sleep(time.Second / second)
		}
		waiting := func() int {
			heads := offered
			n.locked(func() {
				for _, e := range entries[:kinds] {
					heads -= n.receipts[e.Head.ID()]
				}
			})
			return heads
		}
		if waiting() > 0 {
			t.Errorf("%d of the first minute's %d heads have no receipt 35 s after it", waiting(), offered)
		}
		if time.Sleep(time.Minute); waiting() != 0 {
			t.Errorf("%d of them still have none a minute after the last hand-in", waiting())
		}
	})
}
