package witness

import (
	"context"
	"maps"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/mirror"
	"keelstone.example/treepollen/internal/shared/pledge"
)

const (
	// renewal replaces the copies of a pledge that holders have lost.
	renewal = time.Minute
	// tiePolls is the pause between searches for loose chains.
	tiePolls = 5
	// holderWait outlasts the pause after a failed dial, and ends before a log gives its call up.
	// Some logs cannot even start unless their first call succeeds.
	holderWait  = 2 * time.Second
	holderPause = 100 * time.Millisecond
)

// inTurn runs work alone, once the earlier pledges are known.
func (w *Witness) inTurn(ctx context.Context, work func() error) error {
	select {
	case w.turn <- struct{}{}:
		defer func() { <-w.turn }()
	case <-ctx.Done():
		return pledge.ErrTooFewHolders // Only they make a turn long.
	}
	claims, err := w.book.Recall(ctx)
	if err != nil {
		if w.judge.CaughtUp() && ctx.Err() == nil { // Judging needs fewer holders than cosigning does.
			heard, hasLast := w.book.Heard()
			if w.bindMirrors(heard); hasLast {
				w.judge.Mirrors.NotePledgesRead()
			}
		}
		return err
	}
	w.noteRecalled(claims)
	for _, claim := range claims {
		w.setChain(claim.Log, append(w.chains[claim.Log], claim)...)
	}
	w.unplaced = append(w.unplaced, claims...)
	w.bindMirrors(claims)
	if len(claims) > 0 {
		w.checkBranches()
	}
	w.judge.Mirrors.NotePledgesRead()
	if w.judge.CaughtUp() {
		// Once it is public, the judge works out its place on the branch.
		for _, claim := range w.unplaced {
			if h, err := w.env.Directory.Get().Logs().Open(claim.Checkpoint); err == nil {
				w.judge.Witnessed(mirror.Link{To: h})
			}
		}
		w.unplaced = nil
	}
	return work()
}

// recallEarly looks for the pledges while the auditor catches up, since its mirrors may wait for them.
func (w *Witness) recallEarly(ctx context.Context) {
	awaits := func(log *head.Log) bool {
		m := w.judge.Mirrors.Of(log.ID())
		return m != nil && m.AwaitsPledge()
	}
	repeatUntil(ctx, w.judge.CaughtUp, w.judge.Feed.Ready(), func() {
		if slices.ContainsFunc(w.env.Directory.Get().Logs().All(), awaits) {
			_ = w.inTurn(ctx, func() error { return nil }) // Run reports what fails.
		}
	})
}

// repeatUntil tries with growing pauses. Closing hint cuts only one of them short, since done may stay false.
func repeatUntil(ctx context.Context, done func() bool, hint <-chan struct{}, try func()) {
	for pause := holderPause; !done() && ctx.Err() == nil; pause = min(2*pause, holderWait) {
		try()
		select {
		case <-hint:
			hint = nil
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

func (w *Witness) noteRecalled(claims []pledge.Claim) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.recalled = true
	for _, claim := range claims {
		w.inherited[claim.Log] = true
		w.climbs[claim.Log] = w.climbs[claim.Log].after(claim)
	}
}

// HasInherited reports whether an earlier run has cosigned a log.
func (w *Witness) HasInherited(log head.LogID) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.inherited[log]
}

// pledgedHead returns the largest pledged head of a chain whose key is still listed, or left with its log.
func (w *Witness) pledgedHead(chain []pledge.Claim) (largest head.Head, found bool) {
	for _, claim := range chain {
		if h, err := w.env.Directory.Get().LogsFor(claim.Log).Open(claim.Checkpoint); err == nil && h.Size() > largest.Size() {
			largest, found = h, true
		}
	}
	return largest, found
}

// branchOf tests trees against one mirror, even if the log leaves the directory
// and returns meanwhile. Two trees that pass cannot conflict.
func (w *Witness) branchOf(log head.LogID) func(head.Tree) bool {
	m := w.judge.Mirrors.Of(log)
	return func(tree head.Tree) bool {
		if tree.N == 0 || m == nil {
			return tree.N == 0
		}
		root, known := m.RootAt(tree.N)
		return known && root == tree.Hash
	}
}

// latest returns the one tree that all of a log's cosignatures are prefixes of,
// which is the empty tree if there are none. It fails if that is not known.
func (w *Witness) latest(log head.LogID) (head.Tree, bool) {
	chain, onBranch := w.chains[log], w.branchOf(log)
	if len(chain) == 0 {
		return head.Tree{Hash: head.EmptyRoot()}, true
	}
	largest := pledge.Largest(log, chain)
	for _, claim := range chain {
		if claim.Tree != largest.Tree && (!onBranch(claim.Tree) || !onBranch(largest.Tree)) {
			return head.Tree{}, false
		}
	}
	if len(chain) > 1 {
		w.chains[log], w.touched[log] = []pledge.Claim{largest}, true
	}
	return largest.Tree, true
}

// moveChain makes link.To the latest, if it is larger. The caller has shown that it extends the chain.
// The link needs no From if To is on the branch.
func (w *Witness) moveChain(link mirror.Link) {
	log := link.To.LogID()
	latest, _ := w.latest(log)
	if link.To.Size() <= latest.N {
		return
	}
	if link.From.N == 0 && w.branchOf(log)(link.To.Tree()) {
		link.From = latest
	}
	if m := w.judge.Mirrors.Of(log); m != nil {
		m.NoteCosigning(link.To.Size())
	}
	w.setChain(log, w.claimFor(link, pledge.Largest(log, w.chains[log]).Lineage))
}

func (w *Witness) setChain(log head.LogID, claims ...pledge.Claim) {
	w.chains[log], w.touched[log], w.pledged = claims, true, time.Time{}
}

// claimFor is the claim for link.To. before is the lineage of the claim that it replaces.
func (w *Witness) claimFor(link mirror.Link, before []byte) pledge.Claim {
	log, claim := link.To.LogID(), pledge.ClaimOf(link.To)
	if m := w.judge.Mirrors.Of(log); m != nil {
		if w.judge.Check(log, link.To.Log().Pin) == ledger.Conflicting {
			claim.Pin = "" // No other auditor is to take this branch for the pinned one.
		}
		claim = claim.WithLineage(m.Lineage(link, before), len(w.env.Directory.Get().Logs().All()))
	}
	return claim
}

func (w *Witness) claims() []pledge.Claim {
	return slices.Concat(slices.Collect(maps.Values(w.chains))...)
}

// pledgeChains returns nil once a quorum of today's holders has the chains, and has shown in a
// later round than after that no other process has passed them. Anyone may repeat a witness
// call, so calls that move nothing cost no write, and those that wait together share a round.
func (w *Witness) pledgeChains(ctx context.Context, after int64) error {
	serial := w.env.Directory.Get().Serial()
	stands := time.Since(w.pledged) < renewal && w.pledgedUnder == serial
	if stands && w.lastGoodRound > after {
		return nil
	}
	round, began := w.rounds.Add(1), clock.Now()
	if stands {
		if err := w.book.Confirm(ctx); err != nil {
			return err
		}
	} else {
		if w.pledgedUnder != serial { // Each log's share of the room may have changed.
			for log := range w.chains {
				w.touched[log] = true
			}
		}
		if err := w.book.Make(ctx, w.touchedClaims(began)); err != nil {
			return err
		}
		w.pledged, w.pledgedUnder, w.touched = time.Now(), serial, map[head.LogID]bool{}
	}
	w.lastGoodRound, w.lastGoodAt = round, began
	return nil
}

// rest waits for some polls, or for a new directory, which may have a shorter poll or more logs.
func (w *Witness) rest(ctx context.Context, polls int, changed <-chan struct{}) bool {
	return clock.SleepOrWake(ctx, clock.UntilBeat(time.Duration(polls)*w.env.Directory.Get().Timing().Poll), changed)
}

// tieChains asks logs where the pledged trees lie that the judge cannot ask
// about, because the key that signed them has left the directory.
func (w *Witness) tieChains(ctx context.Context) {
	for w.rest(ctx, tiePolls, w.env.Directory.Changed()) {
		var claims []pledge.Claim
		_ = w.inTurn(ctx, func() error { // Run reports what fails.
			w.checkBranches()
			claims = w.claims()
			return nil
		})
		for _, claim := range claims {
			m := w.judge.Mirrors.Of(claim.Log)
			if m == nil || w.judge.Check(claim.Log, claim.Tree) != ledger.Unresolved {
				continue
			}
			if _, err := w.env.Directory.Get().Logs().Open(claim.Checkpoint); err == nil {
				continue
			}
			if link, err := m.AskPrefix(ctx, claim.Tree); err == nil {
				w.judge.UseLink(link, false)
			}
		}
	}
}
