package relay

import (
	"context"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/bubble"
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/host/hosttest"
)

func TestSendersPastTheirSharesHaveOneTrickleBetweenThem(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		signer := headtest.NewSigner("example.com/log")
		config := signer.Config()
		config.URL = "https://log.example"
		var r *Relay
		hosttest.New(t, 128, 1, config).Start("relay-0", func(env host.Env) func(context.Context) {
			r = New(env)
			return nil
		})
		h, err := r.Logs().Open(signer.Head(head.Tree{N: 1}).Bytes())
		if err != nil {
			t.Fatal(err)
		}
		drain := func() (taken int) {
			for _, sender := range []string{"relay-1", "relay-2"} {
				for r.acceptDealt(sender, h) {
					taken++
				}
			}
			return taken
		}
		drain()
		if time.Sleep(5 * time.Minute); drain() != 1 {
			t.Error("five minutes did not give room for exactly one head")
		}
	})
}
