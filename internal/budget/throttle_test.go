package budget_test

import (
	"net/netip"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/bubble"
	"keelstone.example/treepollen/internal/budget"
)

func TestHalfOfAThrottleIsKeptForHeadsWithPriority(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var blind budget.Blind
		size := int64(0)
		drain := func(priority bool) (taken int) {
			for size++; blind.Take(signer.Head(head.Tree{N: size}), priority); size++ {
				taken++
			}
			return taken
		}
		if without, with := drain(false), drain(true); without != 129 || with != 127 {
			t.Errorf("the throttle took %d heads without priority, and then %d with it", without, with)
		}
	})
}

func TestAClientsPartOfOldHeadsIsBoundedAndComesBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var parts budget.OldByClient
		send := func(client string) (within, few int) {
			for range 100 {
				isWithin, isFew := parts.Take(netip.MustParseAddr(client), 400)
				if isWithin {
					within++
				}
				if isFew {
					few++
				}
			}
			return within, few
		}
		for _, when := range []string{"at first", "an hour later"} {
			if within, few := send("2001:db8::1"); within != 32 || few != budget.FewOld {
				t.Errorf("%s, %d heads were within the part and %d had priority", when, within, few)
			}
			if within, _ := send("2001:db8::2"); within != 0 {
				t.Errorf("%s, the same /48 got %d more", when, within)
			}
			time.Sleep(time.Hour)
		}
	})
}
