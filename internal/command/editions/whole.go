package editions

import (
	"context"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// askEvery is how long one peer has to answer before the next is asked too.
const askEvery = 250 * time.Millisecond

// AwaitWhole returns once the node has an edition with its shards, or ctx has ended.
// No role may start before that, since it would not know what it holds.
func AwaitWhole(ctx context.Context, env host.Env) {
	var calls sync.WaitGroup
	defer must.Wait(&calls)
	ctx, cancel := context.WithCancel(peer.Brief(ctx))
	defer cancel()
	for turn := 0; ctx.Err() == nil && !env.Directory.Get().IsWhole(); turn++ {
		d := env.Directory.Get()
		others := slices.Concat(d.After(env.Self, directory.Auditor), d.After(env.Self, directory.Relay))
		calls.Go(func() { trade(ctx, env, others[turn%len(others)].Name) })
		clock.Sleep(ctx, askEvery)
	}
}
