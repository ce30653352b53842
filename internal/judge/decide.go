package judge

import (
	"bytes"
	"slices"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/kv"
)

// The judge's key space lists the heads that are open: public, with no verdict.
func openKey(key feed.Key) []byte { return kv.Key(kv.SpaceJudge, key[:]) }

func (j *Judge) isOpen(key feed.Key) bool {
	_, open := j.env.Store.Get(openKey(key))
	return open
}

// scanOpen visits the open heads with keys in [lo, hi). Nil means no bound.
func (j *Judge) scanOpen(lo, hi []byte, visit func(feed.Key) bool) {
	end := kv.End(kv.Key(kv.SpaceJudge))
	if hi != nil {
		end = kv.Key(kv.SpaceJudge, hi)
	}
	j.env.Store.Scan(kv.Key(kv.SpaceJudge, lo), end, func(key, _ []byte) bool {
		return len(key) != 1+feed.KeySize || visit(feed.Key(key[1:]))
	})
}

// Unresolved lists up to limit of a log's unresolved heads after a key.
func (j *Judge) Unresolved(log head.LogID, after feed.Key, limit int) (keys []feed.Key) {
	prefix := entry.Prefix(entry.KindHead, log)
	lo := slices.Concat(after[:], []byte{0})
	if bytes.Compare(lo, prefix) < 0 {
		lo = prefix
	}
	j.scanOpen(lo, kv.End(prefix), func(key feed.Key) bool {
		keys = append(keys, key)
		return len(keys) < limit
	})
	return keys
}

// Reconsider judges the open heads with sizes from first to last, whose roots
// the mirror may have learned.
func (j *Judge) Reconsider(log head.LogID, first, last int64) {
	j.retryLinks(log)
	j.decideSizes(log, first, last)
}

func (j *Judge) decideSizes(log head.LogID, first, last int64) {
	m := j.Mirrors.Of(log)
	if m == nil {
		return
	}
	j.decideWhere(entry.SizePrefix(entry.KindHead, log, first), entry.SizePrefix(entry.KindHead, log, last+1), func(key feed.Key) bool {
		_, known := m.RootAt(entry.SizeOf(key))
		return known
	})
}

// reopen judges the open heads that a crash may have kept from their verdict.
func (j *Judge) reopen(log head.LogID) {
	m, prefix := j.Mirrors.Of(log), entry.Prefix(entry.KindHead, log)
	if m == nil {
		return
	}
	previous := int64(-1)
	j.decideWhere(prefix, kv.End(prefix), func(key feed.Key) bool {
		size := entry.SizeOf(key)
		_, known := m.RootAt(size)
		_, opposed := j.opponent(key)
		twin := size == previous
		previous = size
		return known || opposed || twin
	})
}

func (j *Judge) decideWhere(lo, hi []byte, worthOpening func(feed.Key) bool) {
	var heads []head.Head
	j.scanOpen(lo, hi, func(key feed.Key) bool {
		if worthOpening(key) {
			if h, _, ok := j.Lookup(key); ok {
				heads = append(heads, h)
			}
		}
		if len(heads) == feed.MaxEntries {
			j.decide(heads)
			heads = nil
		}
		return true
	})
	j.decide(heads)
}

// decide gives open heads the verdicts that the mirror and the evidence allow.
func (j *Judge) decide(heads []head.Head) {
	var found []evidence.Evidence
	verdicts := make([]Verdict, len(heads))
	for i, h := range heads {
		verdicts[i] = j.verdictOn(h)
		if verdicts[i] == Consistent || j.Pinned(entry.HeadKey(h)) || !j.HasRoomForEvidence(h.LogID()) {
			continue
		}
		if e, ok := j.accuse(h); ok {
			found = append(found, e)
		}
	}
	j.KeepEvidence(found)
	for i, h := range heads {
		if verdicts[i] == Unresolved {
			verdicts[i] = j.verdictOn(h)
		}
		if verdicts[i] == Unresolved {
			j.asker.schedule(h.Log(), entry.HeadKey(h))
		} else {
			j.close(h, verdicts[i])
		}
	}
}

func (j *Judge) verdictOn(h head.Head) Verdict {
	if m := j.Mirrors.Of(h.LogID()); m != nil && h.Log().URL == "" && j.Share != nil && h.Size() > 0 && !j.isAccused(h) {
		// No poll will ever give this log a branch, so its first head does. After
		// a lost disk evidence comes first, and names the head that came second.
		m.Adopt(h)
	}
	if verdict := j.Check(h.LogID(), h.Tree()); verdict != Unresolved {
		return verdict
	}
	if opponent, ok := j.opponent(entry.HeadKey(h)); ok {
		if record, _ := j.Feed.Get(opponent); VerdictOf(record) == Consistent {
			return Conflicting
		}
	}
	return Unresolved
}

// close gives an open head its verdict.
func (j *Judge) close(h head.Head, verdict Verdict) {
	key := entry.HeadKey(h)
	j.deciding.Lock()
	open := j.isOpen(key)
	if open {
		var b kv.Batch
		b.Delete(openKey(key))
		j.Feed.Mark(&b, feed.Marks(verdict), key)
		j.withDocket(h.LogID(), func(d *docket) { d.unresolved-- })
	}
	j.deciding.Unlock()
	if j.asker.forget(key); !open || verdict != Consistent {
		return
	}
	j.noteConsistent(h)
	for _, opponent := range j.opponentsOf(key) {
		if other, _, ok := j.Lookup(opponent); ok {
			j.close(other, Conflicting)
		}
	}
}

// Drop removes heads from the store. The caller has made sure that they are covered.
func (j *Judge) Drop(keys []feed.Key) {
	j.deciding.Lock()
	defer j.deciding.Unlock()
	var b kv.Batch
	for _, key := range keys {
		if j.isOpen(key) {
			b.Delete(openKey(key))
			j.withDocket(entry.LogOf(key), func(d *docket) { d.unresolved-- })
		}
	}
	j.Feed.Remove(&b, keys...)
}

// twinsCompared is enough: every head is compared with the first few of its
// size when it arrives, so two roots at one size cannot stay apart.
const twinsCompared = 4

// firstOfSize visits the first few public heads of a size, until visit returns false.
func (j *Judge) firstOfSize(log head.LogID, size int64, visit func(key feed.Key, root head.Hash) bool) {
	prefix, visited := entry.SizePrefix(entry.KindHead, log, size), 0
	j.Feed.Scan(prefix, kv.End(prefix), func(record feed.Record) bool {
		tree, ok := entry.TreeOf(record)
		visited++
		return (!ok || visit(record.Key, tree.Hash)) && visited < twinsCompared
	})
}

// HoldsSize reports whether some public head has a size.
func (j *Judge) HoldsSize(log head.LogID, size int64) (held bool) {
	j.firstOfSize(log, size, func(feed.Key, head.Hash) bool {
		held = true
		return false
	})
	return held
}

// HoldsTree reports whether h, or another head of its tree, is public here. A log
// may sign a frozen tree anew for every poll.
func (j *Judge) HoldsTree(h head.Head) bool {
	record, held := j.Feed.Get(entry.HeadKey(h))
	if held = held && !IsHearsay(record); !held {
		j.firstOfSize(h.LogID(), h.Size(), func(key feed.Key, root head.Hash) bool {
			held = root == h.Root() && !j.isHearsay(key)
			return !held
		})
	}
	return held
}

// accuse builds evidence against h from the mirror, or from a head of its size.
func (j *Judge) accuse(h head.Head) (evidence.Evidence, bool) {
	if e, ok := j.againstBranch(h, h.Tree(), nil); ok {
		return e, true
	}
	var twin head.Head
	j.firstOfSize(h.LogID(), h.Size(), func(key feed.Key, root head.Hash) bool {
		if root != h.Root() {
			twin, _, _ = j.Lookup(key)
		}
		return twin.IsZero()
	})
	if twin.IsZero() {
		return evidence.Evidence{}, false
	}
	e, err := evidence.New([2]head.Head{h, twin}, h.Size(), [2]head.Hash{h.Root(), twin.Root()}, [2]head.Proof{})
	return e, err == nil
}

// againstBranch builds evidence if proof leads to h from a tree that is not on
// this node's branch.
func (j *Judge) againstBranch(h head.Head, from head.Tree, proof head.Proof) (evidence.Evidence, bool) {
	m := j.Mirrors.Of(h.LogID())
	if m == nil {
		return evidence.Evidence{}, false
	}
	root, known := m.RootAt(from.N)
	if !known || root == from.Hash {
		return evidence.Evidence{}, false
	}
	// The tip came from the log or from a public link, never from a client. A
	// head that is public already is better still: it shows nothing new.
	other, _ := m.Tip()
	if recent := j.Recent(h.LogID()); len(recent) > 0 && recent[len(recent)-1].Size() == other.Size() {
		other = recent[len(recent)-1]
	}
	branchProof, ok := m.Prove(from.N, other.Size())
	if !ok {
		return evidence.Evidence{}, false
	}
	// A node that gets another piece against h would otherwise never get this head.
	j.Publish(other)
	e, err := evidence.New([2]head.Head{h, other}, from.N, [2]head.Hash{from.Hash, root}, [2]head.Proof{proof, branchProof})
	return e, err == nil
}
