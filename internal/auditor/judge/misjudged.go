package judge

import (
	"context"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
)

// afreshLimit is how long some heads wait for the log, before they go to every auditor as unresolved.
const afreshLimit = 30 * time.Second

// isBridgedOffBranch reports whether the home that proved a head may follow another branch than this auditor.
func (j *Judge) isBridgedOffBranch(key feed.Key) bool {
	bridge, m := j.storedBridge(key), j.Mirrors.Of(entry.LogOf(key))
	if bridge == nil || m == nil {
		return false
	}
	tip, _ := m.Tip()
	return tip.Size() >= entry.SizeOf(key) && bridge.To.N > tip.Size() || j.Check(entry.LogOf(key), bridge.To) == ledger.Conflicting
}

// judgeAfresh holds such heads against this auditor's own branch. Their first home sees no fork in them, so nobody else would.
func (j *Judge) judgeAfresh(ctx context.Context, heads []head.Head) {
	asking, cancel := context.WithTimeout(ctx, afreshLimit)
	defer cancel()
	for _, h := range heads {
		if m := j.Mirrors.Of(h.LogID()); m != nil && asking.Err() == nil {
			_ = m.Consult(asking, h.Tree()) // Without an answer the head stays unresolved.
		}
		if verdict, _ := j.Examine(h); verdict != ledger.Consistent && ctx.Err() == nil {
			j.Publish(h)
		}
	}
}
