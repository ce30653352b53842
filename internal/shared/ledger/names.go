package ledger

import (
	"slices"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// A report keeps the names that its heads had when it was made, though they may be refiled since.

// otherNames lists what a public head with several signatures is called under each key of its log.
func (l *Ledger) otherNames(stored feed.Entry) (names []feed.Key) {
	if body, _ := entry.Decode(stored.Body); len(entry.SignersOf(body.Checkpoint)) > 1 {
		for _, single := range underEachKey(l.env.Directory.Get().Known(), entry.LogOf(stored.Key)) {
			names = append(names, entry.PresentKey(single, stored))
		}
	}
	return names
}

// PresentNames leads from the other names of public heads to their present ones, for the sizes of those
// keys that no public head has. The keys are of one log.
func (l *Ledger) PresentNames(keys []feed.Key) map[feed.Key]feed.Key {
	present, read := map[feed.Key]feed.Key{}, map[int64]bool{}
	for _, key := range keys {
		if _, public := l.Feed.Get(key); public || read[entry.SizeOf(key)] {
			continue
		}
		read[entry.SizeOf(key)] = true
		prefix := entry.SizePrefix(entry.KindHead, entry.LogOf(key), entry.SizeOf(key))
		l.Feed.Scan(prefix, kv.End(prefix), func(record feed.Record) bool {
			for _, name := range l.otherNames(record.Entry) {
				present[name] = record.Key
			}
			return true
		})
	}
	return present
}

// ShowsRate reports whether a standing report of tagging names a head, or its renewal may, as the head came in the last hour.
func (l *Ledger) ShowsRate(key feed.Key, came int64) bool {
	if !l.OverBudget(entry.LogOf(key)) {
		return false
	}
	shows := func(name feed.Key) bool { return l.showsRateAs(name, came) }
	if shows(key) {
		return true
	}
	record, _ := l.Feed.Get(key)
	return slices.ContainsFunc(l.otherNames(record.Entry), shows)
}
