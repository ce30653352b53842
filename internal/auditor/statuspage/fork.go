package statuspage

import (
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
)

// Places in the drawing of a fork.
const (
	leftX, rightX = 80, 260
	// differY is the size at which the roots differ, and aheadY a larger one.
	differY, aheadY = 124, 176
)

// maxSearched bounds the search for the last head before a fork.
const maxSearched = 64

// forkView is one piece of evidence.
type forkView struct {
	Origin, Key, File string
	Proven            time.Time
	// Size is where the two histories are shown to differ.
	Size uint64
	// First and Last bound the first entry that differs.
	First, Last uint64
	// Before is the size of the last head on the followed branch that ends before entry Last, or
	// zero. It may be common to both histories; no later head here can be.
	Before   int64
	Branches [2]branchView
}

type branchView struct {
	Name string
	// X and Y place the signed head.
	X, Y       int
	Size       uint64
	Root       head.Hash // At the fork's Size.
	Followed   bool
	Conflicts  bool
	Checkpoint string
}

// verify checks evidence from scratch: nothing else is shown or offered as a fork.
func (p *site) verify(stored []byte) (evidence.Evidence, bool) {
	e, err := evidence.Parse(p.env.Directory.Get().Logs(), stored)
	return e, err == nil
}

func (p *site) forkView(key feed.Key, e evidence.Evidence) forkView {
	record, _ := p.judge.Feed.Get(key)
	f := forkView{
		Origin: e.Origin(), Key: formatKey(key), File: evidenceFile(key), Proven: time.Unix(record.Time, 0),
		Size: e.FullSize(), Branches: [2]branchView{{Name: "A", X: leftX, Y: differY}, {Name: "B", X: rightX, Y: differY}},
	}
	f.First, f.Last = e.Parting()
	f.Before = p.lastHeadBefore(entry.LogOf(key), int64(min(f.Last, head.MaxTreeSize))+1)
	for i, h := range e.Heads() {
		held, _ := p.judge.Feed.Get(entry.HeadKey(h))
		b, verdict := &f.Branches[i], p.judge.Shown(entry.HeadKey(h), ledger.VerdictOf(held))
		b.Size, b.Root, b.Checkpoint = h.FullSize(), e.Roots()[i], string(h.Bytes())
		if ledger.VerdictOf(held) != ledger.Unresolved { // A provisional verdict rests on no poll.
			b.Followed, b.Conflicts = verdict == ledger.Consistent, verdict == ledger.Conflicting
		}
		if h.FullSize() > e.FullSize() {
			b.Y = aheadY
		}
	}
	return f
}

func (p *site) lastHeadBefore(log head.LogID, size int64) (before int64) {
	searched := 0
	p.judge.Feed.ScanBack(entry.Prefix(entry.KindHead, log), entry.SizePrefix(entry.KindHead, log, size), func(record feed.Record) bool {
		if ledger.VerdictOf(record) == ledger.Consistent {
			before = entry.SizeOf(record.Key)
		}
		searched++
		return before == 0 && searched < maxSearched
	})
	return before
}

// Height is that of the drawing, with room for the labels under the heads.
func (f forkView) Height() int { return max(f.Branches[0].Y, f.Branches[1].Y) + 56 }
