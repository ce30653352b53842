package mix

import (
	"errors"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/knownbug"
)

// Only custody's next offer moves such a head ahead, and it makes none of a head that rests.
func TestAHeadThatBeginsToConflictInALongBacklogGoesAhead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3, 1)
		n.limitRoad(1)
		var fork []head.Head
		for i := range 500 {
			fork = []head.Head{n.log.head(int64(i+1), strings.Repeat("x", 20_000))}
			if !n.mixes[0].HandIn(address(i), []Entry{{Head: fork[0]}})[0] {
				t.Fatal("the backlog has no room")
			}
		}
		n.crowdAt(0)
		n.wantHeld(time.Second, fork)
		n.forked.Store(new(fork[0].Tree()))
		for range 5 {
			n.crowdAt(0)
			time.Sleep(time.Second)
		}
		var symptom error
		if !n.isOut(fork[0]) {
			symptom = errors.New("the fork still waits in line")
		}
		knownbug.Expect(t, "K185", symptom)
		n.mixes[0].Add(fork)
		n.crowdAt(0)
		if time.Sleep(5 * time.Second); !n.isOut(fork[0]) {
			t.Error("even an offer does not move it ahead")
		}
	})
}
