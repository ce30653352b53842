package fold

import (
	"context"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// A relay acknowledges a settled head without sending it up, so no receipt ever gives it copies.
// It needs them if it is unresolved, or if the auditors are too few to keep its hashes.

// copied takes the place of Vouch where auditors are few. It asks, for each tree, whether three
// disks keep a head of it for good.
const copied peer.Method[[]Tree, []bool] = "fold.copied"

const (
	// secured marks an auditor's record once Homes.Secure has taken its head.
	secured    feed.Marks = 32
	copyPause             = 10 * time.Second
	startPause            = 100 * time.Millisecond
)

// Homes is what an auditor's Folder needs of the homes.
type Homes interface {
	// HasAll reports whether the public heads, and the copies with their proofs, are back.
	HasAll() bool
	// IsAtRelays reports whether relays have a public head.
	IsAtRelays(feed.Record) bool
	// Secure keeps heads as for a receipt, and says for each whether that worked.
	Secure(context.Context, []head.Head) []bool
	// Folding is told of each head before it is dropped.
	Folding(feed.Entry)
	// CopyOf returns a head of a tree that this auditor keeps as a home.
	CopyOf(head.LogID, head.Tree) (head.Head, bool)
}

func (f *Folder) hasFewAuditors() bool { return len(f.env.Directory.Get().Auditors()) < Vouchers }

// secure gives public heads their copies, and marks their records.
func (f *Folder) secure(ctx context.Context, keys []feed.Key) {
	var heads []head.Head
	for _, key := range keys {
		if h, ok := f.ledger.Lookup(key); ok {
			heads = append(heads, h)
		}
	}
	if len(heads) == 0 {
		return
	}
	var done []feed.Key
	for i, ok := range f.Homes.Secure(ctx, heads) {
		if ok {
			done = append(done, entry.HeadKey(heads[i]))
		}
	}
	f.ledger.Feed.Mark(&kv.Batch{}, secured, done...)
}

func (f *Folder) needsCopies(key feed.Key) bool {
	record, held := f.ledger.Feed.Get(key)
	return held && record.Marks&secured == 0 && f.Homes.IsAtRelays(record)
}

// Copied reports whether the settled heads that this auditor began with have their copies, as far as they need any.
func (f *Folder) Copied() bool { return !f.hasFewAuditors() || f.copied.Load() }

// copySettled secures the heads that relays get, while auditors are few: a relay's new disk does not get them again.
func (f *Folder) copySettled(ctx context.Context) {
	var position uint64
	var waiting []feed.Key
	for pause := startPause; clock.Sleep(ctx, pause); {
		if !f.Copied() && !f.Homes.HasAll() {
			pause = startPause
			continue
		}
		if pause = min(copyPause, f.window()/4); !f.hasFewAuditors() {
			f.copied.Store(false)
			continue
		}
		for page := f.ledger.Feed.List(position, pageSize); len(page) > 0; page = f.ledger.Feed.List(position, pageSize) {
			for _, listing := range page {
				if position = listing.Position; listing.Key[0] == entry.KindHead && f.needsCopies(listing.Key) {
					waiting = append(waiting, listing.Key)
				}
			}
		}
		// A head waits for the next, so that the proof in its copy leads there.
		due := slices.DeleteFunc(slices.Clone(waiting), f.isNewest)
		slices.Reverse(due) // Heads for which relays have no room must not hold up new ones.
		for keys := range slices.Chunk(due, pageSize) {
			// The first pass tries all: a head that fails is still among this auditor's copies, which relays wait for.
			if f.secure(ctx, keys); f.copied.Load() && !slices.ContainsFunc(keys, f.isSecured) {
				break
			}
		}
		f.copied.Store(true)
		waiting = slices.DeleteFunc(waiting, func(key feed.Key) bool { return !f.needsCopies(key) })
	}
}

func (f *Folder) isSecured(key feed.Key) bool {
	record, _ := f.ledger.Feed.Get(key)
	return record.Marks&secured != 0
}

func (f *Folder) serveCopied(ctx context.Context, from string, trees []Tree) ([]bool, error) {
	if err := f.shares.Wait(ctx, from, len(trees)); err != nil {
		return nil, err
	}
	safe := f.keepsUnresolved(ctx, trees)
	var heads []head.Head
	var places []int
	for i, tree := range trees {
		if h, kept := f.Homes.CopyOf(tree.Log, head.Tree{N: max(tree.Size, 0), Hash: tree.Root}); kept && !safe[i] {
			heads, places = append(heads, h), append(places, i)
		}
	}
	for i, ok := range f.Homes.Secure(ctx, heads) {
		safe[places[i]] = ok
	}
	return safe, nil
}
