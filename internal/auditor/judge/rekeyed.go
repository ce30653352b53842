package judge

import (
	"context"
	"fmt"
	"sync"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// accuseAgain makes new evidence against the closed heads whose opponent's key has left the directory.
func (j *Judge) accuseAgain(log head.LogID) {
	outdated := j.OutdatedEvidence(log)
	if len(outdated) == 0 {
		return
	}
	var keys []feed.Key
	prefix := entry.Prefix(entry.KindHead, log)
	j.Feed.Scan(prefix, kv.End(prefix), func(record feed.Record) bool {
		if ledger.VerdictOf(record) == ledger.Conflicting {
			keys = append(keys, record.Key)
		}
		return true
	})
	j.decideKeys(keys)
	for _, key := range outdated {
		record, _ := j.Feed.Get(key)
		if e, err := evidence.Parse(j.env.Directory.Get().Known(), record.Body); err == nil && !e.IsOutsized() {
			j.reuseProofs(log, e)
		}
	}
}

// reuseProofs accuses an outdated piece's forked head by its proof, since the mirror may lack the root of its size.
func (j *Judge) reuseProofs(log head.LogID, e evidence.Evidence) {
	var links [2]mirror.Bridge
	for i, h := range e.Heads() {
		links[i] = mirror.Bridge{From: head.Tree{N: e.Size(), Hash: e.Roots()[i]}, To: h.Tree(), Proof: e.Proofs()[i]}
		j.graft(log, &links[i])
	}
	for i, old := range e.Heads() {
		h, listed := j.Lookup(entry.HeadKey(old))
		if _, pinned := j.Opponent(entry.HeadKey(old)); !listed || pinned || j.Check(log, links[i].From) != ledger.Conflicting {
			continue
		}
		lacksTip := !j.HasListedTip(log)
		if renewed, ok := j.AccuseAt(h, links[i].From, links[i].Proof); ok {
			j.prove([]ledger.Piece{{Evidence: renewed, Time: j.firstSeen(h, renewed)}}, true)
		} else if lacksTip {
			j.with(log, func(d *docket) { d.awaitsTip = true })
		}
	}
}

// fetchUnlisted gets the root for an open head whose key has left the directory. A thief may have signed it, so the log owes no answer.
func (j *Judge) fetchUnlisted(ctx context.Context, m *mirror.Mirror, key feed.Key) {
	if log, listed := j.env.Directory.Get().Logs().ByID(entry.LogOf(key)); !listed || log.URL == "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	record, _ := j.Feed.Get(key)
	if tree, ok := entry.TreeOf(record.Entry); ok && m.Fetch(ctx, tree) == nil {
		j.closeIfOnBranch(key)
	}
}

// closeIfOnBranch gives its verdict to an honest head whose key has left the directory. That takes no signature.
func (j *Judge) closeIfOnBranch(key feed.Key) {
	record, _ := j.Feed.Get(key)
	if tree, ok := entry.TreeOf(record.Entry); ok && j.Check(entry.LogOf(key), tree) == ledger.Consistent {
		j.markClosed(key, ledger.Consistent)
	}
}

// awaitOpponent keeps a link that shows a fork, until the branch has a head under a listed key to set against it.
func (j *Judge) awaitOpponent(link mirror.Link) {
	j.keepRefused(entry.HeadKey(link.To), mirror.Bridge{From: link.From, To: link.To.Tree(), Proof: link.Proof})
	j.awaitTip(link.To.LogID())
}

func (j *Judge) awaitTip(log head.LogID) {
	if !j.HasListedTip(log) {
		j.with(log, func(d *docket) { d.awaitsTip = true })
	}
}

// Problem tells of a fork that has no evidence, since the keys of the branch's heads have left the directory.
func (j *Judge) Problem() string {
	var origins []string
	for _, log := range j.env.Directory.Get().Logs().All() {
		m, awaits := j.Mirrors.Of(log.ID()), false
		j.with(log.ID(), func(d *docket) { awaits = d.awaitsTip })
		if m != nil && (awaits || m.Health().Diverged) && !j.HasListedTip(log.ID()) {
			origins = append(origins, log.Origin)
		}
	}
	if len(origins) == 0 {
		return ""
	}
	// What stands before the colon names an alert's episode, so each further log raises its own.
	return fmt.Sprintf("the logs %q conflict with what they signed under a removed key: list that key again to get the evidence. If it was stolen, set a new pin, and restart this auditor if that is not enough", origins)
}

// reopenRenewed judges the heads that have waited for a tip under a listed key.
func (j *Judge) reopenRenewed(working *sync.WaitGroup) {
	var waiting []head.LogID
	j.mu.Lock()
	for log, d := range j.logs {
		if d.awaitsTip {
			waiting = append(waiting, log)
		}
	}
	j.mu.Unlock()
	for _, log := range waiting {
		if j.HasListedTip(log) {
			j.with(log, func(d *docket) { d.awaitsTip = false })
			working.Go(func() { j.reopen(log) })
		}
	}
}
