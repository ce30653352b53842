package mix

import (
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
)

func TestInheritedHeadsNeitherCloseTheDoorNorWinTurnsUntilTheyHaveWaited(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, 4, 1)
		n.limitRoad(10)
		var estate []head.Head
		for n.size < 1500 {
			n.size++
			estate = append(estate, n.log.head(n.size))
		}
		heir := n.mixes[0]
		heir.Inherit(estate)
		n.crowdAt(0, 1)
		time.Sleep(10 * time.Second)
		if load := heir.Load(); load.Waiting < 1000 || load.WaitingBulk != load.Waiting || heir.waiting() != 0 {
			t.Errorf("of %d heads, %d count against clients and %d win turns", load.Waiting, load.Waiting-load.WaitingBulk, heir.waiting())
		}
		time.Sleep(heirsPatience)
		if waiting := heir.Load().Waiting; waiting < 500 || heir.waiting() < waiting-50 {
			t.Errorf("after a minute, %d of %d heads win turns", heir.waiting(), waiting)
		}
		n.wantReceipts(2*time.Minute, estate)
	})
}
