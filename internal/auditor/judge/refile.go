package judge

import (
	"context"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
)

// refileAll moves the heads whose names have changed with their logs' keys.
func (j *Judge) refileAll() {
	logs, moved := j.env.Directory.Get().Logs(), false
	var forked []feed.Key
	for _, log := range logs.All() {
		for _, key := range j.Misfiled(log.ID()) {
			if record, _ := j.Feed.Get(key); ledger.VerdictOf(record) == ledger.Conflicting {
				forked = append(forked, entry.PresentKey(logs, record.Entry))
			}
			j.refile(key)
			moved = true
		}
	}
	if moved {
		j.Load()
		j.decideKeys(forked) // An earlier release may have deleted their evidence.
	}
}

// refileLate stands in for the question about a head that was on its way to the disk when the edition came.
func (j *Judge) refileLate(_ context.Context, key feed.Key) error {
	j.refile(key)
	return errNotAsked
}

// refile moves a head, and if it is open, the state of its questions and its links.
func (j *Judge) refile(from feed.Key) {
	closed := 0
	j.deciding.Lock()
	defer j.deciding.Unlock()
	j.Refile(from, func(b *kv.Batch, to feed.Key, merged bool) {
		question, open := j.env.Store.Get(openKey(from))
		if !open {
			return
		}
		b.Delete(openKey(from))
		links := j.dropRefused(b, from)
		if merged {
			closed = 1
		}
		if merged && !j.IsOpen(to) {
			return
		}
		j.doubted.add(to)
		b.Set(openKey(to), question)
		for _, link := range links {
			b.Set(refusedKey(to, kv.Uint(link.From.N)...), peer.Encode(link))
		}
	})
	j.with(entry.LogOf(from), func(d *docket) { d.unresolved -= closed })
}

// copyOf finds this auditor's copy of a head, which keeps the name that it was made under.
func (j *Judge) copyOf(key feed.Key) (feed.Entry, bool) {
	if e, held := j.Homes.Get(key); held {
		return e, true
	}
	for _, e := range j.Homes.OfSize(entry.LogOf(key), entry.SizeOf(key), feed.Key{}, scannedAtOnce) {
		if entry.PresentKey(j.env.Directory.Get().Logs(), e) == key {
			return e, true
		}
	}
	return feed.Entry{}, false
}
