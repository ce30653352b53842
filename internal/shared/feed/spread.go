package feed

import (
	"context"
	"slices"
	"sync"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// editionPeers is how many of the next relays a relay makes sure to have its directory.
const editionPeers = 3

// passEditions passes each new directory along the ring of relays. The auditors spread it sooner,
// unless it replaces them all. They are then so few that a relay which starts asks other relays anyway.
func (f *Feed) passEditions(ctx context.Context) {
	for started := f.env.Directory.Get(); ctx.Err() == nil && !f.options.Auditor; {
		changed, d := f.env.Directory.Changed(), f.env.Directory.Get()
		current, stop := context.WithCancel(peer.Brief(ctx))
		var passing sync.WaitGroup
		if d != started {
			for _, name := range f.inTouch() { // The polls would tell them too, but may be held for seconds.
				passing.Go(func() { _ = f.offerEdition(current, name) })
			}
			// Nobody follows a leaving auditor, and it may follow only others that leave.
			leaving := slices.DeleteFunc(slices.Clone(d.Authors()), func(n directory.Node) bool { return !n.Leaving })
			for _, name := range names(append(leaving, first(d.After(f.env.Self, directory.Relay), editionPeers)...)) {
				passing.Go(func() { f.passEdition(current, name) })
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
		stop()
		passing.Wait()
	}
}

// passEdition tries ever more rarely, until the relay has been offered this node's directory.
func (f *Feed) passEdition(ctx context.Context, relay string) {
	for pause := stragglerWait; clock.Sleep(ctx, pause); pause = min(2*pause, lapTime) {
		if f.offerEdition(ctx, relay) == nil {
			return
		}
	}
}

func (f *Feed) offerEdition(ctx context.Context, name string) error {
	_, _, err := f.pull(ctx, name, Want{Lane: Main, Have: f.shelf.vector(Main, anySigner)})
	return err
}
