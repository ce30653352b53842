package judge

import (
	"slices"
	"sync"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
)

// accuseAgain makes new evidence against the closed heads whose opponent's key has left the directory.
func (j *Judge) accuseAgain(log head.LogID) {
	if !j.HasOutdatedEvidence(log) {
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

// closeIfOnBranch gives its verdict to an honest head whose key has left the directory. That takes no signature.
func (j *Judge) closeIfOnBranch(key feed.Key) {
	record, _ := j.Feed.Get(key)
	if tree, ok := entry.TreeOf(record.Entry); ok && j.Check(entry.LogOf(key), tree) == ledger.Consistent {
		j.markClosed(key, ledger.Consistent)
	}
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
