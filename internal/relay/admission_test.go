package relay

import (
	"math/rand/v2"
	"net/netip"
	"reflect"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/visitor"
	"keelstone.example/treepollen/internal/relay/mix"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestWelcome(t *testing.T) {
	for name, c := range map[string]struct {
		strain
		lately int
		want   welcome
	}{
		"no road":                   {strain{1e7, 1e7, 1000, false}, 1e6, acknowledge},
		"a road that has taken all": {strain{1e5, 0, 0, true}, 1e6, acknowledge},
		"a busy site in calm":       {strain{2000, 0, 1000, true}, 1e6, acknowledge},
		"a flooder":                 {strain{16_000, 0, 1000, true}, 1000, mixOnly},
		"a flooder that goes on":    {strain{16_000, 80_000, 1000, true}, 2000, turnAway},
		"another client meanwhile":  {strain{16_000, 80_000, 1000, true}, 12, acknowledge},
		"a minute's work":           {strain{60_000, 0, 1000, true}, 0, mixOnly},
		"ten minutes' work":         {strain{30_000, 570_000, 1000, true}, 0, turnAway},
		"only spare work":           {strain{0, 1e7, 1000, true}, 0, acknowledge},
		"a road that barely moved":  {strain{api.MaxHeads, 0, 0.1, true}, api.MaxHeads, acknowledge},
	} {
		if got := welcomeOf(c.strain, c.lately); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}

func TestLessStrainNeverGivesAWorseWelcome(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 10_000 {
		s, lately := strain{random.IntN(1e5), random.IntN(1e6), 1 + 5000*random.Float64(), true}, random.IntN(1000)
		less := strain{random.IntN(s.waiting + 1), random.IntN(s.spare + 1), s.pace * (1 + random.Float64()), true}
		if welcomeOf(less, random.IntN(lately+1)) > welcomeOf(s, lately) {
			t.Fatalf("%+v is worse than %+v", less, s)
		}
	}
}

func TestFloodersKeepTheRoadBusyAndNobodyElseOut(t *testing.T) {
	const pace, handIn = 1000, 4
	for _, flooders := range []int{1, 12, 50} {
		bubble.Test(t, func(t *testing.T) {
			s, clients, refused := strain{pace: pace, hasRoad: true}, newTally(), 0
			come := func(n int) welcome {
				client := visitor.Of(netip.AddrFrom4([4]byte{10, byte(n >> 16), byte(n >> 8), byte(n)}))
				got := welcomeOf(s, clients.add(client, 0))
				if line := map[welcome]*int{acknowledge: &s.waiting, mixOnly: &s.spare}[got]; line != nil {
					*line += handIn
					clients.add(client, handIn)
				}
				return got
			}
			// In each step the road takes one hand-in, and flooders bring ten.
			for step := range 120 * pace / handIn {
				for n := range 10 {
					come((10*step + n) % flooders)
				}
				if step%4 == 0 && come(flooders+step) != acknowledge {
					refused++
				}
				if s.waiting -= handIn; s.waiting < 0 || s.waiting > 60*pace {
					t.Fatalf("beside %d flooders, %d heads wait", flooders, s.waiting)
				}
				time.Sleep(time.Second * handIn / pace)
			}
			// One client in 1,700 shares both its cells with 50 flooders.
			if refused > 30 {
				t.Errorf("%d flooders kept out %d of 7,500 other clients", flooders, refused)
			}
		})
	}
}

func TestAFullRoadTakesAConflictMixesAnOldForkAndShowsNothingPending(t *testing.T) {
	inWorld(t, roomyBudget, func(t *testing.T, w *world) {
		pending := w.open(w.log.Sign(oldSize))
		w.handIn(pending)
		w.door.load = func() mix.Load { return mix.Load{Waiting: 60_000, Pace: 1000, HasRoad: true} }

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
