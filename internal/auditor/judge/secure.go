package judge

import (
	"context"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/home"
)

// HasAll implements fold.Homes.
func (j *Judge) HasAll() bool { return j.CaughtUp() && j.Homes.Restored() }

// IsAtRelays implements fold.Homes. A record with a stamp is from a store of format 2, when relays had every head.
func (j *Judge) IsAtRelays(record feed.Record) bool {
	body, _ := entry.Decode(record.Body)
	return record.Marks&(atRelays|recovered) != 0 || len(body.Stamp) > 1 || j.lacksCopy(record.Key)
}

// lacksCopy finds the heads that 83d7ee1 recovered without a mark. Each of a few auditors has all that had a receipt.
func (j *Judge) lacksCopy(key feed.Key) bool {
	if len(j.env.Directory.Get().Auditors()) >= home.Copies {
		return false
	}
	_, held := j.Homes.Get(key)
	return !held
}

// Secure implements fold.Homes.
func (j *Judge) Secure(ctx context.Context, heads []head.Head) []bool {
	judged, done := make([]home.Judged, len(heads)), make([]bool, len(heads))
	for i, h := range heads {
		if j.lacksCopy(entry.HeadKey(h)) { // Its own copy may stay even if no other can be made.
			j.Feed.Mark(&kv.Batch{}, recovered, entry.HeadKey(h))
		}
		j.Recall(h)
		judged[i] = home.Judged{Head: h, Bridge: j.BridgeOf(h)}
	}
	for i, kept := range j.Homes.Keep(ctx, judged) {
		done[i] = kept.Outcome == home.Deposited
	}
	return done
}

// CopyOf implements fold.Homes.
func (j *Judge) CopyOf(log head.LogID, tree head.Tree) (head.Head, bool) {
	for _, e := range j.Homes.OfSize(log, tree.N, feed.Key{}, home.FoundAtOnce) {
		if held, _ := entry.TreeOf(e); held == tree {
			h, _, err := entry.Open(j.env.Directory.Get().Logs(), e)
			return h, err == nil
		}
	}
	return head.Head{}, false
}
