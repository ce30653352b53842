package mix

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/relay/backlog"
)

// gaugedRoad gives a gauge one step a second.
type gaugedRoad struct {
	*gauge
	now   time.Time
	ended int64
}

func newGaugedRoad(presumed float64) *gaugedRoad {
	now := time.Unix(1e9, 0)
	return &gaugedRoad{gauge: newGauge(presumed, 0, now), now: now}
}

func (r *gaugedRoad) run(seconds, queued int, perSecond int64, inReach bool) Load {
	for range seconds {
		r.ended, r.now = r.ended+perSecond, r.now.Add(time.Second)
		r.note(backlog.Counts{Queued: queued, Waiting: queued, Ended: r.ended}, time.Duration(queued)*time.Second, inReach, r.now)
	}
	return r.load
}

func TestThePaceIsTheRoadsOwnAndOutlastsAnOutage(t *testing.T) {
	road := newGaugedRoad(300)
	for _, phase := range []struct {
		queued    int
		perSecond int64
		want      Load
	}{
		{0, 20, Load{Pace: 300, HasRoad: true}},
		{900, 100, Load{Waiting: 900, Oldest: 2 * time.Minute, Pace: 100, HasRoad: true}},
		{900, 0, Load{Waiting: 900, Pace: 100, Outage: true}},
		{900, 100, Load{Waiting: 900, Oldest: time.Minute, Pace: 100, HasRoad: true}},
		{0, 20, Load{Pace: 100, HasRoad: true}},
		{0, 500, Load{Pace: 500, HasRoad: true}},
		{900, 0, Load{Waiting: 900, Pace: 500, Outage: true}},
	} {
		if got := road.run(60, phase.queued, phase.perSecond, !phase.want.Outage); got != phase.want {
			t.Errorf("got %+v, want %+v", got, phase.want)
		}
	}
}

func TestAStallSetsThePaceAfterHalfAMinute(t *testing.T) {
	for _, c := range []struct {
		overloadedFor int
		perSecond     int64
	}{{0, 0}, {0, 1}, {60, 0}, {60, 1}} {
		road, perSecond := newGaugedRoad(100), c.perSecond
		road.run(c.overloadedFor, 900, 100, true)
		road.run(60, 0, 100, true)
		if pace := road.run(28, 900, perSecond, true).Pace; pace != 100 {
			t.Errorf("after a short stall, the pace has fallen from 100 to %v", pace)
		}
		if pace := road.run(4, 900, perSecond, true).Pace; pace > 1 {
			t.Errorf("after half a minute at %d a second, the pace is %v", perSecond, pace)
		}
		if road.load.HasRoad != (perSecond > 0) {
			t.Errorf("at %d a second, HasRoad is %t", perSecond, road.load.HasRoad)
		}
	}
}

func TestThePaceOfARoadThatGoesInFitsIsItsMean(t *testing.T) {
	road := newGaugedRoad(1000)
	for range 10 {
		road.run(5, 900, 1000, true)
		road.run(10, 900, 0, true)
	}
	if pace := road.load.Pace; pace < 300 || pace > 350 {
		t.Errorf("the pace is %.0f, and 333 heads a second left", pace)
	}
}

func TestASlowRoadIsSoonKnownAndARestartDoesNotHideIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3, 1)
		n.limitRoad(20)
		for client := range 1000 {
			n.mixes[0].HandIn(spreadAddress(client), []Entry{{Head: n.log.head(int64(client + 1))}})
		}
		time.Sleep(25 * time.Second)
		n.startRelay(0)
		if pace := n.mixes[0].Load().Pace; pace < 10 || pace > 25 {
			t.Errorf("the pace is %.0f, on a road that takes 20 heads a second", pace)
		}
	})
}

func TestThePaceOutlastsAShortStallButNotALongOne(t *testing.T) {
	var counts backlog.Counts
	now := time.Unix(1e9, 0)
	g := newGauge(0, 0, now)
	run := func(length time.Duration, queued int, perStep int64) float64 {
		for range length / loneRules.Step {
			counts.Queued, counts.Waiting = queued, queued
			g.note(counts, 0, true, now)
			counts.Ended, now = counts.Ended+perStep, now.Add(loneRules.Step)
		}
		return g.load.Pace * loneRules.Step.Seconds()
	}
	run(time.Minute, 0, 100)
	if pace := run(30*time.Second, 900, 1); pace < 70 {
		t.Errorf("after a short stall, the pace has fallen from 100 a step to %.0f", pace)
	}
	if pace := run(5*time.Minute, 900, 1); pace > 10 {
		t.Errorf("after five minutes at 1 a step, the pace is still %.0f", pace)
	}
}

func TestAStallsPaceEndsOnceTheRoadHasDoneBetter(t *testing.T) {
	road := newGaugedRoad(300)
	road.run(60, 900, 1, true)
	road.run(60, 0, 100, true)
	if pace := road.run(60, 0, 5, true).Pace; pace != 100 || road.lastLimit() != 100 {
		t.Errorf("the road has taken 100 heads a second, but the pace is %v, and %v after a restart", pace, road.lastLimit())
	}
}
