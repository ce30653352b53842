package feed

import (
	"context"
	"sync"
	"sync/atomic"

	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// RelaySample names the relays that this node asks when auditors cannot tell.
func (f *Feed) RelaySample() []string {
	return names(first(f.env.Directory.Get().After(f.env.Self, directory.Relay), relaySample))
}

// Refresh takes the Main blocks that relays have now, and reports whether most gave theirs. It
// takes seconds to find out that an auditor is cut off, and more until a tour brings its blocks.
func (f *Feed) Refresh(ctx context.Context) bool {
	var asking sync.WaitGroup
	var heard atomic.Int64
	relays := f.RelaySample()
	for _, name := range relays {
		asking.Go(func() {
			if _, whole := f.trade(peer.Brief(ctx), name, Main); whole {
				heard.Add(1)
			}
		})
	}
	asking.Wait()
	return 2*int(heard.Load()) > len(relays)
}
