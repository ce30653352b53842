package judge

import (
	"bytes"
	"slices"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// The judge's key space lists the heads that are open: public, with no verdict. A value is the
// state of the questions about its head.
func openKey(key feed.Key) []byte { return kv.Key(kv.SpaceJudge, key[:]) }

// IsOpen reports whether the head of a key is public and unresolved.
func (j *Judge) IsOpen(key feed.Key) bool {
	_, open := j.env.Store.Get(openKey(key))
	return open
}

// IsStuck reports whether h is open, and not just because another auditor's poll came first.
func (j *Judge) IsStuck(h head.Head) bool {
	record, held := j.Feed.Get(entry.HeadKey(h))
	return held && record.Marks&polled == 0 && j.IsOpen(record.Key)
}

// scanOpen visits the open heads with keys in [lo, hi). Nil means no bound.
func (j *Judge) scanOpen(lo, hi []byte, visit func(key feed.Key, value []byte) bool) {
	end := kv.End(kv.Key(kv.SpaceJudge))
	if hi != nil {
		end = kv.Key(kv.SpaceJudge, hi)
	}
	j.env.Store.Scan(kv.Key(kv.SpaceJudge, lo), end, func(key, value []byte) bool {
		return len(key) != 1+feed.KeySize || visit(feed.Key(key[1:]), value)
	})
}

// scanOpenAfter visits a log's open heads after a key.
func (j *Judge) scanOpenAfter(log head.LogID, after feed.Key, visit func(key feed.Key, value []byte) bool) {
	prefix := entry.Prefix(entry.KindHead, log)
	if lo := slices.MaxFunc([][]byte{prefix, append(after[:], 0)}, bytes.Compare); bytes.Compare(lo, kv.End(prefix)) < 0 {
		j.scanOpen(lo, kv.End(prefix), visit)
	}
}

// Unresolved lists up to limit of a log's unresolved heads after a key.
func (j *Judge) Unresolved(log head.LogID, after feed.Key, limit int) (keys []feed.Key) {
	j.scanOpenAfter(log, after, func(key feed.Key, _ []byte) bool {
		if !j.isProvisional(key) {
			keys = append(keys, key)
		}
		return len(keys) < limit
	})
	return keys
}

// Grew implements ledger.Judge.
func (j *Judge) Grew(log head.LogID, first, last int64) {
	m, anyOpen, lowestLinked := j.Mirrors.Of(log), false, int64(0)
	j.with(log, func(d *docket) {
		close(d.grown)
		d.grown, anyOpen = make(chan struct{}), d.unresolved > 0
		lowestLinked = d.lowestLinked
	})
	if m == nil || !anyOpen {
		return
	}
	j.decideWhere(entry.SizePrefix(entry.KindHead, log, first), entry.SizePrefix(entry.KindHead, log, last+1), func(key feed.Key) bool {
		_, known := m.RootAt(entry.SizeOf(key))
		return known
	})
	if lowestLinked > 0 {
		j.reexamine(log, max(first, lowestLinked-1), linksCompared)
	}
}

// Grown is closed when a log's mirror next learns something.
func (j *Judge) Grown(log head.LogID) (grown <-chan struct{}) {
	j.with(log, func(d *docket) { grown = d.grown })
	return grown
}

// reopen judges the open heads that a crash may have kept from their verdict.
func (j *Judge) reopen(log head.LogID) {
	m, prefix := j.Mirrors.Of(log), entry.Prefix(entry.KindHead, log)
	if m == nil {
		return
	}
	var previous feed.Key
	// The first head of a size shows as a twin only at the second, which pairs nothing if it is in a piece.
	var passedOver bool
	var firstTwins []feed.Key
	j.decideWhere(prefix, kv.End(prefix), func(key feed.Key) bool {
		size := entry.SizeOf(key)
		_, known := m.RootAt(size)
		_, opposed := j.Opponent(key)
		twin := size == entry.SizeOf(previous)
		if twin && passedOver {
			firstTwins = append(firstTwins, previous)
		}
		previous, passedOver = key, !known && !opposed && !twin
		return !passedOver
	})
	j.decideKeys(firstTwins)
	j.reexamine(log, 0, scannedAtOnce)
	j.accuseAgain(log)
}

func (j *Judge) decideKeys(keys []feed.Key) {
	for keys := range slices.Chunk(keys, feed.MaxEntries) {
		var heads []head.Head
		for _, key := range keys {
			if h, ok := j.Lookup(key); ok {
				heads = append(heads, h)
			}
		}
		j.decide(heads)
	}
}

func (j *Judge) decideWhere(lo, hi []byte, worthOpening func(feed.Key) bool) {
	const atOnce = 256
	var heads []head.Head
	j.scanOpen(lo, hi, func(key feed.Key, _ []byte) bool {
		if worthOpening(key) {
			if h, ok := j.Lookup(key); ok {
				heads = append(heads, h)
			} else {
				j.closeIfOnBranch(key)
			}
		}
		if len(heads) == atOnce {
			j.decide(heads)
			heads = nil
		}
		return true
	})
	j.decide(heads)
}

// decide gives open heads the verdicts that the mirror and the evidence allow.
func (j *Judge) decide(heads []head.Head) {
	var found []ledger.Piece
	verdicts := make([]ledger.Verdict, len(heads))
	for i, h := range heads {
		verdicts[i] = j.verdictOn(h)
		if _, pinned := j.Opponent(entry.HeadKey(h)); verdicts[i] == ledger.Consistent || pinned || !j.HasRoomForEvidence(h.LogID()) {
			continue
		}
		lacksTip := verdicts[i] == ledger.Conflicting && !j.HasListedTip(h.LogID())
		if e, ok := j.accuse(h, verdicts[i]); ok {
			found = append(found, ledger.Piece{Evidence: e, Time: j.firstSeen(h, e)})
		} else if lacksTip {
			verdicts[i] = ledger.Unresolved
			j.with(h.LogID(), func(d *docket) { d.awaitsTip = true })
		}
	}
	j.prove(found, true)
	for i, h := range heads {
		if verdicts[i] != ledger.Unresolved {
			j.close(h, verdicts[i])
		}
	}
}

// firstSeen dates evidence against h. On an empty disk a head can overtake its evidence, and the
// fork is not new for that. Of two rivals, h may be the earlier, which showed no fork yet.
func (j *Judge) firstSeen(h head.Head, e evidence.Evidence) (seen int64) {
	if _, held := j.Feed.Get(entry.HeadKey(h)); !held || j.Feed.HasVitals() {
		return clock.Now().Unix()
	}
	for _, rival := range e.Heads() {
		record, held := j.Feed.Get(entry.HeadKey(rival))
		// The first poll of this run can overtake the record of the same head, and says nothing of when it came.
		polledAgain := rival.ID() != h.ID() && record.Marks&polled != 0 && record.Time >= j.refill.began
		if held && rival.Size() == h.Size() && !polledAgain {
			seen = max(seen, record.Time)
		}
	}
	return seen
}

func (j *Judge) verdictOn(h head.Head) ledger.Verdict { return j.verdictAt(entry.HeadKey(h), h.Tree()) }

func (j *Judge) verdictAt(key feed.Key, tree head.Tree) ledger.Verdict {
	if verdict := j.Check(entry.LogOf(key), tree); verdict != ledger.Unresolved {
		return verdict
	}
	if opponent, ok := j.Opponent(key); ok {
		if record, _ := j.Feed.Get(opponent); ledger.VerdictOf(record) == ledger.Consistent {
			return ledger.Conflicting
		}
	}
	return ledger.Unresolved
}

// markClosed stores the verdict of a head that is open, and returns the proofs that waited with it.
func (j *Judge) markClosed(key feed.Key, verdict ledger.Verdict) (refused []mirror.Bridge, open bool) {
	j.deciding.Lock()
	defer j.deciding.Unlock()
	if open = j.IsOpen(key) && j.mayClose(key, verdict); open {
		var b kv.Batch
		b.Delete(openKey(key))
		refused = j.dropRefused(&b, key)
		j.Feed.Mark(&b, feed.Marks(verdict), key)
		j.with(entry.LogOf(key), func(d *docket) { d.unresolved-- })
	}
	return refused, open
}

// close gives an open head its verdict.
func (j *Judge) close(h head.Head, verdict ledger.Verdict) {
	key := entry.HeadKey(h)
	if _, pinned := j.Opponent(key); pinned && j.EvidenceOn(key) == nil {
		return // Whoever is storing the evidence closes it. A crash before that must find it open.
	}
	refused, open := j.markClosed(key, verdict)
	if !open || verdict != ledger.Consistent {
		return
	}
	j.extendBack(h)
	for _, link := range refused {
		j.graft(h.LogID(), &link)
	}
	if j.leads(home.SpotOf(h.LogID(), h.Size())) {
		j.clearLater(h)
	}
	for _, opponent := range j.Opponents(key) {
		if other, ok := j.Lookup(opponent); ok {
			j.close(other, ledger.Conflicting)
		}
	}
}

func (j *Judge) clearLater(h head.Head) {
	j.with(h.LogID(), func(*docket) { j.resolved = append(j.resolved, h) })
}

// dismiss drops public heads that their homes keep with proofs, unless somebody has a use for
// them. With onlyOpen it leaves those that have a verdict.
func (j *Judge) dismiss(keys []feed.Key, onlyOpen bool) {
	if len(keys) == 0 {
		return
	}
	j.deciding.Lock()
	defer j.deciding.Unlock()
	var b kv.Batch
	var dropped []feed.Key
	anyRefused := map[head.LogID]bool{}
	for _, key := range keys {
		log := entry.LogOf(key)
		if _, known := anyRefused[log]; !known {
			anyRefused[log] = j.hasRefusedLinks(log)
		}
		record, held := j.Feed.Get(key)
		switch open := j.IsOpen(key); {
		case !held || j.staysPublic(record):
		case open:
			b.Delete(openKey(key))
			if anyRefused[log] {
				j.dropRefused(&b, key)
			}
			j.with(log, func(d *docket) { d.unresolved-- })
			dropped = append(dropped, key)
		case !onlyOpen && !j.isRecent(key):
			dropped = append(dropped, key)
		}
	}
	j.Feed.Remove(&b, dropped...)
}

// staysPublic reports whether every auditor keeps a head, though its homes have its proof.
func (j *Judge) staysPublic(record feed.Record) bool {
	_, pinned := j.Opponent(record.Key)
	return pinned || record.Marks&(polled|atRelays) != 0
}

func (j *Judge) isRecent(key feed.Key) bool {
	return slices.ContainsFunc(j.Recent(entry.LogOf(key)), func(h head.Head) bool { return entry.HeadKey(h) == key })
}

// twinsCompared is enough: every head is compared with the first few of its size when it
// arrives, and each of those with all, so two roots at one size cannot stay apart.
const twinsCompared = 4

// firstOfSize visits the first few public heads of a size, until visit returns false.
func (j *Judge) firstOfSize(log head.LogID, size int64, visit func(record feed.Record, root head.Hash) bool) {
	j.twinsOf(feed.Key{}, log, size, visit)
}

// twinsOf is firstOfSize, but goes on to the end if own is among the first few.
func (j *Judge) twinsOf(own feed.Key, log head.LogID, size int64, visit func(record feed.Record, root head.Hash) bool) {
	prefix, visited, isFirst := entry.SizePrefix(entry.KindHead, log, size), 0, false
	j.Feed.Scan(prefix, kv.End(prefix), func(record feed.Record) bool {
		tree, ok := entry.TreeOf(record.Entry)
		visited, isFirst = visited+1, isFirst || record.Key == own
		return (!ok || visit(record, tree.Hash)) && (visited < twinsCompared || isFirst)
	})
}

// accuse builds evidence against h from the mirror, or from a head of its size.
func (j *Judge) accuse(h head.Head, verdict ledger.Verdict) (evidence.Evidence, bool) {
	if verdict == ledger.Conflicting {
		if e, ok := j.Accuse(h); ok {
			return e, true
		}
	}
	if e, ok := j.accuseByScout(h); ok {
		return e, true
	}
	twins := j.copiesOfSize(h)
	if j.doubted.add(entry.HeadKey(h)) {
		j.twinsOf(entry.HeadKey(h), h.LogID(), h.Size(), func(record feed.Record, root head.Hash) bool {
			if root == h.Root() {
				return true
			}
			twin, ok := j.Lookup(record.Key)
			if ok {
				twins = append(twins, twin)
			}
			return !ok
		})
	}
	if verdict == ledger.Unresolved && len(twins) > 0 && j.mayBeProvenAlready(h, twins) {
		return evidence.Evidence{}, false
	}
	for _, twin := range twins {
		if verdict, e := evidence.Judge(h, twin, evidence.Link{}); verdict == evidence.Fork {
			return e, true
		}
	}
	return evidence.Evidence{}, false
}

// UseLink learns from a checked link that a log gave. One that leads from off the branch is
// evidence. Only with extend may it move the tip, since no client may choose an auditor's branch.
func (j *Judge) UseLink(link mirror.Link, extend bool) {
	if e, forked := j.AccuseAt(link.To, link.From, link.Proof); forked {
		j.Report(e)
	} else if j.Check(link.To.LogID(), link.From) == ledger.Conflicting {
		j.awaitOpponent(link)
	} else if m := j.Mirrors.Of(link.To.LogID()); m != nil && extend {
		m.Learn(link)
	} else {
		j.graft(link.To.LogID(), &mirror.Bridge{From: link.From, To: link.To.Tree(), Proof: link.Proof})
	}
}
