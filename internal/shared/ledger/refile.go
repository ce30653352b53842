package ledger

import (
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// A head with signatures of several forms is named by the first whose key is listed. When that key leaves
// or returns, the head's record moves to its new name, with all its signatures. So does one that an
// earlier release named by another signature.

// Misfiled lists a log's stored heads that are not under their present names.
func (l *Ledger) Misfiled(log head.LogID) (keys []feed.Key) {
	d := l.env.Directory.Get()
	if known, ok := d.Known().ByID(log); !ok || len(known.Config().Keys) == 0 {
		return nil
	}
	prefix := entry.Prefix(entry.KindHead, log)
	l.Feed.Scan(prefix, kv.End(prefix), func(record feed.Record) bool {
		if entry.PresentKey(d.Logs(), record.Entry) != record.Key {
			keys = append(keys, record.Key)
		}
		return true
	})
	return keys
}

// Refile moves a stored head to its present name, if that is another, in one write with what along adds.
func (l *Ledger) Refile(from feed.Key, along func(b *kv.Batch, to feed.Key, merged bool)) {
	record, _ := l.Feed.Get(from)
	if to := entry.PresentKey(l.env.Directory.Get().Logs(), record.Entry); to != record.Key {
		l.Feed.Rename(from, to, func(b *kv.Batch, merged bool) { along(b, to, merged) })
	}
}

// refileAtRelay leaves an auditor's heads to its judge, which has notes on them.
func (l *Ledger) refileAtRelay(log head.LogID) {
	if l.judged {
		return
	}
	for _, key := range l.Misfiled(log) {
		l.Refile(key, func(*kv.Batch, feed.Key, bool) {})
	}
}
