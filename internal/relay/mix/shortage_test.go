package mix

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/knownbug"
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
	const second, minute, after, busiest = 2, 120, 70, 20 // times are in steps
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
		if behind := n.mixes[0].waiting() / (second * busiest * perHandIn); behind >= 60 {
			t.Errorf("the busiest relay is %d s behind, as with equal turns", behind)
		}
		var starved error
		if waiting() > 0 {
			starved = fmt.Errorf("%d of the first minute's %d heads have no receipt 35 s after it", waiting(), offered)
		}
		knownbug.Expect(t, "K89", starved)
		if time.Sleep(time.Minute); waiting() != 0 {
			t.Errorf("%d of them still have none a minute after the last hand-in", waiting())
		}
	})
}

// A quiet relay that made room for the busy ones would make it for a flood too.
func TestFloodingRelaysLeaveTheQuietOnesNoBacklog(t *testing.T) {
	if bubble.UnderRaceDetector {
		t.Skip("this takes minutes under the race detector")
	}
	const relays, honest, busiest, firstQuiet, kinds, flood = 60, 57, 64, 20, 4096, 4000
	bubble.Test(t, func(t *testing.T) {
		n, client := newNetwork(t, relays, 2), 0
		n.limitRoad(500)
		var entries []Entry
		for i := range int64(kinds) {
			entries = append(entries, Entry{Head: n.log.head(i + 1)})
		}
		for second := range 45 {
			for rank, m := range n.mixes {
				heads := busiest*(second+1)/(rank+1) - busiest*second/(rank+1)
				if rank >= honest {
					heads = flood - m.waiting()
				}
				for range heads {
					client++
					m.HandIn(spreadAddress(client%20_000), entries[client%kinds:][:1])
				}
			}
			n.visit(CrowdSize, spreadAddress, 0, 1, 2, 3, 4)
			time.Sleep(time.Second)
		}
		waiting, rate := 0.0, 0.0
		for rank := firstQuiet; rank < honest; rank++ {
			waiting, rate = waiting+float64(n.mixes[rank].waiting()), rate+busiest/float64(rank+1)
		}
		if t.Logf("the quiet relays are %.1f s behind", waiting/rate); waiting/rate > 10 {
			t.Fail()
		}
	})
}
