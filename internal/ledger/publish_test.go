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
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/host/hosttest"
)

func TestABurstOfOldHeadsLeavesMostOfARelaysQuota(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		signer := headtest.NewSigner("example.com/log")
		config := signer.Config()
		config.URL = "https://log.example"
		var l *Ledger
		hosttest.New(t, 128, 1, config).Start("relay-0", func(env host.Env) func(context.Context) {
			l = New(env, directory.Relay)
			return nil
		})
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
		var l *Ledger
		hosttest.New(t, 128, 1, signer.Config()).Start("relay-0", func(env host.Env) func(context.Context) {
			l = New(env, directory.Relay)
			return nil
		})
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
