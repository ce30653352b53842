package ledger

import (
	"slices"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// formerHeads picks an auditor's heads of removed logs from skipped entries, unless this node has them.
// A listed log needs none: its mirror and the homes have what it signed with a former key.
func (l *Ledger) formerHeads(d *directory.Directory, author string, skipped []feed.Entry) (heads []Public) {
	for _, e := range skipped {
		isHead := e.Key[0] == entry.KindHead || e.Key[0] == entry.KindPolled
		if !l.judged || author == "" || !isHead || d.Lists(entry.LogOf(e.Key)) {
			continue
		}
		if _, held := l.Feed.Get(entry.As(entry.KindHead, e.Key)); held {
			continue
		}
		if h, bridge, err := entry.Open(d.Known(), e); err == nil {
			heads = append(heads, Public{Head: h, Time: e.Time, Polled: e.Key[0] == entry.KindPolled, Bridge: bridge})
		}
	}
	return heads
}

// keepFormerReports stores an auditor's reports on removed logs, which still stand if those are listed again in time.
func (l *Ledger) keepFormerReports(d *directory.Directory, author string, skipped []feed.Entry) {
	l.KeepReports(slices.DeleteFunc(slices.Clone(skipped), func(e feed.Entry) bool {
		_, known := d.Known().ByID(entry.LogOf(e.Key))
		return author == "" || !known
	}))
}

// keepFormerEvidence stores the evidence among skipped entries that verifies under former keys. Nobody is shown it
// until those are listed again. Such a key may be stolen, so a relay's word counts only while this node
// catches up, and never for a listed log: the piece could take the place of one under the present key.
// If the directory has lost a key, nobody can verify a piece, and an auditor takes another's word.
func (l *Ledger) keepFormerEvidence(d *directory.Directory, author string, skipped []feed.Entry) {
	var additions []feed.Addition
	counts := map[head.LogID]int{}
	for _, e := range skipped {
		log := entry.LogOf(e.Key)
		if e.Key[0] != entry.KindEvidence || author == "" && (d.Lists(log) || l.CaughtUp()) {
			continue
		}
		piece, err := evidence.Parse(d.Known(), e.Body)
		if err == nil && isKeyOf(piece, e) && Fits(piece) {
			e = Piece{Evidence: piece, Time: e.Time}.Entry()
		} else if !l.judged || author == "" || !entry.Unverifiable(err) || len(e.Body) > evidence.MaxSize {
			continue
		}
		if _, counted := counts[log]; !counted {
			counts[log] = l.storedPieces(log)
		}
		if counts[log]++; counts[log] <= MaxEvidence+1 {
			additions = append(additions, feed.Addition{Entry: e})
		}
	}
	if len(additions) == 0 {
		return
	}
	if l.Feed.Append(additions); l.env.Directory.Get() != d {
		l.loadEvidence()
	}
}

func (l *Ledger) storedPieces(log head.LogID) (count int) {
	prefix := entry.Prefix(entry.KindEvidence, log)
	l.Feed.Scan(prefix, kv.End(prefix), func(feed.Record) bool {
		count++
		return true
	})
	return count
}
