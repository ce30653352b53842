package runner

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/flow"
)

// A head that this relay has in a page is a replay, or comes from a relay that lacks the page and needs a receipt.
// Nothing tells the two apart. But an honest relay spreads its heads evenly over the links, so each link has a share of them.

const (
	// pagedRate is how many such heads a relay can have carried in a second: more than the busiest sends up with no page at all.
	pagedRate = 4096
	// The shares at a round's carriers last for pagedSeconds at once, and each for leastPaged heads.
	pagedSeconds, leastPaged = 2, 32
	// lookUpRest follows each lookUpsAtOnce of a sender's heads, which bounds its part of a core.
	lookUpsAtOnce, lookUpRest = 32, 4 * time.Millisecond
)

// Almanac is the heads that a relay has in pages on its branch.
type Almanac interface {
	// MayHave answers from memory. It is also true of a rival of the same size.
	MayHave(checkpoint []byte) bool
	// Has is exact, and may take some milliseconds.
	Has(checkpoints [][]byte) []bool
}

// pagedShare is one sender's share. It outlives the sender's streams.
type pagedShare struct {
	left *rate.Limiter
	// beyond has the heads that wait for a look-up, and still hold their credit. While it has any, one goroutine serves it.
	beyond []suspect
}

// suspect is a head that may be a replay.
type suspect struct {
	job    *flow.Job[*Offer]
	cameBy int
	stage  Stage
}

// setAside takes a head that the almanac may have, if it is beyond its sender's share.
// The look-up has a goroutine of its own, so no other sender's head waits for it.
func (r *Runner) setAside(ctx context.Context, s suspect) bool {
	if r.options.Almanac == nil || s.job.From() == r.env.Self || !r.options.Almanac.MayHave(s.job.Head.Head) {
		return false
	}
	relays := len(r.env.Directory.Get().Relays())
	r.mu.Lock()
	defer r.mu.Unlock()
	share := r.pagedShares[s.job.From()]
	if share == nil {
		burst := pagedSeconds * pagedRate * relays / min(relays, RoundCarriers)
		share = &pagedShare{left: rate.NewLimiter(pagedRate, max(burst, leastPaged*relays))}
		r.pagedShares[s.job.From()] = share
	}
	if share.left.AllowN(time.Now(), relays) {
		return false
	}
	if len(share.beyond) == 0 {
		r.lookingUp.Go(func() { r.endReplays(ctx, share) })
	}
	share.beyond = append(share.beyond, s)
	return true
}

// endReplays reports lost those of a sender's suspects that the almanac has, and serves the others.
func (r *Runner) endReplays(ctx context.Context, share *pagedShare) {
	for more := true; more && ctx.Err() == nil; {
		r.mu.Lock()
		suspects := slices.Clone(share.beyond[:min(len(share.beyond), lookUpsAtOnce)])
		r.mu.Unlock()
		checkpoints := make([][]byte, len(suspects))
		for i, s := range suspects {
			checkpoints[i] = s.job.Head.Head
		}
		paged := r.options.Almanac.Has(checkpoints)
		for i, s := range suspects {
			if !paged[i] {
				r.serve(s.job, s.cameBy, s.stage)
			}
		}
		r.locked(func() {
			for i, s := range suspects {
				if paged[i] {
					s.job.Answer(nil)
					r.metrics.replays.Inc()
				}
			}
			share.beyond = slices.Delete(share.beyond, 0, len(suspects))
			more = len(share.beyond) > 0
		})
		if more {
			clock.Sleep(ctx, lookUpRest)
		}
	}
}
