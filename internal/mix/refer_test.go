package mix

import (
	"context"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/bubble"
	"keelstone.example/treepollen/internal/host"
)

// newReferrer returns a core that publishes only what relay-1 passes.
func newReferrer(t *testing.T) (*Core, testLog) {
	r := newRing(t, 48, 16, 4)
	r.cores[0].hooks.Accept = func(sender string, _ head.Head) bool { return sender == "relay-1" }
	r.cores[0].hooks.Stuck = func(h head.Head) bool { return !r.out(h) }
	return r.cores[0], r.log
}

func receive(t *testing.T, c *Core, sender string, dealt bool, heads ...head.Head) {
	t.Helper()
	var part Part
	for _, h := range heads {
		part.Heads = append(part.Heads, h.Bytes())
	}
	if err := c.Receive(sender, dealt, part); err != nil {
		t.Fatal(err)
	}
}

// An auditor could place a dealt head, or one of the relay's own, on the ring.
func TestOnlyPassedHeadsThatStayUnpublishedAreReferred(t *testing.T) {
	c, log := newReferrer(t)
	for client := range CrowdSize {
		c.HandIn(address(client), []head.Head{log.head(1)}, 0)
	}
	receive(t, c, "relay-47", true, log.head(2))
	receive(t, c, "relay-1", false, log.head(3))
	receive(t, c, "relay-2", false, log.head(4), log.head(4))
	var referred []string
	for range 100 * StepsPerTick {
		for _, raw := range c.Step().Referral.Heads {
			referred = append(referred, string(raw))
		}
	}
	if !slices.Equal(referred, []string{string(log.head(4).Bytes())}) {
		t.Errorf("referred %q", referred)
	}
}

func TestFloodersDelayAReferralByOneTurnEach(t *testing.T) {
	c, log := newReferrer(t)
	var flood []head.Head
	for size := range int64(maxQueuedHeads) {
		flood = append(flood, log.head(100+size))
	}
	for _, liar := range c.view.Others[2:22] {
		receive(t, c, liar, false, flood...)
		c.Step()
	}
	fork := log.head(1).Bytes()
	receive(t, c, "relay-2", false, log.head(1))
	for range 3 {
		if slices.ContainsFunc(c.Step().Referral.Heads, func(raw []byte) bool { return slices.Equal(raw, fork) }) {
			return
		}
	}
	t.Error("the head waits behind twenty flooders' queues")
}

func TestAnAuditorBoundsReferralsAndBansAForger(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, judged := newNetwork(t, 3), 0
		auditor := n.Start("auditor-0", func(env host.Env) func(context.Context) {
			AnswerReferrals(env, func(head.Head) { judged++ })
			return nil
		})
		refer := func(heads ...[]byte) { _, _ = Refer.Call(t.Context(), n.envs[0].Net, "auditor-0", Part{Heads: heads}) }
		share := slices.Repeat([][]byte{n.log.head(1).Bytes()}, referralsPerSecond)
		refer(share...)
		if refer(share...); judged != len(share) {
			t.Errorf("%d heads were judged at once, want %d", judged, len(share))
		}
		time.Sleep(time.Second)
		if refer([]byte("junk")); !auditor.Bans.Banned("relay-0") || judged != len(share) {
			t.Error("the forger is not banned, or its head was judged")
		}
	})
}
