package ledger

import (
	"context"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/bubble"
	"keelstone.example/treepollen/internal/directory"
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
