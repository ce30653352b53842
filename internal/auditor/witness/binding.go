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
	largestHeard := pledge.LargestOfEach(heard)
	for _, log := range d.Known().All() {
		m := w.judge.Mirrors.Kept(log.ID())
		if m == nil {
			continue
		}
		claim := pledge.Largest(log.ID(), append(slices.Clip(w.chains[log.ID()]), largestHeard[log.ID()]))
		switch h, err := d.LogsFor(log.ID()).Open(claim.Checkpoint); {
		case claim.IsOverruled(d, log) && (claim.Tree.N > 0 || !hasTip(m)):
			m.Pin(log.Pin)
		case err != nil || len(heard) > 0 || !hasTip(m):
			m.Bind(claim.Tree, h, claim.Lineage)
			if former, formerErr := d.Known().Open(claim.Checkpoint); err != nil && formerErr == nil {
				m.NoteFormerPledge(former)
			}
		}
		m.Resume()
	}
	w.resumedUnder = d
}

// checkBranches tells each mirror whether it may conflict with a claim, as after another process has used this key.
func (w *Witness) checkBranches() {
	d := w.env.Directory.Get()
	var overruled, outvoted []string
	for _, log := range d.Logs().All() {
		if w.isOffPin(d, log) {
			overruled = append(overruled, log.Origin)
		}
		m, chain := w.judge.Mirrors.Of(log.ID()), w.chains[log.ID()]
		if m == nil {
			continue
		}
		isOff := func(c pledge.Claim) bool { return !w.branchOf(log.ID())(c.Tree) && !c.IsOverruled(d, log) }
		conflicts := func(c pledge.Claim) bool { return w.conflicts(d, c) && !c.IsOverruled(d, log) }
		if m.IsUnbound() && slices.ContainsFunc(chain, isOff) {
			tip, _ := m.Tip()
			if slices.ContainsFunc(chain, conflicts) || pledge.Largest(log.ID(), chain).Tree.N > tip.Size() {
				outvoted = append(outvoted, log.Origin)
			}
			continue
		}
		m.Rebind()
		m.SetOffPledge(slices.ContainsFunc(chain, conflicts) || w.awaitsTie(log))
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.overruled, w.outvoted = overruled, outvoted
}

// isOffPin reports whether a pin has overruled a claim that is not shown to be on its branch. The mirror may follow either.
func (w *Witness) isOffPin(d *directory.Directory, log *head.Log) bool {
	m := w.judge.Mirrors.Of(log.ID())
	return m != nil && slices.ContainsFunc(w.chains[log.ID()], func(c pledge.Claim) bool {
		return c.IsOverruled(d, log) && (!w.branchOf(log.ID())(c.Tree) || m.Health().Diverged || w.judge.Check(log.ID(), log.Pin) == ledger.Conflicting)
	})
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
