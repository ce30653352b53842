package mirror

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
)

// A backup's tip lies below the pledge, from which all later proofs hang. The log may be dark, so
// the link between the two may come from anyone: it leads only to what this auditor has cosigned.

// regainPledges moves the tips that are below their pledges, by the lineages or else by a relay's hashes.
func (s *Set) regainPledges(ctx context.Context, relay string) {
	below := slices.DeleteFunc(s.allKept(), func(m *Mirror) bool { return !m.staysBelowPledge(Row{}) })
	if len(below) == 0 {
		return
	}
	asked, reply, _ := s.call(ctx, relay, below, false) // The next round asks another.
	for _, news := range reply.News[:min(len(reply.News), len(below))] {
		tip, err := s.openTip(news.Tip, true)
		if err != nil || news.Row == nil || news.Row.hashes() > 2*pageHashes {
			continue
		}
		if m := s.Kept(tip.LogID()); m != nil && asked[tip.LogID()].Log == tip.LogID() {
			m.staysBelowPledge(*news.Row)
		}
	}
}

// staysBelowPledge is regainPledge for a row. It reports whether there is still a link to look for.
func (m *Mirror) staysBelowPledge(row Row) (stays bool) {
	m.update(head.MaxTreeSize, func() bool {
		p, _ := row.patch(m.storedBranch()) // A bad row adds nothing.
		moved := m.regainPledge(p)
		_, _, stays = m.lostPledge()
		return moved
	})
	return stays
}

// belowPledgeProblem names the dark logs whose later hashes this disk cannot take.
func (s *Set) belowPledgeProblem() string {
	var origins []string
	for _, m := range s.all() {
		if log, listed := m.log(); listed && log.URL != "" && m.isBelowPledge() && !m.IsAnswered() {
			origins = append(origins, log.Origin)
		}
	}
	if len(origins) == 0 {
		return ""
	}
	return fmt.Sprintf("its disk is older than what it has cosigned of the logs %q: no node links the two. If those logs stay dark, start it on an empty disk", origins)
}

func (m *Mirror) isBelowPledge() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	pledged, ahead := m.pledgeAhead()
	if !ahead || m.branch.tip.IsZero() || slices.Contains(m.pins, pledged) {
		return false
	}
	// A witness call can take the pledge past the tip. A disk of an earlier release does not say how far it has cosigned.
	cosigned, noted := m.shelf.store.Get(m.shelf.key(kindCosigned))
	return noted && bytes.Compare(cosigned, kv.Uint(pledged.N)) < 0
}

// NoteCosigning lets a later start tell whether this disk is older than the pledge.
func (m *Mirror) NoteCosigning(size int64) {
	var batch kv.Batch
	batch.Set(m.shelf.key(kindCosigned), kv.Uint(size))
	m.shelf.store.Write(&batch)
}

// NoteFormerPledge gives the head of the tree that Bind got without one, since its key is removed.
// No branch begins there, but a backup's may grow to it, as the disk did that the backup replaces.
func (m *Mirror) NoteFormerPledge(h head.Head) { m.formerPledge.Store(&h) }

// lostPledge returns the pledged head and the disk's tip, if that is below it. It needs the lock.
func (m *Mirror) lostPledge() (pledged, tip head.Head, lost bool) {
	if signed := m.pledged.Load(); signed != nil {
		pledged = *signed
	} else if bound, former := m.unsigned.Load(), m.formerPledge.Load(); bound != nil && former != nil && former.Tree() == *bound {
		pledged = *former
	}
	tip = m.storedBranch().tip
	return pledged, tip, !tip.IsZero() && pledged.Size() > tip.Size()
}

// regainPledge moves the tip to the pledged head, if its lineage and some unverified hashes link the two. It needs the lock.
func (m *Mirror) regainPledge(hashes patch) bool {
	pledged, tip, lost := m.lostPledge()
	if !lost {
		return false
	}
	trial, from := newBranch(shelf{store: kv.NewMemory()}, newResident()), tip.Size()
	trial.start(pledged, rootPatch(pledged.Tree()))
	lineage, _ := decodeStoredRow(m.lineage) // The pledge of an earlier release has none.
	if p, ok := lineage.patch(trial); ok {
		trial.absorb(p)
	}
	trial.openTail(hashes)
	trial.absorb(hashes)
	link, linked := trial.bridge(from, pledged.Tree())
	if !linked || link.From != tip.Tree() {
		return false
	}
	restored := m.branch.tip.IsZero() && m.restoreUnpinned(tip.Tree())
	if !m.moveTip(offer{pledged, link.patch()}, byProof) {
		return restored
	}
	m.absorbLineage(m.lineage)
	m.branch.openTail(hashes)
	m.branch.absorb(hashes)
	m.addGap(span{from, pledged.Size()})
	m.unfilled.Raise()
	return true
}
