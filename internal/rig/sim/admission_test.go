package sim_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
)

// newSlowDoor is a small network whose load all goes to one relay.
func newSlowDoor(t *testing.T) *overload {
	o := newOverload(t, 4, 3, 20*time.Millisecond)
	o.honest = o.honest[:1]
	return o
}

// admitted is the share of a load that is acknowledged.
func (o *overload) admitted(perSecond float64, length time.Duration) float64 {
	before := len(o.acknowledged)
	o.load(perSecond, length)
	share := float64(len(o.acknowledged)-before) / perSecond / length.Seconds()
	o.t.Logf("%.2f of %v heads a second were acknowledged", share, perSecond)
	return share
}

func TestARelayThatDrainsAfterAnOutageStillLetsClientsIn(t *testing.T) {
	simulate(t, func(t *testing.T) {
		o := newSlowDoor(t)
		for _, name := range o.auditors {
			o.Crash(name)
		}
		if o.admitted(100, 40*time.Second) < 1 {
			t.Error("a relay without a road turned clients away")
		}
		for _, name := range o.auditors {
			o.Boot(name)
		}
		time.Sleep(20 * time.Second)
		before, _ := o.progress()
		share := o.admitted(8, 20*time.Second)
		kept, _ := o.progress()
		if left := float64(len(o.acknowledged)) - kept; left < 2*(kept-before) {
			t.Fatalf("only %v heads are left, so the relay was not full", left)
		}
		if share < 0.5 {
			t.Error("the backlog kept new clients out")
		}
	})
}

func TestOneAddressThatFloodsBetweenRoundsKeepsNobodyOut(t *testing.T) {
	simulate(t, func(t *testing.T) {
		o := newSlowDoor(t)
		flooder := o.NewClient()
		for range 6144 / api.MaxHeads {
			heads := o.oldHeads(o.log, o.size, 131, api.MaxHeads)
			o.size += 131 * api.MaxHeads
			o.handing.Go(func() { o.HandInAll(o.honest[0], flooder, heads...) })
		}
		time.Sleep(15 * time.Second)
		if o.admitted(16, 10*time.Second) < 1 {
			t.Error("the flood kept other clients out")
		}
		if got := o.HandIn(o.honest[0], flooder, o.oldHeads(o.log, o.size, 131, 1)[0]); got.Status != api.Retry {
			t.Errorf("the flooder got %+v", got)
		}
	})
}

func TestAForkThatTheAlmanacRefutesNeedsNoRoomOnTheRoad(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, heads := pagedWorld(t, 5, simlog.Tiles)
		for _, name := range w.auditors {
			w.Crash(name)
		}
		relay, flooder := w.relays[0], w.NewClient()
		flood := slices.Repeat([]head.Head{w.Open(log.Sign(1_000_001, strings.Repeat("x", 20_000)).Note)}, api.MaxHeads)
		unjudged := w.Open(oldFork(log, 2_000_001).Note)
		w.Within(time.Minute, "the client has no room left", func() bool {
			w.HandInAll(relay, flooder, flood...)
			return w.HandIn(relay, flooder, unjudged).Status == api.Retry
		})
		if got := w.HandIn(relay, flooder, w.Open(oldFork(log, heads[3].Size()).Note)); got.Status != api.Durable {
			t.Errorf("the rival of a page's head got %+v", got)
		}
	})
}
