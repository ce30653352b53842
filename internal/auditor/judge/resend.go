package judge

import (
	"cmp"
	"context"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
)

// A head is stored before its block is sealed, and is never published twice. So a stop between the
// two would keep it from the other auditors, and each start sends the last open heads again, with their refused
// proofs. The same holds for reports, and for the heads that may become pollen.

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

// lastSent returns the entries of a log's largest heads in the main lane, and of its largest polled ones.
func (j *Judge) lastSent(log *head.Log) (entries []feed.Entry) {
	prefix, left, polledLeft := entry.Prefix(entry.KindHead, log.ID()), maxLag, lastHeads
	j.Feed.ScanBack(prefix, kv.End(prefix), func(record feed.Record) bool {
		isPolled := record.Marks&polled != 0
		if record.Marks&atRelays != 0 && ledger.VerdictOf(record) == ledger.Consistent && (isPolled || len(entries) < lastHeads) {
			if h, ok := j.Lookup(record.Key); ok {
				p := j.bridged(h)
				if p.Time, p.Polled = record.Time, isPolled; isPolled {
					polledLeft--
				}
				entries = append(entries, p.Entry())
			}
		}
		left--
		return left > 0 && polledLeft > 0
	})
	slices.Reverse(entries)
	return entries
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
		j.Feed.Publish(feed.Main, append(j.StandingReports(log.ID()), j.lastSent(log)...))
		for _, key := range j.Withheld(log.ID()) {
			if notice, held := j.Feed.Get(entry.As(entry.KindWithheld, key)); held {
				entries = append(entries, notice.Entry)
			}
		}
	}
	j.Feed.Publish(feed.Unresolved, entries)
}
