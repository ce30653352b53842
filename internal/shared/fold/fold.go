// Package fold drops the heads that can prove nothing that the rest cannot.
//
// A head on the public branch is a prefix of the newest public head. If the
// hashes between the two are kept, then anything that conflicts with the old
// head conflicts provably with the new one, and the old head can go. Auditors
// keep those hashes for good. A relay does not, so it drops a head only when
// three auditors vouch for it, or fewer have made three copies.
package fold

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
)

const (
	// formerLink is the kind of the proofs in a store of format 2. The mirrors have their hashes.
	formerLink = 'l'
	// passesPerWindow sets how far past the window a head may stay.
	passesPerWindow = 56
	// checkPause gives the store time to shrink after an early fold.
	checkPause = 10 * time.Minute
	// An early fold drops one head in earlyShare, but none that a budget still counts.
	earlyShare = 10
	minAge     = time.Hour
	// A relay drops a head at boundAge if the almanac has taken it over, in a third of the room.
	boundAge = 6 * time.Hour
	// A pass rests after each page, and for each head in it that is due. At full speed it would look
	// like load, for which the node takes more memory. It hurries after one part in restShare of its period.
	pageSize  = 256
	pageRest  = 500 * time.Millisecond
	headRest  = 50 * time.Millisecond
	restShare = 2
)

// Folder folds one node's heads.
type Folder struct {
	// Homes must be set on an auditor.
	Homes Homes
	// Pollen gives a relay's pollen of a log, or the zero head.
	Pollen func(head.LogID) head.Head
	// IsBound, if set, reports whether this relay answers for a size from the almanac.
	IsBound func(log head.LogID, size int64) bool

	env    host.Env
	role   directory.Role
	ledger *ledger.Ledger
	shares *peer.Shares
	folded prometheus.Counter
	// copied is set after a pass of copySettled.
	copied atomic.Bool
}

// New makes a Folder. On an auditor it also vouches for relays.
func New(env host.Env, role directory.Role, l *ledger.Ledger) *Folder {
	f := &Folder{env: env, role: role, ledger: l, shares: peer.NewShares(treesPerSecond, 2*maxTrees)}
	f.folded = promauto.With(env.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "treepollen_folded_heads_total", Help: "Covered heads that this node has dropped.",
	})
	if role == directory.Auditor {
		Vouch.Handle(env.Mux, f.vouch)
		copied.Handle(env.Mux, f.serveCopied)
	}
	return f
}

// Run folds until ctx ends.
func (f *Folder) Run(ctx context.Context) {
	var copying sync.WaitGroup
	defer must.Wait(&copying)
	if f.role == directory.Auditor {
		copying.Go(func() { f.copySettled(ctx) })
	}
	var lastPass time.Time
	for {
		window := f.window()
		if !clock.Sleep(ctx, min(checkPause, max(window/passesPerWindow, time.Second))) {
			return
		}
		if time.Since(lastPass) >= window/passesPerWindow {
			lastPass = time.Now()
			f.pass(ctx, window, -1, lastPass.Add(window/passesPerWindow/restShare))
		}
		if f.overBudget() {
			f.pass(ctx, min(minAge, window), f.listed()/earlyShare+1, time.Time{})
		}
	}
}

// window is how long this node keeps a covered head.
func (f *Folder) window() time.Duration {
	window := f.env.Directory.Get().Timing().Window
	if f.role == directory.Relay && f.env.KeepHeads > 0 {
		return min(window, f.env.KeepHeads)
	}
	return window
}

func (f *Folder) overBudget() bool {
	return f.role == directory.Relay && f.env.Store.Size() > f.env.Budget()
}

// pages visits the feed in order of arrival.
func (f *Folder) pages(visit func([]feed.Listing) bool) {
	for position := uint64(0); ; {
		page := f.ledger.Feed.List(position, pageSize)
		if len(page) == 0 || !visit(page) {
			return
		}
		position = page[len(page)-1].Position
	}
}

func (f *Folder) listed() (count int) {
	f.pages(func(page []feed.Listing) bool {
		count += len(page)
		return true
	})
	return count
}

// pass drops the heads older than age that may go. It stops
// after about limit heads, unless that is negative, and takes no rest after hurry.
func (f *Folder) pass(ctx context.Context, age time.Duration, limit int, hurry time.Time) {
	now, dropped, checked := clock.Now(), 0, time.Now()
	f.pages(func(page []feed.Listing) bool {
		var links, heads []feed.Key
		for _, listing := range page {
			switch since := now.Sub(time.Unix(listing.Time, 0)); {
			case listing.Key[0] == formerLink:
				links = append(links, listing.Key)
			case f.role == directory.Auditor && f.ledger.ShowsRate(listing.Key, listing.Time):
			case listing.Key[0] == entry.KindHead && (since > age || since > boundAge && f.isBound(listing.Key)) && !f.needed(listing.Key):
				heads = append(heads, listing.Key)
			}
		}
		if len(links) > 0 {
			f.ledger.Feed.Remove(&kv.Batch{}, links...)
		}
		rest := pageRest + time.Duration(len(heads))*headRest
		if len(heads) > 0 {
			dropped += f.drop(f.covered(ctx, heads))
		}
		if time.Since(checked) >= checkPause {
			if checked = time.Now(); f.overBudget() {
				hurry = checked
			}
		}
		if len(page) == pageSize && time.Until(hurry) > rest {
			clock.Sleep(ctx, rest)
		}
		return ctx.Err() == nil && (limit < 0 || dropped < limit)
	})
}

func (f *Folder) isBound(key feed.Key) bool {
	return f.IsBound != nil && f.IsBound(entry.LogOf(key), entry.SizeOf(key))
}

// needed reports whether a head is in evidence, covers the rest, may be the pollen, or has yet to get its copies.
func (f *Folder) needed(key feed.Key) bool {
	_, pinned := f.ledger.Opponent(key)
	return pinned || len(f.ledger.Recent(entry.LogOf(key))) == 0 || f.isNewest(key) || f.mayBePollen(key) ||
		f.role == directory.Auditor && f.hasFewAuditors() && f.needsCopies(key)
}

func (f *Folder) isNewest(key feed.Key) bool {
	recent := f.ledger.Recent(entry.LogOf(key))
	return len(recent) > 0 && entry.HeadKey(recent[len(recent)-1]) == key
}

// mayBePollen takes every head of the newest tree for the pollen until the relay knows which auditors cosign.
func (f *Folder) mayBePollen(key feed.Key) bool {
	if f.Pollen == nil {
		return false
	}
	if pollen := f.Pollen(entry.LogOf(key)); !pollen.IsZero() {
		return entry.HeadKey(pollen) == key
	}
	recent := f.ledger.Recent(entry.LogOf(key))
	return len(recent) > 0 && recent[len(recent)-1].Size() == entry.SizeOf(key)
}

// covered picks the heads whose proof will outlive them.
func (f *Folder) covered(ctx context.Context, keys []feed.Key) []feed.Key {
	var trees []Tree
	keys = slices.DeleteFunc(keys, func(key feed.Key) bool {
		record, _ := f.ledger.Feed.Get(key)
		tree, ok := entry.TreeOf(record.Entry)
		log := entry.LogOf(key)
		if !ok || f.role == directory.Auditor && ledger.VerdictOf(record) != ledger.Consistent || f.ledger.Check(log, tree) == ledger.Conflicting {
			return true
		}
		trees = append(trees, Tree{Log: log, Size: tree.N, Root: tree.Hash})
		return false
	})
	var safe []bool
	if f.role == directory.Auditor {
		safe = f.provable(trees)
	} else {
		safe = f.vouchedFor(ctx, trees)
	}
	var covered []feed.Key
	for i, key := range keys {
		// Evidence may have come while the auditors were asked.
		if safe[i] && !f.needed(key) {
			covered = append(covered, key)
		}
	}
	return covered
}

func (f *Folder) drop(keys []feed.Key) int {
	if f.role == directory.Auditor {
		for _, key := range keys {
			record, _ := f.ledger.Feed.Get(key)
			f.Homes.Folding(record.Entry)
		}
	}
	f.ledger.Feed.Remove(&kv.Batch{}, keys...)
	f.folded.Add(float64(len(keys)))
	if f.role == directory.Auditor {
		return len(keys)
	}
	for _, key := range keys {
		log, size := entry.LogOf(key), entry.SizeOf(key)
		if m := f.ledger.Mirrors.Of(log); m != nil && !f.holdsSize(log, size) {
			m.Forget(size)
		}
	}
	return len(keys)
}

func (f *Folder) holdsSize(log head.LogID, size int64) (held bool) {
	prefix := entry.SizePrefix(entry.KindHead, log, size)
	f.ledger.Feed.Scan(prefix, kv.End(prefix), func(feed.Record) bool {
		held = true
		return false
	})
	return held
}
