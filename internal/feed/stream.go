package feed

import (
	"context"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/clock"
)

const (
	// streamWait is well under the time after which a silent peer counts as gone.
	streamWait = 6 * time.Second
	// roundTime is how often a relay passes on what it has heard from others.
	roundTime = 2 * time.Second
	// longRoundTime is how often it tells auditors what an auditor told it. One that is cut off from
	// the others follows many relays, each with its own phase, and so still hears soon.
	longRoundTime = 3 * roundTime
)

func (f *Feed) stream(ctx context.Context, follower string, after Cursor) Page {
	toAuditor := f.isAuditor(follower)
	position, known := f.Resume(after)
	if known {
		f.awaitNews(ctx, position, toAuditor)
	} else {
		// A new follower is answered at once, so that it knows that it is connected.
		end := f.End()
		position = end - min(end, MaxEntries)
	}
	items, _ := f.newsAfter(position, toAuditor)
	keys := make([]Key, len(items))
	for i, item := range items {
		keys[i] = item.key
	}
	page := f.fetch(keys)
	page.Gapless = known && position == after.Position && position+uint64(len(page.Entries)) == f.End()
	for _, item := range items {
		if position = item.position; page.More && item.key == page.Entries[len(page.Entries)-1].Key {
			break
		}
	}
	page.Next = f.CursorAt(position)
	return page
}

// awaitNews returns when a follower at position is due a reply.
func (f *Feed) awaitNews(ctx context.Context, position uint64, toAuditor bool) {
	deadline := time.Now().Add(streamWait)
	timeout := time.NewTimer(streamWait)
	defer timeout.Stop()
	for {
		items, grew := f.newsAfter(position, toAuditor)
		if len(items) > 0 {
			firstHand := slices.ContainsFunc(items, func(n news) bool { return !n.secondHand })
			if firstHand || len(items) == MaxEntries || !f.auditorsSpreadNews() {
				return
			}
			period := roundTime
			if toAuditor && !slices.ContainsFunc(items, func(n news) bool { return !f.audited.has(n.key) }) {
				period = longRoundTime
			}
			// All followers share one round, so that the node wakes once for them.
			if round := time.Now().Add(period - (clock.Now().Sub(f.started)+f.phase)%period); round.Before(deadline) {
				deadline = round
				timeout.Reset(time.Until(round))
			}
		}
		select {
		case <-grew:
		case <-timeout.C:
			return
		case <-ctx.Done():
			return
		}
	}
}

// auditorsSpreadNews reports whether this is a relay whose followers will have
// heard from auditors whatever it hears: every relay is followed by its full
// number of them, and this one is in touch with one.
func (f *Feed) auditorsSpreadNews() bool {
	d := f.env.Directory.Get()
	return len(d.Auditors())*min(len(d.Relays()), maxRelaysPerAuditor) >= auditorsPerRelay*len(d.Relays()) && len(f.auditorsInTouch()) > 0
}
