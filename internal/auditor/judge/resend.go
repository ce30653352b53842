package judge

import (
	"cmp"
	"context"
	"slices"

	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// A head is stored before its block is sealed, and is never published twice. So a stop between the
// two would keep it from the other auditors, and each start sends the last open heads again, with their refused
// proofs. The same holds for reports.

// resentAtStart is more than an auditor takes in between two blocks.
const resentAtStart = 2048

// lastOpened names the open heads that were stored last.
func (j *Judge) lastOpened() (keys []feed.Key) {
	var last []feed.Record
	trim := func() {
		slices.SortFunc(last, func(a, b feed.Record) int { return cmp.Compare(b.Position, a.Position) })
		last = last[:min(len(last), resentAtStart)]
	}
	j.scanOpen(nil, nil, func(key feed.Key, _ []byte) bool {
		if record, held := j.Feed.Get(key); held {
			record.Body = nil
			if last = append(last, record); len(last) == 2*resentAtStart {
				trim()
			}
		}
		return true
	})
	trim()
	for _, record := range last {
		keys = append(keys, record.Key)
	}
	return keys
}

// resend waits for the news first, since others may have cleared some of the heads.
func (j *Judge) resend(ctx context.Context, keys []feed.Key) {
	select {
	case <-j.Feed.Ready():
	case <-ctx.Done():
		return
	}
	var entries []feed.Entry
	for _, key := range keys {
		if record, held := j.Feed.Get(key); held && j.IsOpen(key) {
			entries = append(entries, record.Entry)
			for _, link := range j.refusedLinks(key) {
				if h, ok := j.Lookup(key); ok {
					entries = append(entries, refusedEntry(h, link))
				}
			}
		}
	}
	for _, log := range j.env.Directory.Get().Logs().All() {
		j.Feed.Publish(feed.Main, j.StandingReports(log.ID()))
		for _, key := range j.Withheld(log.ID()) {
			if notice, held := j.Feed.Get(entry.As(entry.KindWithheld, key)); held {
				entries = append(entries, notice.Entry)
			}
		}
	}
	j.Feed.Publish(feed.Unresolved, entries)
}
