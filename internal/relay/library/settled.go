package library

import (
	"slices"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/vouched"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// recallSettled is the almanac's rival. It spares any settled head of the window its signature check,
// and leaves the proof to the mirror. A new relay gets those heads as it catches up with the feed.
func (l *Library) recallSettled(queries []almanac.Query) {
	logs := l.env.Directory.Get().Logs()
	for i := range queries {
		q := &queries[i]
		origin, tree, claims := entry.Claim(q.Raw)
		log, listed := logs.ByOrigin(string(origin))
		if !claims || !listed || !q.Head.IsZero() {
			continue
		}
		prefix := entry.SizePrefix(entry.KindHead, log.ID(), tree.N)
		l.public.Feed.Scan(prefix, kv.End(prefix), func(record feed.Record) bool {
			if body, err := entry.Decode(slices.Clone(record.Body)); err == nil && record.Marks&feed.Settled != 0 {
				q.Head, _ = logs.Reopen(q.Raw, vouched.For(body.Checkpoint))
			}
			return q.Head.IsZero()
		})
	}
}
