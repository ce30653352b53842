package mix

import (
	"errors"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/knownbug"
)

func (n *network) isOut(h head.Head) (out bool) {
	n.locked(func() { out = len(n.exits[h.ID()]) > 0 })
	return out
}

func TestOnePartysAddressesMakeNoCrowdAroundAVictim(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, 5, 1)
		victims := n.handIn(0, 1)
		n.visit(CrowdSize-2, spreadAddress, 0)
		n.wantHeld(time.Minute, victims)
		n.visit(CrowdSize-1, spreadAddress, 0)
		var symptom error
		if time.Sleep(time.Minute); n.isOut(victims[0]) {
			symptom = errors.New("the victim's head left among 49 addresses of one party")
		}
		knownbug.Expect(t, "K64", symptom)
	})
}

func TestAHeadGetsOutInTenMinutesHoweverFewClientsCome(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3, 1)
		heads := n.handIn(0, 1)
		n.visit(CrowdSize-1, address, 0, 1, 2)
		var symptom error
		if time.Sleep(10 * time.Minute); !n.isOut(heads[0]) {
			symptom = errors.New("with 49 clients the head still waits")
		}
		knownbug.Expect(t, "K65", symptom)
		n.crowdAt(0)
		n.wantReceipts(5*time.Second, heads)
	})
}
