package witness

import (
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/mirror"
	"keelstone.example/treepollen/internal/shared/pledge"
)

// bindMirrors gives each mirror the tree that this auditor has cosigned, if any, whenever there are claims or an edition that it has not seen.
func (w *Witness) bindMirrors(heard []pledge.Claim) {
	d := w.env.Directory.Get()
	if d == w.resumedUnder && len(heard) == 0 {
		return
	}
	for _, log := range d.Known().All() {
		m := w.judge.Mirrors.Kept(log.ID())
		if m == nil {
			continue
		}
		claim := pledge.Largest(log.ID(), slices.Concat(w.chains[log.ID()], heard))
		switch h, err := d.LogsFor(log.ID()).Open(claim.Checkpoint); {
		case isOverruled(d, log, claim) && (claim.Tree.N > 0 || !hasTip(m)):
			m.Pin(log.Pin)
		case err != nil || len(heard) > 0 || !hasTip(m):
			m.Bind(claim.Tree, h, claim.Lineage)
		}
		m.Resume()
	}
	w.resumedUnder = d
}

// isOverruled reports whether a log's pin takes a claim's place in choosing the branch. A tree under a
// removed key may be a thief's, and only the keeper can say so, by a new pin.
func isOverruled(d *directory.Directory, log *head.Log, claim pledge.Claim) bool {
	if log.Pin.N == 0 || claim.Pin == log.Config().Pin {
		return false
	}
	_, err := d.LogsFor(log.ID()).Open(claim.Checkpoint)
	return err != nil
}

// checkBranches tells each mirror whether it may conflict with a claim, as after another process has used this key.
func (w *Witness) checkBranches() {
	d := w.env.Directory.Get()
	for _, log := range d.Logs().All() {
		if m := w.judge.Mirrors.Of(log.ID()); m != nil {
			conflicts := func(c pledge.Claim) bool { return w.conflicts(d, c) && !isOverruled(d, log, c) }
			m.SetOffPledge(slices.ContainsFunc(w.chains[log.ID()], conflicts) || w.awaitsTie(log))
		}
	}
}

func (w *Witness) conflicts(d *directory.Directory, claim pledge.Claim) bool {
	verdict := w.judge.Check(claim.Log, claim.Tree)
	if verdict == ledger.Unresolved { // Evidence may have decided it.
		if h, err := d.Logs().Open(claim.Checkpoint); err == nil {
			record, _ := w.judge.Feed.Get(entry.HeadKey(h))
			verdict = ledger.VerdictOf(record)
		}
	}
	return verdict == ledger.Conflicting
}

func hasTip(m *mirror.Mirror) bool {
	_, begun := m.Tip()
	return begun
}
