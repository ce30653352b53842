package mix

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/knownbug"
)

func TestTheSameFiftyAddressesAtSeveralRelaysCloseNoRound(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, large, 2)
		clients := 0
		n.startRounds(large, func(int) netip.Addr { clients++; return spreadAddress(clients) })
		victims := n.handIn(9, 1)
		n.wantHeld(10*time.Second, victims)
		n.visit(CrowdSize, func(i int) netip.Addr { return spreadAddress(1000 + i) }, 4, 5, 6, 7)
		var symptom error
		if time.Sleep(5 * time.Second); n.isOut(victims[0]) {
			symptom = errors.New("a lone head at another relay left when they chose")
		}
		knownbug.Expect(t, "K204", symptom)
	})
}
