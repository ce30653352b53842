package relay

import (
	"context"
	"slices"
	"sync/atomic"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/source"
)

// tableWindow is how many of the feed's latest entries are looked at for the table of settled heads.
const tableWindow = 2048

// public is a relay's knowledge: its ledger, with the latest settled heads at hand.
type public struct {
	*ledger.Ledger
	directory *directory.Live
	table     atomic.Pointer[intake.Table]
	prover    prover
}

func (p *public) Settled(h head.Head) bool { return p.table.Load().Has(h) || p.Ledger.Settled(h) }

func (p *public) HasCopies(h head.Head) bool {
	return p.Feed.Heartbeat.HasCopies(entry.HeadKey(h).Short())
}

// Check also knows the heads that evidence names, which are mostly older than the mirror's hashes.
func (p *public) Check(log head.LogID, tree head.Tree) ledger.Verdict {
	verdict := p.Ledger.Check(log, tree)
	if verdict == ledger.Unresolved && p.EvidenceAgainstTree(log, tree) != nil {
		return ledger.Conflicting
	}
	return verdict
}

func (p *public) HasForked(log head.LogID) bool {
	count, _ := p.ForkCount(log)
	return count > 0
}

func (p *public) Covered(h head.Head) bool {
	_, covered := p.Cover(h)
	return covered
}

func (p *public) Nearing(h head.Head) bool {
	m := p.Mirrors.Of(h.LogID())
	if m == nil || h.Log().URL == "" || !source.HasTiles(h.Log()) {
		return false
	}
	tip, ok := m.Tip()
	return ok && h.Size() > tip.Size()
}

// common returns the head of a key if it may be pollen.
func (p *public) common(key feed.Key) (head.Head, bool) {
	if record, _ := p.Feed.Get(key); record.Marks&feed.Settled == 0 {
		return head.Head{}, false
	}
	h, ok := p.Lookup(key)
	return h, ok && p.Check(h.LogID(), h.Tree()) != ledger.Conflicting
}

func (p *public) rival(key feed.Key) (head.Head, bool) {
	h, ok := p.Lookup(key)
	return h, ok && (p.Check(h.LogID(), h.Tree()) == ledger.Conflicting || slices.ContainsFunc(p.Opponents(key), p.isOnBranch))
}

func (p *public) isOnBranch(key feed.Key) bool {
	h, ok := p.Lookup(key)
	return ok && p.Check(h.LogID(), h.Tree()) == ledger.Consistent
}

func (p *public) mayBeRival(h head.Head) bool {
	m := p.Mirrors.Of(h.LogID())
	if m == nil || !p.HasForked(h.LogID()) {
		return false
	}
	tip, begun := m.Tip()
	return begun && (h.Size() > tip.Size() || p.Check(h.LogID(), h.Tree()) == ledger.Conflicting)
}

func (p *public) rejoin(h head.Head) {
	if m := p.Mirrors.Of(h.LogID()); m != nil {
		m.Rejoin(h)
	}
}

func (p *public) largest(log head.LogID) (size int64, ok bool) {
	recent := p.Recent(log)
	if len(recent) == 0 {
		return 0, false
	}
	return recent[len(recent)-1].Size(), true
}

// fillTable follows the feed, and puts each head in the table once it is settled.
func (p *public) fillTable(ctx context.Context) {
	var position uint64
	var unsettled []feed.Key
	for ctx.Err() == nil {
		d, table := p.directory.Get(), p.table.Load()
		if !table.IsFor(d.Carried()) {
			table, position, unsettled = intake.NewTable(d.Carried()), 0, nil
			p.table.Store(table)
		}
		if end := p.Feed.End(); end > position {
			for _, listing := range p.Feed.List(max(position, end-min(end, tableWindow)), tableWindow) {
				if position = listing.Position; listing.Key[0] == entry.KindHead {
					unsettled = append(unsettled, listing.Key)
				}
			}
		}
		unsettled = slices.DeleteFunc(unsettled[max(len(unsettled)-tableWindow, 0):], func(key feed.Key) bool {
			record, held := p.Feed.Get(key)
			if record.Marks&feed.Settled == 0 {
				return !held
			}
			if h, ok := p.Lookup(key); ok {
				table.Add(h)
				p.prover.noteSettled(h)
			}
			return true
		})
		p.Feed.NewlySettled().Wait(ctx, clock.UntilBeat(d.Timing().Tick))
	}
}
