package feed

import (
	"context"
	"maps"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
)

// recoverHeads copies the heads that relays hold and whose blocks are gone, unless a ready auditor
// has given all. A relay acknowledges such a head without sending it up, so nothing else would
// bring it back. It reports whether all but a few relays, which may lie, have given theirs.
func (f *Feed) recoverHeads(ctx context.Context, liars int) bool {
	f.ready.mu.Lock()
	heard, ahead := maps.Clone(f.ready.heard), maps.Clone(f.ready.ahead)
	f.ready.mu.Unlock()
	for name, standing := range heard {
		if f.isAuditor(name) && standing.Ready && !standing.Blank {
			return true
		}
	}
	defer func(end uint64) {
		if len(ahead) > 0 && f.End() > end && len(f.env.Directory.Get().Auditors()) > 1 {
			f.offerSnapshot()
		}
	}(f.End())
	var copying sync.WaitGroup
	defer must.Wait(&copying)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	results := make(chan error, len(ahead))
	for name := range ahead {
		copying.Go(func() { results <- f.copyRange(ctx, name, kindRange(kindHead), func([]Key) {}) })
	}
	var patience <-chan time.Time
	lacking, few := len(ahead), max(liars, (len(ahead)-1)/2)
	for range len(ahead) {
		if lacking <= few && patience == nil {
			patience = time.After(visitLimit)
		}
		select {
		case err := <-results:
			if err == nil {
				lacking--
			}
		case <-patience:
			return true
		}
	}
	return lacking <= few
}

// watchDepartures recovers the heads of each auditor that leaves the directory or changes its key.
// Nobody can verify its blocks any more, and the last ones may have reached only relays.
func (f *Feed) watchDepartures(ctx context.Context) {
	var asking sync.WaitGroup
	defer must.Wait(&asking)
	var before map[Signer]bool
	for ctx.Err() == nil {
		changed, d := f.env.Directory.Changed(), f.env.Directory.Get()
		now := signersOf(d)
		if maps.DeleteFunc(before, func(s Signer, _ bool) bool { return now[s] }); len(before) > 0 {
			for _, name := range f.RelaySample() {
				asking.Go(func() { f.recoverFrom(peer.Brief(ctx), name) })
			}
		}
		before = now
		clock.SleepOrWake(ctx, Retention, changed)
	}
}

// recoverFrom tries ever more rarely. The relay needs a moment under the new directory to drop the blocks.
func (f *Feed) recoverFrom(ctx context.Context, relay string) {
	ctx, cancel := context.WithTimeout(ctx, Retention)
	defer cancel()
	for pause, informed := stragglerWait, false; clock.Sleep(ctx, pause); {
		page, _, err := f.pull(ctx, relay, Want{Lane: Main, Have: f.shelf.vector(Main, anySigner)})
		if err == nil && informed && (!page.ahead || f.copyRange(ctx, relay, kindRange(kindHead), func([]Key) {}) == nil) {
			return
		}
		if informed = err == nil; !informed {
			pause = min(2*pause, lapTime)
		}
	}
}
