package budget_test

import (
	"net/netip"
	"runtime"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/bubble"
	"keelstone.example/treepollen/internal/budget"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/must"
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

func TestARushOfOldHeadsLeavesRoomForLaterOnes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var blind budget.Blind
		size := int64(0)
		offer := func(heads int, priority bool) (taken int) {
			for range heads {
				if size++; blind.TakeOld(signer.Head(head.Tree{N: size}), 512, priority) {
					taken++
				}
			}
			return taken
		}
		for range 10 {
			offer(100, true)
			time.Sleep(time.Second)
		}
		time.Sleep(30 * time.Second)
		offer(20*budget.FewOld, true)
		if taken := offer(1000, false); taken > 64 {
			t.Errorf("%d replays were taken at once", taken)
		}
		if offer(1, true) != 1 {
			t.Error("a new network's clients and twenty replaying addresses shut a victim out")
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

// With one bucket for each client, about 100 of the newcomers would share a flooder's.
func TestANewClientSeldomSharesAFloodersDebt(t *testing.T) {
	var parts budget.OldByClient
	client := func(i int) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}) }
	for i := range 200 * 32 {
		parts.Take(client(i%200), 400)
	}
	unlucky := 0
	for i := range 2000 {
		if within, _ := parts.Take(client(200+i), 400); !within {
			unlucky++
		}
	}
	if unlucky > 55 {
		t.Errorf("%d of 2000 new clients had no part", unlucky)
	}
}

func TestOnlyRepeatsOfAPublicHeadAreRefunded(t *testing.T) {
	for name, c := range map[string]struct {
		earlier, public bool
		left            int
	}{
		"pending":                   {false, false, 246},
		"public":                    {false, true, 255},
		"pending, and here earlier": {true, false, 246},
		"public, and here earlier":  {true, true, 255},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				var blind budget.Blind
				h := signer.Head(head.Tree{N: 1})
				if c.earlier {
					blind.Take(h, true)
					time.Sleep(time.Minute)
				}
				for range 10 {
					blind.Take(h, true)
				}
				for range 2 {
					blind.Refund(func(feed.Key) bool { return c.public })
				}
				left := 0
				for blind.Take(h, true) {
					left++
				}
				if left != c.left {
					t.Errorf("the throttle had room for %d heads, want %d", left, c.left)
				}
			})
		})
	}
}

func TestTheThrottleKeepsNoHeadThatCameOnce(t *testing.T) {
	s := headtest.NewSigner("example.com/fast")
	config := s.Config()
	config.HeadsPerHour = 3600
	logs := must.Get(head.NewLogs([]head.LogConfig{config}))
	heap := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	var blind budget.Blind
	before, n := heap(), int64(1)
	for ; blind.Take(must.Get(logs.Open(s.Sign(head.Tree{N: n}, strings.Repeat("x", 7900)))), true); n++ {
	}
	if grown := (heap() - before) >> 20; grown > 4 {
		t.Errorf("%d heads left %d MiB in the throttle", n-1, grown)
	}
	runtime.KeepAlive(&blind)
}
