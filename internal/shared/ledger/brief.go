package ledger

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// briefForks picks a log's pieces for clients, who may know only one of its keys.
func (l *Ledger) briefForks(log head.LogID) (forks []Fork) {
	logs := l.env.Directory.Get().Logs()
	var seen map[feed.Key]int64
	var odd map[feed.Key]bool
	var brief []feed.Key
	var count int
	l.with(log, func(p *page) {
		if brief, count = p.forks.brief, len(p.forks.seen); p.forks.briefLogs != logs {
			if seen, odd = maps.Clone(p.forks.seen), maps.Clone(p.forks.odd); p.forks.hasHeavy {
				delete(seen, entry.OutsizedEvidenceKey(log))
			}
		}
	})
	if seen != nil {
		newest := slices.SortedFunc(maps.Keys(seen), func(a, b feed.Key) int { return cmp.Or(cmp.Compare(seen[b], seen[a]), CompareKeys(a, b)) })
		ordinary := slices.DeleteFunc(slices.Clone(newest), func(key feed.Key) bool { return odd[key] })
		brief = nil
		for _, single := range underEachKey(logs, log) {
			brief = l.addFirstVerified(brief, single, ordinary)
		}
		// An odd piece comes last, or a log could hide the others with it.
		brief = l.addFirstVerified(brief, logs, append(ordinary, slices.DeleteFunc(newest, func(key feed.Key) bool { return !odd[key] })...))
		l.with(log, func(p *page) {
			if len(p.forks.seen) == count {
				p.forks.brief, p.forks.briefLogs = brief, logs
			}
		})
	}
	size := 0
	for _, key := range brief {
		if record, held := l.Feed.Get(key); held && l.isVerified(record) && (size == 0 || size+len(record.Body) <= lightBytes) {
			forks, size = append(forks, Fork{key, record.Body, time.Unix(record.Time, 0).UTC()}), size+len(record.Body)
		}
	}
	return forks
}

// underEachKey gives a log once for each of its keys, with that key alone.
func underEachKey(logs *head.Logs, id head.LogID) (singles []*head.Logs) {
	log, listed := logs.ByID(id)
	if !listed {
		return nil
	}
	config := log.Config()
	for _, key := range append([]string{config.Key}, config.Keys...) {
		config.Key, config.Keys = key, nil
		if single, err := head.NewLogs([]head.LogConfig{config}); err == nil {
			singles = append(singles, single)
		}
	}
	return singles
}

// addFirstVerified adds nothing if a chosen piece verifies.
func (l *Ledger) addFirstVerified(chosen []feed.Key, logs *head.Logs, pieces []feed.Key) []feed.Key {
	verifies := func(key feed.Key) bool {
		record, _ := l.Feed.Get(key)
		_, err := evidence.Parse(logs, record.Body)
		return err == nil
	}
	if slices.ContainsFunc(chosen, verifies) {
		return chosen
	}
	if i := slices.IndexFunc(pieces, verifies); i >= 0 {
		return append(chosen, pieces[i])
	}
	return chosen
}
