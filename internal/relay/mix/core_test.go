package mix

import (
	"net/netip"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/shared/flow"
	"keelstone.example/treepollen/internal/shared/flow/runner"
	"keelstone.example/treepollen/internal/shared/round"
)

var loneRules = round.Rules{Need: 2, Lull: time.Second, Step: 250 * time.Millisecond}

func TestOneSiteIsOneClient(t *testing.T) {
	now := time.Unix(1e9, 0)
	core := NewCore(now.Add(-firstNews))
	came, _ := core.Visit(address(0), now)
	leaves := func() bool {
		now = now.Add(loneRules.Step)
		cutoff, _ := core.Step(loneRules, now)
		return !came.After(cutoff)
	}
	for i := range CrowdSize - 2 {
		core.Visit(address(i), now)
		core.Visit(netip.AddrFrom16(address(i).As16()), now)
		core.Visit(netip.AddrFrom16([16]byte{0x20, 1, 6: byte(i)}), now)
		core.Visit(netip.Addr{}, now)
	}
	if leaves() {
		t.Fatal("49 clients released a head")
	}
	if core.Visit(address(CrowdSize), now); !leaves() {
		t.Fatal("50 clients released nothing")
	}
}

func TestLateNewsFreesOnlyWhatCameBeforeTheRound(t *testing.T) {
	now := time.Unix(1e9, 0)
	core := NewCore(now)
	earlier, _ := core.Visit(address(0), now)
	now = now.Add(time.Minute)
	later, _ := core.Visit(address(0), now)
	core.Hear(round.News{Round: 1, Frees: true, Cutoff: -time.Second}, round.Report{}, now, now)
	core.Hear(round.News{Round: 1, Frees: true}, round.Report{}, now, now)
	if cutoff, _ := core.Step(loneRules, now.Add(loneRules.Step)); earlier.After(cutoff) || !later.After(cutoff) {
		t.Errorf("heads leave until %v before the news", now.Sub(cutoff))
	}
}

func TestEachHandInWaitsForACrowdAndOfferOfItsOwn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3, 1)
		h := n.log.head(1)
		want := func(offers, receipts int) {
			t.Helper()
			time.Sleep(4 * time.Second)
			n.mu.Lock()
			defer n.mu.Unlock()
			if len(n.exits[h.ID()]) != offers || n.receipts[h.ID()] != receipts {
				t.Fatalf("offers by %v and %d receipts, want %d and %d", n.exits[h.ID()], n.receipts[h.ID()], offers, receipts)
			}
		}
		n.locked(func() { n.judging = 5 * time.Second })
		n.mixes[0].HandIn(address(0), []Entry{{Head: h}})
		n.mixes[0].HandIn(address(1), []Entry{{Head: h}})
		n.crowdAt(0)
		want(1, 0)
		n.mixes[0].HandIn(address(2), []Entry{{Head: h}})
		want(1, 2)
		n.crowdAt(0)
		want(2, 2)
		if want(2, 3); n.mixes[0].Bytes() != 0 {
			t.Error("something is left")
		}
	})
}

func TestAWaitingHeadLeavesOnlyWithALaterCrowd(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3, 1)
		heads := []head.Head{n.log.head(1)}
		n.mixes[0].HandIn(address(0), []Entry{{Head: heads[0], WaitUntil: time.Now().Add(5 * time.Second).UnixNano()}})
		n.crowdAt(0)
		n.wantHeld(time.Minute, heads)
		n.crowdAt(0)
		n.wantReceipts(2*time.Second, heads)
	})
}

func TestHeadsThatAreDoneFreeTheirRoomWhereverTheyAre(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3, 1)
		n.locked(func() { n.judging = time.Hour })
		n.handIn(0, 300)
		n.crowdAt(0)
		time.Sleep(2 * time.Second)
		later := n.handIn(0, 700)
		n.allDone.Store(true)
		if n.wantHeld(15*time.Second, later); n.mixes[0].Bytes() != 0 {
			t.Errorf("%d bytes are in use", n.mixes[0].Bytes())
		}
	})
}

func TestOffersThatKeepFailingBackOff(t *testing.T) {
	source, heads, offers := flow.NewSource[int](runner.SourceOptions(false)), 1, uint64(0)
	source.Replied(flow.Replies{Limit: 1000}, nil)
	for range time.Minute / runner.Beat {
		for range source.Beat(func() (int, bool) { heads--; return 0, heads == 0 }) {
			source.Replied(flow.Replies{Results: []flow.Result{{Offer: offers}}}, nil)
			offers++
		}
	}
	if offers < 12 || offers > 18 {
		t.Errorf("a head took %d roads in a minute", offers)
	}
}
