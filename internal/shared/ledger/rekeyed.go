package ledger

import (
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/entry"
)

// IsOutdated reports whether this node has h only under a key that has left the directory.
func (l *Ledger) IsOutdated(h head.Head) bool {
	key := entry.HeadKey(h)
	if _, held := l.Feed.Get(key); !held {
		return false
	}
	_, verifies := l.Lookup(key)
	return !verifies
}

// makeWayForRekeyed removes the outdated copies of polled heads. A log whose tree stands still
// signs the same message with its new key, which is no new head.
func (l *Ledger) makeWayForRekeyed(heads []Public) {
	for _, p := range heads {
		if p.Polled && l.IsOutdated(p.Head) {
			l.Feed.Remove(&kv.Batch{}, entry.HeadKey(p.Head))
		}
	}
}
