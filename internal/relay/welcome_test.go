package relay

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/visitor"
	"keelstone.example/treepollen/internal/relay/mix"
)

func TestLessStrainNeverGivesAWorseWelcome(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	part := func(n int) int { return random.IntN(n + 1) }
	for range 10_000 {
		more := mix.Load{WaitingBulk: part(1e5), SpareBulk: part(1e6), Uncrowded: part(1e5), Oldest: time.Duration(part(600)) * time.Second, Pace: 1 + 5000*random.Float64()}
		less := mix.Load{WaitingBulk: part(more.WaitingBulk), SpareBulk: part(more.SpareBulk), Uncrowded: part(more.Uncrowded), Oldest: more.Oldest / 2, Pace: more.Pace * (1 + random.Float64())}
		waiting, spare, isBulk := part(1e5), part(1e6), part(1) == 0
		more.Waiting, more.Spare = more.WaitingBulk+waiting, more.SpareBulk+spare
		less.Waiting, less.Spare = less.WaitingBulk+part(waiting), less.SpareBulk+part(spare)
		if !acknowledges(less, isBulk && part(1) == 0) && acknowledges(more, isBulk) {
			t.Fatalf("%+v is worse than %+v", less, more)
		}
	}
}

func TestFloodersKeepTheRoadBusyAndNobodyElseOut(t *testing.T) {
	const pace, handIn = 1000, 4
	for _, flooders := range []int{1, 12, 50} {
		bubble.Test(t, func(t *testing.T) {
			load, clients, refused := mix.Load{Pace: pace, HasRoad: true}, newTally(), 0
			come := func(n int) bool {
				client := visitor.Of(netip.AddrFrom4([4]byte{10, byte(n >> 16), byte(n >> 8), byte(n)}))
				isBulk := clients.add(client, 0)
				got := acknowledges(load, isBulk)
				if got {
					clients.add(client, handIn)
					if load.Waiting += handIn; isBulk {
						load.WaitingBulk += handIn
					}
				}
				return got
			}
			// In each step the road takes one hand-in, and flooders bring ten.
			for step := range 120 * pace / handIn {
				for n := range 10 {
					come((10*step + n) % flooders)
				}
				if step%4 == 0 && !come(flooders+step) {
					refused++
				}
				// Clients take turns, so the flooders' heads leave last.
				load.Waiting -= handIn
				if load.WaitingBulk = min(load.WaitingBulk, load.Waiting); load.Waiting < 0 || load.Waiting > 120*pace {
					t.Fatalf("beside %d flooders, %d heads wait", flooders, load.Waiting)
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
