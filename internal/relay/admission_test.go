package relay

import (
	"errors"
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/visitor"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/relay/mix"
	"keelstone.example/treepollen/internal/shared/api"
)

// A welcome is what the door's two rules make of a client, from the best to the worst.
type welcome int

const (
	acknowledge     welcome = iota
	acknowledgeOnly         // but a head that got "retry" unread must wait
	mixOnly                 // "retry", but its heads are read and go up
	turnAway
)

func welcomeOf(load mix.Load, isBulk bool) welcome {
	switch {
	case acknowledges(load, isBulk) && keeps(load, isBulk):
		return acknowledge
	case acknowledges(load, isBulk):
		return acknowledgeOnly
	case keeps(load, isBulk):
		return mixOnly
	}
	return turnAway
}

func TestWelcome(t *testing.T) {
	road := func(waiting, waitingBulk, spare, spareBulk int) mix.Load {
		return mix.Load{Waiting: waiting, WaitingBulk: waitingBulk, Spare: spare, SpareBulk: spareBulk, Pace: 1000, HasRoad: true}
	}
	for name, c := range map[string]struct {
		load        mix.Load
		usual, bulk welcome
	}{
		"an outage":                     {mix.Load{Waiting: 300_000, Spare: 1e7, Pace: 1000, Outage: true}, acknowledgeOnly, turnAway},
		"a long outage":                 {mix.Load{Waiting: 360_000, Pace: 1000, Outage: true}, turnAway, turnAway},
		"a road that has just stalled":  {mix.Load{Waiting: 180_000, Pace: 1000}, turnAway, turnAway},
		"a road that takes nothing":     {mix.Load{Waiting: 600}, turnAway, turnAway},
		"a wait for a crowd":            {mix.Load{Uncrowded: 100_000, Pace: 1000}, acknowledge, acknowledge},
		"too many for one crowd":        {mix.Load{Uncrowded: 360_000, Pace: 1000}, mixOnly, mixOnly},
		"a flood that has waited long":  {mix.Load{Waiting: 100_000, WaitingBulk: 100_000, Oldest: 5 * time.Minute, Pace: 1000}, mixOnly, turnAway},
		"one head that has waited long": {mix.Load{Waiting: 1, Oldest: time.Hour, Pace: 1000}, acknowledge, acknowledge},
		"a road that barely moved":      {mix.Load{Waiting: api.MaxHeads, Pace: 0.1, HasRoad: true}, acknowledge, acknowledge},
		"calm":                          {road(2000, 1000, 0, 0), acknowledge, acknowledge},
		"a flood":                       {road(91_000, 90_000, 0, 0), acknowledge, turnAway},
		"a flood that came at once":     {road(180_100, 180_000, 1e7, 1e7), acknowledge, turnAway},
		"a flood of nearly six minutes": {road(359_999, 359_899, 1e7, 1e7), acknowledge, turnAway},
		"a minute's work":               {road(60_000, 0, 0, 0), acknowledge, acknowledge},
		"that and a flood":              {road(60_000, 0, 1e7, 1e7), acknowledge, acknowledgeOnly},
		"nearly three minutes' work":    {road(179_999, 0, 0, 0), acknowledge, turnAway},
		"three minutes' work":           {road(180_000, 0, 0, 0), turnAway, turnAway},
		"three minutes with spare work": {road(30_000, 0, 150_000, 0), acknowledgeOnly, acknowledgeOnly},
		"only spare work":               {road(0, 0, 1e7, 0), acknowledgeOnly, acknowledgeOnly},
	} {
		if usual, bulk := welcomeOf(c.load, false), welcomeOf(c.load, true); usual != c.usual || bulk != c.bulk {
			t.Errorf("%s: got %d and for bulk %d, want %d and %d", name, usual, bulk, c.usual, c.bulk)
		}
	}
}

func TestAFloodThatOvershootsItsHalfKeepsNobodyElseOut(t *testing.T) {
	load := mix.Load{Waiting: 1e7, WaitingBulk: 1e7 - 100, Spare: 1e7, SpareBulk: 1e7, Pace: 1000, HasRoad: true}
	usual, bulk := welcomeOf(load, false), welcomeOf(load, true)
	if usual == turnAway || bulk != turnAway {
		t.Fatalf("got %d and for bulk %d, want %d and %d", usual, bulk, acknowledge, turnAway)
	}
	var symptom error
	if usual == mixOnly {
		symptom = errors.New("an ordinary client is told to retry")
	}
	knownbug.Expect(t, "K481", symptom)
}

func TestTheTallyFindsFloodersInAnyCrowdAndForgetsThem(t *testing.T) {
	const flooders = 20
	id := func(n int) visitor.ID {
		return visitor.Of(netip.AddrFrom4([4]byte{10, byte(n >> 16), byte(n >> 8), byte(n)}))
	}
	for _, crowd := range []int{5000, 200_000} {
		bubble.Test(t, func(t *testing.T) {
			clients, mistaken := newTally(), 0
			for n := range crowd {
				if clients.add(id(n%flooders), 1); clients.add(id(flooders+n), 4) {
					mistaken++
				}
				time.Sleep(time.Minute / time.Duration(crowd))
			}
			// One client in 10,000 shares both its cells with flooders.
			if mistaken > crowd/200 || !clients.add(id(0), 0) {
				t.Errorf("%d of %d clients were taken for flooders, or a flooder was not", mistaken, crowd)
			}
			if time.Sleep(10 * time.Minute); clients.add(id(0), 0) {
				t.Error("a flooder is never forgotten")
			}
		})
	}
}

func TestAFloodBetweenTwoCrowdsKeepsNobodyElseOut(t *testing.T) {
	inWorld(t, roomyBudget, func(t *testing.T, w *world) {
		for n := range int64(40) {
			flood := slices.Repeat([]head.Head{w.open(w.log.Sign(oldSize + n))}, 32)
			w.door.Admit(t.Context(), intake.HandIn{Client: address(0), Heads: flood})
		}
		w.door.load = func() mix.Load {
			slow := w.door.mix.Load()
			slow.Pace, slow.HasRoad = leastRoom/acknowledgedWork.Seconds(), true
			return slow
		}
		for i := range 3 {
			w.Endpoint(fmt.Sprint("auditor-", i)).Pause()
			defer w.Endpoint(fmt.Sprint("auditor-", i)).Resume()
		}
		w.traffic()
		w.within(5*time.Minute, "the flood has had its crowd", func() bool { return w.door.load().Waiting == 40*32 })
		if got, _ := w.handIn(w.open(w.log.Sign(oldSize))); got[0].Status != api.Durable {
			t.Errorf("another client got %+v", got)
		}
		again := intake.HandIn{Client: address(0), Heads: []head.Head{w.open(w.log.Sign(oldSize))}}
		if got, _ := w.door.Admit(t.Context(), again); got[0].Status != api.Retry {
			t.Errorf("the flooder got %+v", got)
		}
	})
}

func TestAFullRoadTakesAConflictMixesAnOldForkAndShowsNothingPending(t *testing.T) {
	inWorld(t, roomyBudget, func(t *testing.T, w *world) {
		pending := w.open(w.log.Sign(oldSize))
		w.handIn(pending)
		w.door.load = func() mix.Load { return mix.Load{Waiting: 600_000, Pace: 1000, HasRoad: true} }

		oldFork := w.open(w.log.Fork("old", 5).Sign(oldSize))
		again, ticket := w.handIn(pending)
		unseen, forksTicket := w.handIn(oldFork)
		if unseen[0].Status != api.Retry || !reflect.DeepEqual(again, unseen) || len(ticket) != len(forksTicket) {
			t.Errorf("a pending head got %+v %q, and another %+v %q", again, ticket, unseen, forksTicket)
		}
		w.traffic()
		w.within(30*time.Second, "the fork that got retry is proven", func() bool { return w.door.public.HasForked(oldFork.LogID()) })

		w.door.load = func() mix.Load { return mix.Load{Waiting: 1e6, Spare: 1e6, Pace: 1000, HasRoad: true} }
		settled := w.door.Pollen().Grains[0].Head
		conflict := w.open(w.log.Fork("young", 5).Sign(settled.Size()))
		if got, _ := w.handIn(conflict, settled); w.door.Takes(address(1)) || got[0].Status != api.Durable || got[1].Status != api.Durable {
			t.Errorf("a conflict and a settled head got %+v", got)
		}
	})
}

func TestAFullBacklogLetsInWhatTheRoadTakes(t *testing.T) {
	inWorld(t, roomyBudget, func(t *testing.T, w *world) {
		const pace, seconds = 6, 20
		start, acknowledged := time.Now(), atomic.Int64{}
		w.door.load = func() mix.Load {
			left := int(time.Since(start).Seconds() * pace)
			return mix.Load{Waiting: 180*pace + int(acknowledged.Load()) - left, Pace: pace, HasRoad: true}
		}
		for ; time.Since(start) < seconds*time.Second; time.Sleep(20 * time.Millisecond) {
			old := w.open(w.log.HeadAt(start.Add(-time.Duration(2+w.clients.Load()) * time.Hour)))
			if got, _ := w.handIn(old); got[0].Status == api.Durable {
				acknowledged.Add(1)
			}
		}
		if got := acknowledged.Load(); got < pace*seconds*9/10 || got > pace*(seconds+1) {
			t.Errorf("%d heads were acknowledged while the road took %d", got, pace*seconds)
		}
	})
}

func TestRetryAfterFollowsTheBacklogInCoarseSteps(t *testing.T) {
	for waiting, want := range map[int]time.Duration{
		0: time.Second, 40_000: time.Second, 90_000: 30 * time.Second, 179_000: time.Minute, 181_000: time.Minute, 1e9: 2 * time.Minute,
	} {
		if got := retryAfter(mix.Load{Waiting: waiting, Pace: 1000}); got != want {
			t.Errorf("behind %d heads it is %v, want %v", waiting, got, want)
		}
	}
}

func TestALongBacklogStillLetsInAThirdOfThePace(t *testing.T) {
	inWorld(t, roomyBudget, func(t *testing.T, w *world) {
		const pace, seconds = 6, 20
		w.door.load = func() mix.Load { return mix.Load{Waiting: 200 * pace, Pace: pace, HasRoad: true} }
		acknowledged := 0
		for start := time.Now(); time.Since(start) < seconds*time.Second; time.Sleep(20 * time.Millisecond) {
			old := w.open(w.log.HeadAt(start.Add(-time.Duration(2+w.clients.Load()) * time.Hour)))
			if got, _ := w.handIn(old); got[0].Status == api.Durable {
				acknowledged++
			}
		}
		if acknowledged < pace*seconds/4 || acknowledged > pace*seconds/3 {
			t.Errorf("%d heads were acknowledged while the road took %d", acknowledged, pace*seconds)
		}
	})
}
