package judge

import (
	"context"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/mirror"
)

const (
	chorePause = 500 * time.Millisecond
	// doubtWait is how long a home leaves it to the lead home to publish a head that has no proof.
	doubtWait = 4 * time.Second
	// longestClearingPause ends the tries to clear a head, so that those of a long partition do not pile up.
	longestClearingPause = 2 * time.Minute
	// A pass over the copies starts this often in a window, and rests after each page.
	passesPerWindow = 56
	pageRest        = 20 * time.Millisecond
	// longestChain bounds the copies that one recall reads.
	longestChain = 1 << 16
)

// doubt is a copy that came from another home.
type doubt struct {
	key  feed.Key
	came time.Time
	// given is set if a relay gave it back.
	given head.Head
	// ofForkedLog is set if it came with a proof, which may lead to another branch.
	ofForkedLog head.Head
}

// kept looks at a copy from another home, which may follow another branch, or be lost before
// it has published what it could not judge.
func (j *Judge) kept(h head.Head, to *head.Tree) {
	j.tallyAgain(h)
	verdict := j.Check(h.LogID(), h.Tree())
	if verdict != ledger.Conflicting {
		j.keepSpareMarks(h)
	}
	switch {
	case verdict == ledger.Conflicting, verdict == ledger.Unresolved && j.hasUnpairedRival(h):
		p := now(h)
		if e, held := j.copyOf(entry.HeadKey(h)); held { // On a new disk the copy can overtake the evidence, and must not date it anew.
			p.Time = e.Time
		}
		j.publish(feed.Unresolved, p)
	case verdict == ledger.Unresolved && to == nil:
		j.with(h.LogID(), func(*docket) { j.doubtful = append(j.doubtful, doubt{key: entry.HeadKey(h), came: time.Now()}) })
	case verdict == ledger.Unresolved:
		if forks, _ := j.ForkCount(h.LogID()); forks > 0 && j.Check(h.LogID(), *to) != ledger.Consistent {
			j.with(h.LogID(), func(*docket) {
				j.doubtful = append(j.doubtful, doubt{key: entry.HeadKey(h), came: time.Now(), ofForkedLog: h})
			})
		}
	}
}

// hasUnpairedRival reports whether a public head that is in no evidence has h's size and another root.
func (j *Judge) hasUnpairedRival(h head.Head) (has bool) {
	if j.doubted.has(entry.HeadKey(h)) {
		j.firstOfSize(h.LogID(), h.Size(), func(record feed.Record, root head.Hash) bool {
			_, pinned := j.Opponent(record.Key)
			has = !pinned && root != h.Root()
			return !has
		})
	}
	return has
}

func (j *Judge) countUnresolved(log head.LogID) (count int) {
	j.with(log, func(d *docket) { count = d.unresolved })
	return count
}

// publishUnproven makes sure that a copy without a proof is public.
func (j *Judge) publishUnproven(e feed.Entry) {
	logs := j.env.Directory.Get().Logs()
	body, _ := entry.Decode(e.Body)
	if body.Bridge != nil {
		return
	}
	if record, public := j.Feed.Get(entry.PresentKey(logs, e)); public && !entry.AddsSigner(body.Checkpoint, record.Entry) {
		return
	}
	if h, _, err := entry.Open(logs, e); err == nil {
		j.Publish(h)
	}
}

// proveAgain is for a head that only a relay had left, without its proof. Nothing else would give it one.
func (j *Judge) proveAgain(h head.Head) {
	j.with(h.LogID(), func(*docket) {
		j.doubtful = append(j.doubtful, doubt{key: entry.HeadKey(h), came: time.Now(), given: h})
	})
}

func (j *Judge) doChores(ctx context.Context) {
	var working sync.WaitGroup
	defer must.Wait(&working)
	for waited := 1; clock.AwaitBeat(ctx, chorePause); waited++ {
		j.reportExcesses()
		j.reopenRenewed(&working)
		j.useSpareMarks()
		if j.areMarksDue(waited) {
			waited = 0
			j.sendMarks(ctx, &working)
		}
		j.mu.Lock()
		resolved, due := j.resolved, 0
		for due < len(j.doubtful) && time.Since(j.doubtful[due].came) > doubtWait {
			due++
		}
		doubts := j.doubtful[:due]
		j.resolved, j.doubtful = nil, j.doubtful[due:]
		j.mu.Unlock()
		var misjudged []head.Head
		for _, d := range doubts {
			if !d.ofForkedLog.IsZero() && j.isBridgedOffBranch(d.key) {
				misjudged = append(misjudged, d.ofForkedLog)
			}
			if !d.given.IsZero() {
				j.recall(d.key)
			}
			if e, held := j.copyOf(d.key); held {
				j.publishUnproven(e)
			}
			if !d.given.IsZero() {
				resolved = append(resolved, d.given)
			}
		}
		if len(misjudged) > 0 {
			working.Go(func() { j.judgeAfresh(ctx, misjudged) })
		}
		if len(resolved) > 0 {
			working.Go(func() { j.insistOnClearing(ctx, resolved) })
		}
	}
}

// BridgeOf returns the proof from a consistent head to a recent tree, or nil.
func (j *Judge) BridgeOf(h head.Head) *mirror.Bridge {
	if m := j.Mirrors.Of(h.LogID()); m != nil && !j.Mirrors.IsOffPledge(h.LogID()) {
		if bridge, ok := m.BridgeFrom(h.Size()); ok && bridge.From == h.Tree() {
			return &bridge
		}
	}
	return nil
}

// insistOnClearing outlasts a spell in which the homes are slow. Else each other auditor must borrow the proofs, one at a time.
func (j *Judge) insistOnClearing(ctx context.Context, heads []head.Head) {
	for pause := doubtWait; ; pause *= 2 {
		if heads = j.clear(ctx, heads); len(heads) == 0 || pause > longestClearingPause || !clock.Sleep(ctx, pause) {
			return
		}
	}
}

// clear gives the homes the proofs of heads that were unresolved, and then lets the other auditors drop them.
// It returns those for which too few answered.
func (j *Judge) clear(ctx context.Context, heads []head.Head) (left []head.Head) {
	var proven []home.Judged
	for _, h := range heads {
		if bridge := j.BridgeOf(h); bridge != nil {
			proven = append(proven, home.Judged{Head: h, Bridge: bridge})
		}
	}
	var notices []feed.Entry
	var keys []feed.Key
	for i, kept := range j.Homes.Keep(ctx, proven) {
		if kept.Outcome == home.Unanswered {
			left = append(left, proven[i].Head)
		}
		key := entry.HeadKey(proven[i].Head)
		// No auditor drops a head that relays have, and its notice would keep all polling the Unresolved lane.
		if record, _ := j.Feed.Get(key); kept.Outcome == home.Deposited && record.Marks&atRelays == 0 {
			notices = append(notices, feed.Entry{Key: entry.As(entry.KindCleared, key), Time: clock.Now().Unix(), Body: peer.Encode(bestKnown(*proven[i].Bridge))})
			keys = append(keys, key)
		}
	}
	j.Feed.Publish(feed.Unresolved, notices)
	j.dismiss(keys, false)
	return left
}

// Recall teaches the mirror the proof in this auditor's copy of h, if it has one.
func (j *Judge) Recall(h head.Head) bool { return j.recall(entry.HeadKey(h)) }

func (j *Judge) recall(key feed.Key) bool {
	log := entry.LogOf(key)
	// On a new disk a proof may hang only from that of the head at which it ends, and so on up to the tip.
	var chain []feed.Key
	for !j.graftCopy(key) {
		var next []feed.Entry
		for _, b := range j.bridgesOf(key) {
			if len(next) == 0 && b.To.N > entry.SizeOf(key) {
				next = j.Homes.OfSize(log, b.To.N, feed.Key{}, 1)
			}
		}
		if len(next) == 0 || len(chain) == longestChain {
			return false
		}
		chain, key = append(chain, key), next[0].Key
	}
	for _, key := range slices.Backward(chain) {
		if !j.graftCopy(key) {
			return false
		}
	}
	return true
}

func (j *Judge) graftCopy(key feed.Key) bool {
	return slices.ContainsFunc(j.bridgesOf(key), func(b mirror.Bridge) bool { return j.graft(entry.LogOf(key), &b) })
}

func (j *Judge) bridgesOf(key feed.Key) []mirror.Bridge {
	if bridge := j.storedBridge(key); bridge != nil {
		return []mirror.Bridge{*bridge}
	}
	return j.Homes.Hearsay(key)
}

// storedBridge also looks at the other copies of that size, since any proof from there decides a head.
func (j *Judge) storedBridge(key feed.Key) *mirror.Bridge {
	if e, held := j.Homes.Get(key); held {
		if body, _ := entry.Decode(e.Body); body.Bridge != nil {
			return body.Bridge
		}
	}
	for _, e := range j.copiesToCompare(key) {
		if body, _ := entry.Decode(e.Body); body.Bridge != nil {
			return body.Bridge
		}
	}
	return nil
}

// copiesToCompare returns the first few copies of a key's size. As in twinsOf, the first few public heads
// are compared with all: they also get a few of the rest that have another root, and a few that have a proof.
func (j *Judge) copiesToCompare(key feed.Key) []feed.Entry {
	log, size := entry.LogOf(key), entry.SizeOf(key)
	copies := j.Homes.OfSize(log, size, feed.Key{}, twinsCompared)
	if len(copies) < twinsCompared {
		return copies
	}
	var own head.Hash
	var more bool
	j.firstOfSize(log, size, func(record feed.Record, root head.Hash) bool {
		own, more = root, record.Key == key
		return !more
	})
	for after, proven, rivals := copies[len(copies)-1].Key, 0, 0; more; {
		page := j.Homes.OfSize(log, size, after, scannedAtOnce)
		for _, e := range page {
			body, _ := entry.Decode(e.Body)
			if tree, _ := entry.TreeOf(e); body.Bridge != nil && proven < twinsCompared {
				copies, proven = append(copies, e), proven+1
			} else if tree.Hash != own && rivals < twinsCompared {
				copies, rivals = append(copies, e), rivals+1
			}
			after = e.Key
		}
		more = len(page) == scannedAtOnce
	}
	return copies
}

// tendCopies folds the copies that are older than the window: their hashes go into the mirror,
// which keeps them for good.
func (j *Judge) tendCopies(ctx context.Context) {
	select {
	case <-j.Feed.Ready():
	case <-ctx.Done():
	}
	for due := time.Now(); ctx.Err() == nil; {
		// A new directory may bring back the key of copies that are not public. That pass folds
		// none, since the other homes may have yet to get them.
		changed, folding := j.env.Directory.Changed(), !time.Now().Before(due)
		window := j.env.Directory.Get().Timing().Window
		oldest := clock.Now().Add(-window)
		rest := func() bool { return clock.Sleep(ctx, pageRest) }
		j.budget.Forget(oldest, rest)
		isWanted := func(came int64) bool { return folding && came < oldest.Unix() || j.unsent.mayInclude(came) }
		j.Homes.FoldOf(isWanted, func(e feed.Entry) bool {
			body, _ := entry.Decode(e.Body)
			if body.Bridge == nil {
				j.publishUnproven(e)
			}
			j.markIfUnsent(e)
			tree, ok := entry.TreeOf(e)
			log := entry.LogOf(e.Key)
			folds := ok && folding && e.Time < oldest.Unix() && !j.ShowsRate(e.Key, e.Time) &&
				(j.Covers(log, tree) || j.graft(log, body.Bridge) && j.Covers(log, tree))
			if folds {
				j.Folding(e)
			}
			return folds
		}, rest)
		j.unsent.madeUp.Store(ctx.Err() == nil)
		if folding {
			due = time.Now().Add(max(window/passesPerWindow, time.Second))
		}
		clock.SleepOrWake(ctx, time.Until(due), changed)
	}
}
