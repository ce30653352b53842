package runner

import (
	"math"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/shared/flow"
)

// Only a busy relay would hold heads back, so a log that could make it do so would learn where its tags came in.
// When a stall begins, the offers that liars drop are overdue seconds before any receipt comes.
func TestALogThatBeginsToStallHoldsNoHeadBackAtABusyRelay(t *testing.T) {
	const (
		second      = int(time.Second / Beat)
		round, trip = second / 4, 7
		perRound    = 60
	)
	for _, calm := range []int{0, 10 * second} {
		for _, stall := range []int{5 * second / 2, 3 * second} {
			source := flow.NewSource[int](SourceOptions(false))
			results := map[int][]flow.Result{}
			var offer uint64
			for beat := range calm + 10*second {
				source.Replied(flow.Replies{Results: results[beat], Limit: math.MaxUint64}, func(int, []byte) bool { return true })
				var backlog int
				if beat%round == 0 {
					backlog = perRound
				}
				atHome, judged := beat+trip, beat+trip
				if beat >= calm {
					judged += stall
				}
				for range source.Beat(func() (int, bool) { backlog--; return backlog, backlog >= 0 }) {
					if dropped := offer%10 == 9; !dropped {
						results[atHome] = append(results[atHome], flow.Result{Offer: offer, Receipt: []byte{}, Interim: true})
						results[judged] = append(results[judged], flow.Result{Offer: offer, Receipt: []byte{}})
					}
					offer++
				}
				if backlog > 0 {
					t.Errorf("with a stall of %d beats from beat %d, %d heads are held back at beat %d", stall, calm, backlog, beat)
					break
				}
			}
		}
	}
}
