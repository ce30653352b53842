package editions

import (
	"context"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestANodeThatStartsFromTheShortFormGetsTheShards(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := hosttest.New(t, 3, 1)
		short := directory.NewLive(must.Get(directory.Open(c.Directory().Short(), c.Directory().Keeper())), nil)
		c.Start("auditor-0", func(env host.Env) func(context.Context) { return New(env).Run })
		c.Start("relay-0", func(env host.Env) func(context.Context) {
			env.Directory = short
			return func(ctx context.Context) { AwaitWhole(ctx, env) }
		})
		if time.Sleep(time.Second); short.Get().Shards(directory.Relay) == nil {
			t.Error("the relay still has the short form")
		}
	})
}
