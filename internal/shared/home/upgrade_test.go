package home

import (
	"context"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
)

func (h *homes) bootUpgraded(name string) {
	h.Start(name, func(env host.Env) func(context.Context) {
		h.keepers[name] = NewKeeper(env, nil)
		h.keepers[name].Restoring.Upgraded = true
		return h.keepers[name].Run
	})
}

func TestARelayIsRestoredByAnUpgradedAuditorWhileAnotherHolderIsDown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 4, 1)
		spares := spareRelays(h.Directory(), 2, anyone)
		for _, name := range append([]string{"auditor-0"}, spares...) {
			h.lose(name)
		}
		h.bootUpgraded("auditor-0")
		h.boot(spares[1])
		h.awaitRestored(2*lostAfter, "auditor-0", spares[1])
		time.Sleep(time.Minute)
		h.boot("auditor-0")
		h.awaitRestored(2*lostAfter, "auditor-0")
	})
}

func TestAnUpgradedAuditorIsRestoredAfterARestartWhileAHolderIsDown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 3)
		ring := h.ring(3)
		for _, name := range ring {
			h.lose(name)
		}
		h.bootUpgraded(ring[0])
		h.bootUpgraded(ring[1])
		h.awaitRestored(2*lostAfter, ring[0], ring[1])
		h.boot(ring[0])
		h.awaitRestored(2*lostAfter, ring[0])

		h.lose(ring[0]) // An empty disk is no upgraded one.
		h.boot(ring[0])
		time.Sleep(time.Minute)
		if k := h.keepers[ring[0]]; k.Restored() || !strings.Contains(k.Problem(), ring[2]) {
			t.Errorf("an empty disk says %q", k.Problem())
		}
	})
}
