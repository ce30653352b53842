package relay

import (
	"context"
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

func TestWelcome(t *testing.T) {
	road := func(waiting, waitingBulk, spare, spareBulk int) mix.Load {
		return mix.Load{Waiting: waiting, WaitingBulk: waitingBulk, Spare: spare, SpareBulk: spareBulk, Pace: 1000, HasRoad: true}
	}
	for name, c := range map[string]struct {
		load        mix.Load
		usual, bulk bool
	}{
		"an outage":                     {mix.Load{Waiting: 300_000, Spare: 1e7, Pace: 1000, Outage: true}, true, false},
		"a long outage":                 {mix.Load{Waiting: 360_000, Pace: 1000, Outage: true}, false, false},
		"a road that has just stalled":  {mix.Load{Waiting: 180_000, Pace: 1000}, false, false},
		"a road that takes nothing":     {mix.Load{Waiting: 600}, false, false},
		"a wait for a crowd":            {mix.Load{Uncrowded: 100_000, Pace: 1000}, true, true},
		"too many for one crowd":        {mix.Load{Uncrowded: 360_000, Pace: 1000}, false, false},
		"a flood that has waited long":  {mix.Load{Waiting: 100_000, WaitingBulk: 100_000, Oldest: 5 * time.Minute, Pace: 1000}, false, false},
		"one head that has waited long": {mix.Load{Waiting: 1, Oldest: time.Hour, Pace: 1000}, true, true},
		"a road that barely moved":      {mix.Load{Waiting: api.MaxHeads, Pace: 0.1, HasRoad: true}, true, true},
		"calm":                          {road(2000, 1000, 0, 0), true, true},
		"a flood":                       {road(91_000, 90_000, 0, 0), true, false},
		"a flood that came at once":     {road(180_100, 180_000, 1e7, 1e7), true, false},
		"a flood of nearly six minutes": {road(359_999, 359_899, 1e7, 1e7), true, false},
		"a minute's work":               {road(60_000, 0, 0, 0), true, true},
		"that and a flood":              {road(60_000, 0, 1e7, 1e7), true, true},
		"nearly three minutes' work":    {road(179_999, 0, 0, 0), true, false},
		"three minutes' work":           {road(180_000, 0, 0, 0), false, false},
		"three minutes with spare work": {road(30_000, 0, 150_000, 0), true, true},
		"only spare work":               {road(0, 0, 1e7, 0), true, true},
	} {
		if usual, bulk := acknowledges(c.load, false), acknowledges(c.load, true); usual != c.usual || bulk != c.bulk {
			t.Errorf("%s: got %v and for bulk %v, want %v and %v", name, usual, bulk, c.usual, c.bulk)
		}
	}
}

func TestAFloodThatOvershootsItsHalfKeepsNobodyElseOut(t *testing.T) {
	load := mix.Load{Waiting: 1e7, WaitingBulk: 1e7 - 100, Spare: 1e7, SpareBulk: 1e7, Pace: 1000, HasRoad: true}
	usual, bulk := acknowledges(load, false), acknowledges(load, true)
	if bulk {
		t.Fatal("the flood is still acknowledged")
	}
	var symptom error
	if !usual {
		symptom = errors.New("an ordinary client is told to retry")
	}
	knownbug.Expect(t, "K481", symptom)
}

// K481 excuses the "retry", and not the loss of the heads that got it.
func TestAFloodsSpareHeadsLeaveRoomForOtherClientsUnreadOnes(t *testing.T) {
	inWorld(t, roomyBudget, func(t *testing.T, w *world) {
		const pace, lead = 10, 100
		w.door.load = func() mix.Load { return mix.Load{Waiting: 1e7, WaitingBulk: 1e7 - 100, Pace: pace, HasRoad: true} }
		ended, end := context.WithCancel(t.Context())
		end()
		for n := range int64(3 * lead) {
			w.door.Admit(ended, intake.HandIn{Client: netip.MustParseAddr("10.9.9.9"), Heads: []head.Head{w.open(w.log.Sign(oldSize + n))}, Among: 1})
		}
		if ofClients, _ := w.door.Keeps(); !ofClients {
			t.Error("the flood has taken the other clients' room")
		}
	})
}

func TestUnreadHeadsAreTakenOnlyAsTheRoadTakesThem(t *testing.T) {
	inWorld(t, roomyBudget, func(t *testing.T, w *world) {
		const pace, lead = 10, 100
		load := mix.Load{Waiting: 1e7, WaitingBulk: 1e7, Pace: pace, HasRoad: true}
		w.door.load = func() mix.Load { return load }
		for spare, want := range map[int]bool{lead - 1: true, lead: false, 1e7: false} {
			load.Spare, load.SpareBulk = spare, spare
			if ofClients, ofFlooders := w.door.Keeps(); !ofClients || ofFlooders != want {
				t.Errorf("behind %d of a flood, there is room for clients: %v; for flooders: %v", spare, ofClients, ofFlooders)
			}
		}
		load.Spare, load.SpareBulk = 0, 0
		hasRoom := func() bool {
			ofClients, ofFlooders := w.door.Keeps()
			return ofClients || ofFlooders
		}
		ended, end := context.WithCancel(t.Context())
		end()
		taken := int64(0)
		for ; hasRoom() && taken < 10*lead; taken++ {
			w.door.Admit(ended, intake.HandIn{Heads: []head.Head{w.open(w.log.Sign(oldSize + taken))}, Among: 1})
		}
		if taken != lead {
			t.Errorf("%d heads were taken at once", taken)
		}
		w.traffic()
		w.within(30*time.Second, "there is room again", hasRoom)
	})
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
