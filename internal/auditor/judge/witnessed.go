package judge

import (
	"context"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// linksCompared bounds the public heads that a witness call is held against on each side, beside the mirror.
const linksCompared = 32

// A sweep of the open heads' links begins so long after the last, and rests before each page.
const sweepPause, sweepRest = time.Minute, 100 * time.Millisecond

// Witnessed makes public a head that its log has asked this auditor to cosign. The link is checked.
func (j *Judge) Witnessed(link mirror.Link) {
	h, lane := link.To, feed.Unresolved
	bridge := mirror.Bridge{From: link.From, To: h.Tree(), Proof: link.Proof}
	grows := link.From.N > 0 && link.From.N < h.Size()
	record, held := j.Feed.Get(entry.HeadKey(h))
	// A head may have come before its link did, which other auditors need too.
	isNews := grows && held && j.Check(h.LogID(), h.Tree()) == ledger.Unresolved && linkIn(record).From != link.From
	if link.From.N > 0 {
		j.UseLink(link, true)
	}
	if _, pinned := j.Opponent(entry.HeadKey(h)); grows && !pinned && j.Check(h.LogID(), h.Tree()) == ledger.Unresolved {
		j.refute(h, bridge.Prefixes())
	}
	// A conflicting head will be refused, so no auditor may follow its link.
	p, verdict := now(h), j.verdictOn(h)
	if grows && verdict != ledger.Conflicting && (!hasTiles(h.Log()) || verdict == ledger.Unresolved) {
		p.Bridge = &bridge
	}
	if record.Marks&atRelays == 0 && verdict != ledger.Conflicting && j.isForRelays(h, verdict, 0) {
		lane = feed.Main
	}
	if isNews && p.Bridge != nil {
		j.announce(lane, p)
	} else {
		j.publish(lane, p)
	}
	if grows {
		j.crossExamine(h, bridge)
	}
}

// Tied takes a checked link from an auditor's tip to a head that was witnessed already. Every
// auditor gets it, since any may stand at that tip.
func (j *Judge) Tied(link mirror.Link) {
	j.UseLink(link, true)
	p := now(link.To)
	p.Bridge = &mirror.Bridge{From: link.From, To: link.To.Tree(), Proof: link.Proof}
	j.announce(feed.Unresolved, p)
	j.crossExamine(link.To, *p.Bridge)
}

// lacksBridge reports whether h is open, and its record has no proof.
func (j *Judge) lacksBridge(h head.Head) bool {
	record, _ := j.Feed.Get(entry.HeadKey(h))
	body, _ := entry.Decode(record.Body)
	return body.Bridge == nil && j.IsOpen(entry.HeadKey(h))
}

// keepLink adds a witness link to the record of a head that came without one, and is off the mirror.
func (j *Judge) keepLink(p ledger.Public) {
	if _, given := witnessLink(p.Head.Tree(), p.Bridge); given && j.lacksBridge(p.Head) {
		j.Feed.Amend(entry.HeadKey(p.Head), func(e *feed.Entry) {
			if body, err := entry.Decode(e.Body); err == nil {
				body.Bridge = p.Bridge
				e.Body = peer.Encode(body)
			}
		})
	}
}

// oldRoots lists the roots that a proof may lead from. One from a power of two does not hold its own.
func (j *Judge) oldRoots(h head.Head, size int64, proof head.Proof) (roots []head.Hash) {
	if root, implied := head.ImpliedRoot(size, h.Tree(), proof); implied {
		return []head.Hash{root}
	}
	if m := j.Mirrors.Of(h.LogID()); m != nil {
		if root, known := m.RootAt(size); known {
			roots = append(roots, root)
		}
	}
	j.firstOfSize(h.LogID(), size, func(_ feed.Record, root head.Hash) bool {
		roots = append(roots, root)
		return true
	})
	return roots
}

// witnessLink returns a tree's bridge if that leads to the tree, as the proof of a witness call does.
func witnessLink(tree head.Tree, bridge *mirror.Bridge) (mirror.Bridge, bool) {
	if bridge == nil || bridge.To != tree {
		return mirror.Bridge{}, false
	}
	return *bridge, true
}

// linkIn returns the witness link in a public head's record, or else the empty one from its own tree.
func linkIn(record feed.Record) mirror.Bridge {
	tree, _ := entry.TreeOf(record.Entry)
	body, _ := entry.Decode(record.Body)
	if link, given := witnessLink(tree, body.Bridge); given {
		return link
	}
	return mirror.Bridge{From: tree, To: tree}
}

func prefixesOf(links []mirror.Bridge) (prefixes []mirror.Bridge) {
	for _, link := range links {
		prefixes = append(prefixes, link.Prefixes()...)
	}
	return prefixes
}

// heldPrefixes returns the roots that the links to a public head give, accepted or refused.
func (j *Judge) heldPrefixes(record feed.Record) []mirror.Bridge {
	return prefixesOf(append(j.refusedLinks(record.Key), linkIn(record)))
}

// isLinkedByCalls reports whether the proofs of witness calls lead from the tip to a larger public head.
// Its verdict waits for a poll, but the log has given all the proof that it owes.
func (j *Judge) isLinkedByCalls(key feed.Key) bool {
	log := entry.LogOf(key)
	m := j.Mirrors.Of(log)
	if m == nil {
		return false
	}
	tip, begun := m.Tip()
	if !begun || entry.SizeOf(key) <= tip.Size() {
		return false
	}
	isTip := func(prefix mirror.Bridge) bool { return prefix.From == tip.Tree() }
	record, _ := j.Feed.Get(key)
	left := scannedAtOnce
	leadsFromTip := func(link mirror.Bridge) bool {
		for ; link.From.N > tip.Size() && left > 0; left-- {
			if link = j.linkTo(log, link.From); link.From == link.To {
				return false
			}
		}
		return link.Check() == nil && slices.ContainsFunc(link.Prefixes(), isTip)
	}
	return leadsFromTip(linkIn(record)) || slices.ContainsFunc(j.refusedLinks(key), leadsFromTip)
}

// linkTo is linkIn for a tree that any of the first few public heads of its size may have.
func (j *Judge) linkTo(log head.LogID, tree head.Tree) mirror.Bridge {
	found := mirror.Bridge{From: tree, To: tree}
	j.firstOfSize(log, tree.N, func(record feed.Record, root head.Hash) bool {
		if root == tree.Hash {
			found = linkIn(record)
		}
		return found.From == tree
	})
	return found
}

// refute reports the fork if the mirror has another root for one of h's prefixes.
func (j *Judge) refute(h head.Head, prefixes []mirror.Bridge) bool {
	for _, prefix := range prefixes {
		if e, forked := j.AccuseAt(h, prefix.From, prefix.Proof); forked {
			j.Report(e)
			return true
		}
		if j.Check(h.LogID(), prefix.From) == ledger.Conflicting {
			j.awaitTip(h.LogID())
		}
	}
	return false
}

// noteLinked lets a growing mirror pass over the open heads below, of which a slow log has very many.
func (j *Judge) noteLinked(key feed.Key) {
	size := max(entry.SizeOf(key), 1)
	j.with(entry.LogOf(key), func(d *docket) {
		if d.lowestLinked == 0 || size < d.lowestLinked {
			d.lowestLinked = size
		}
	})
}

// reexamine holds the links of the next open heads above a size against the mirror, which may have more roots now.
func (j *Judge) reexamine(log head.LogID, above int64, limit int) {
	var keys []feed.Key
	j.scanOpen(entry.SizePrefix(entry.KindHead, log, above+1), kv.End(entry.Prefix(entry.KindHead, log)), func(key feed.Key, _ []byte) bool {
		keys = append(keys, key)
		return len(keys) < limit
	})
	j.examineLinks(log, keys)
}

// sweepLinks slowly does for all open heads what a growing mirror does at once for the nearest.
func (j *Judge) sweepLinks(ctx context.Context) {
	var sweeping sync.WaitGroup
	for clock.Sleep(ctx, sweepPause) {
		for _, log := range j.env.Directory.Get().Logs().All() {
			sweeping.Go(func() {
				keys := j.Unresolved(log.ID(), feed.Key{}, linksCompared)
				for ; len(keys) > 0 && clock.Sleep(ctx, sweepRest); keys = j.Unresolved(log.ID(), keys[len(keys)-1], linksCompared) {
					j.examineLinks(log.ID(), keys)
				}
			})
		}
		sweeping.Wait()
	}
}

func (j *Judge) examineLinks(log head.LogID, keys []feed.Key) {
	conflicts := func(prefix mirror.Bridge) bool {
		return prefix.From != prefix.To && j.Check(log, prefix.From) == ledger.Conflicting
	}
	if len(keys) == 0 || !j.HasRoomForEvidence(log) {
		return
	}
	anyRefused := j.hasRefusedLinks(log)
	for _, key := range keys {
		record, held := j.Feed.Get(key)
		if !held {
			continue
		}
		var prefixes []mirror.Bridge
		if anyRefused {
			prefixes = j.heldPrefixes(record)
		} else if link := linkIn(record); link.From != link.To {
			prefixes = link.Prefixes()
		}
		if !slices.ContainsFunc(prefixes, conflicts) {
			continue
		}
		if _, pinned := j.Opponent(key); !pinned && j.HasRoomForEvidence(log) {
			if h, ok := j.Lookup(key); ok {
				j.refute(h, prefixes)
			}
		}
	}
}

// crossExamine looks for a fork in a checked link to h. A proof gives the roots of many sizes
// between its two, so two histories can be told apart though they share no signed size.
func (j *Judge) crossExamine(h head.Head, link mirror.Bridge) {
	log, anyOpen := h.LogID(), false
	j.with(log, func(d *docket) { anyOpen = d.unresolved > 0 })
	if _, pinned := j.Opponent(entry.HeadKey(h)); !anyOpen || pinned || !j.HasRoomForEvidence(log) {
		return
	}
	prefixes, own := link.Prefixes(), map[int64]mirror.Bridge{}
	if j.refute(h, prefixes) {
		return
	}
	for _, prefix := range prefixes {
		own[prefix.From.N] = prefix
	}
	// The mirror knows nothing of a log that does not answer, nor of the heads that are off it.
	var found []ledger.Piece
	compared := 0
	compare := func(record feed.Record) bool {
		for _, theirs := range j.heldPrefixes(record) {
			ours, shared := own[theirs.From.N]
			if !shared || ours.From == theirs.From {
				continue
			}
			rival, _ := j.Lookup(record.Key) // If that fails, so does the evidence.
			e, err := evidence.New([2]head.Head{h, rival}, ours.From.N, [2]head.Hash{ours.From.Hash, theirs.From.Hash}, [2]head.Proof{ours.Proof, theirs.Proof})
			if err == nil {
				found = append(found, ledger.Piece{Evidence: e, Time: now(h).Time})
				return false
			}
		}
		compared++
		return compared < linksCompared
	}
	// A proof also gives roots below its old size, so smaller heads count too.
	all, from := entry.Prefix(entry.KindHead, log), entry.SizePrefix(entry.KindHead, log, link.From.N)
	if j.Feed.Scan(from, kv.End(all), compare); len(found) == 0 {
		compared = 0
		j.Feed.ScanBack(all, from, compare)
	}
	j.prove(found, true)
}
