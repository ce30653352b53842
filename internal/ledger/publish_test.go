package ledger

import (
	"context"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/bubble"
	"keelstone.example/treepollen/internal/budget"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/host/hosttest"
	"keelstone.example/treepollen/internal/must"
)

// startLedger opens one node's ledger in a network of 128 relays, whose old lanes hold 64 heads.
func startLedger(t *testing.T, signer *headtest.Signer, name string, role directory.Role) (l *Ledger) {
	config := signer.Config()
	config.URL = "https://log.example"
	hosttest.New(t, 128, 1, config).Start(name, func(env host.Env) func(context.Context) {
		l = New(env, role)
		return nil
	})
	return l
}

func TestABurstOfOldHeadsLeavesMostOfARelaysQuota(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		signer := headtest.NewSigner("example.com/log")
		l := startLedger(t, signer, "relay-0", directory.Relay)
		for _, when := range []string{"at first", "half a minute later"} {
			passed := 0
			for size := range int64(64) {
				h, err := l.env.Directory.Get().Logs().Open(signer.Head(head.Tree{N: size + 1}).Bytes())
				if err != nil {
					t.Fatal(err)
				}
				if l.pacesOld(h) {
					passed++
				}
			}
			if passed != 16 {
				t.Errorf("%s, %d heads passed of a quota of 64", when, passed)
			}
			time.Sleep(32 * time.Second)
		}
	})
}

func TestASpentOldLaneGetsRoomWithinMinutes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		signer := headtest.NewSigner("example.com/log")
		l := startLedger(t, signer, "relay-0", directory.Relay)
		h, total := signer.Head(head.Tree{N: 1}), 0
		for minute := 0; minute < 60; minute += 3 {
			before := total
			for {
				if _, paid := l.stamp(entry.HeadKey(h), h, nil, budget.LaneOld); !paid {
					break
				}
				total++
			}
			if total == before {
				t.Errorf("no room in minute %d", minute)
			}
			time.Sleep(3 * time.Minute)
		}
		if total >= 96 {
			t.Errorf("%d stamps in an hour leave the readers no margin", total)
		}
	})
}

// A publisher uses all the room that it has, at its own pace. Its clock is 2 s ahead of the reader's.
func TestAReaderTakesAllOfAnHonestOldLaneAtTheTurnOfTheHour(t *testing.T) {
	signer := headtest.NewSigner("example.com/log")
	const seconds, skew = 3660, 2
	var bySecond [seconds + skew][]feed.Entry
	bubble.Test(t, func(t *testing.T) {
		l, size := startLedger(t, signer, "relay-0", directory.Relay), int64(1)
		time.Sleep(10 * time.Second)
		for s := 10; s < seconds; s++ {
			for s < 600 || s > 3460 {
				h := must.Get(l.env.Directory.Get().Logs().Open(signer.Sign(head.Tree{N: size})))
				now := time.Now()
				self := directory.Node{Name: "relay-0", Role: directory.Relay}
				account, quota := budget.Quota(l.env.Directory.Get(), self, h.Log(), budget.LaneOld, entry.HourOf(now))
				if !l.accounts.Has(account, quota+budget.Trickle(quota, now)) || !l.pacesOld(h) {
					break
				}
				addition, _ := l.stamp(entry.HeadKey(h), h, nil, budget.LaneOld)
				bySecond[s-skew], size = append(bySecond[s-skew], addition.Entry), size+1
			}
			time.Sleep(time.Second)
		}
	})
	bubble.Test(t, func(t *testing.T) {
		l, dropped, all := startLedger(t, signer, "auditor-0", directory.Auditor), 0, 0
		for _, entries := range bySecond {
			if err := l.take(feed.Delivery{From: "relay-0", Since: time.Now(), Live: true, Entries: entries}); err != nil {
				t.Fatal(err)
			}
			for _, e := range entries {
				if all++; !l.ListsKey(e.Key) {
					dropped++
				}
			}
			time.Sleep(time.Second)
		}
		if dropped > 0 || all <= 96 {
			t.Errorf("the auditor dropped %d of %d honestly stamped heads", dropped, all)
		}
	})
}
