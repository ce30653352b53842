package mix

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/bubble"
	"keelstone.example/treepollen/internal/budget"
	"keelstone.example/treepollen/internal/host"
)

// newStuckRing returns a ring that publishes nothing.
func newStuckRing(t *testing.T, relays int) *ring {
	r := newRing(t, relays, 3, 1)
	r.quota = math.MaxInt
	for _, c := range r.cores {
		c.hooks.Stuck = func(head.Head) bool { return true }
	}
	return r
}

func (r *ring) handInWithCrowd(relay int, heads ...head.Head) {
	r.cores[relay].HandIn(address(0), heads, 0)
	r.visit(relay, 1, CrowdSize)
}

func (l testLog) heads(first, count int64) (heads []head.Head) {
	for size := range count {
		heads = append(heads, l.head(first+size))
	}
	return heads
}

func TestEveryRelayRefersAStuckHeadEquallyOftenAlsoItsOwn(t *testing.T) {
	r := newStuckRing(t, 4)
	r.handInWithCrowd(0, r.log.head(1))
	r.ticks(24 * 3600)
	var times [4]int
	for _, relay := range r.referrers[string(r.log.head(1).Bytes())] {
		times[relay]++
	}
	if slices.Min(times[:]) < 70 || slices.Max(times[:]) > 115 {
		t.Errorf("in a day the relays referred the first one's head %v times, want about 90 each", times)
	}
}

func TestAHeadThatGetsOutAtOnceIsNotReferred(t *testing.T) {
	r := newStuckRing(t, 4)
	r.quota = 0
	r.handInWithCrowd(0, r.log.head(1))
	if r.wantOut(t, 60, r.log.head(1)); len(r.referrers) > 0 {
		t.Error("the head was referred")
	}
}

func TestABacklogStaysWithinTheAllowanceAndLeavesRoomForANewHead(t *testing.T) {
	const hours = 3
	r := newStuckRing(t, 4)
	for hour := range int64(hours) {
		r.handInWithCrowd(0, r.log.heads(100+hour*oldPerHour, oldPerHour)...)
		r.ticks(3600)
	}
	all := 0
	for _, referrers := range r.referrers {
		all += len(referrers)
	}
	if len(r.referrers) != hours*oldPerHour || all > (referralBurst+hours*referralRate)*oldPerHour {
		t.Errorf("%d heads were referred %d times", len(r.referrers), all)
	}
	r.handInWithCrowd(0, r.log.head(1))
	if r.ticks(80); len(r.referrers[string(r.log.head(1).Bytes())]) < 3 {
		t.Error("a new head was not referred three times in 80 ticks")
	}
}

func TestALiarSpendsOnlyItsOwnAllowanceAtAGoBetween(t *testing.T) {
	r := newStuckRing(t, 64)
	refer := func(sender string, h head.Head, copies int) int {
		if err := r.cores[0].Receive(sender, false, Part{Stuck: slices.Repeat([][]byte{h.Bytes()}, copies)}); err != nil {
			t.Fatal(err)
		}
		return len(r.cores[0].Step().Referral.Heads)
	}
	const want = referralMargin*referralBurst*oldPerHour/64 + referralSlack
	if got := refer("relay-1", r.log.head(1), maxQueuedHeads) + refer("relay-1", r.log.head(2), maxQueuedHeads); got != want {
		t.Errorf("%d of the liar's heads were referred, want %d", got, want)
	}
	if refer("relay-2", r.log.head(3), 1) != 1 {
		t.Error("another relay's head was not referred")
	}
}

func TestAnAuditorBoundsReferralsAndBansAForger(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, judged := newNetwork(t, 3), 0
		auditor := n.Start("auditor-0", func(env host.Env) func(context.Context) {
			AnswerReferrals(env, func(string, head.Head) { judged++ })
			return nil
		})
		refer := func(heads ...[]byte) { _, _ = Refer.Call(t.Context(), n.envs[0].Net, "auditor-0", Part{Heads: heads}) }
		allowed := referralMargin*referralBurst*budget.OldPerHour(n.Directory()) + referralSlack
		if refer(slices.Repeat([][]byte{n.log.head(1).Bytes()}, allowed+100)...); judged != allowed {
			t.Errorf("%d heads were judged at once, want %d", judged, allowed)
		}
		time.Sleep(time.Second)
		if refer([]byte("junk")); !auditor.Bans.Banned("relay-0") || judged != allowed {
			t.Error("the forger is not banned, or its head was judged")
		}
	})
}
