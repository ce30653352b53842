package judge

import (
	"context"
	"encoding/binary"
	"slices"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// restoreDates gives the pieces that this auditor made while it caught up the dates that others
// have for them. A fork cannot wait for that, and a node never fetches a key that it has.
func (j *Judge) restoreDates(ctx context.Context) {
	since := j.undatedSince()
	select {
	case <-j.Feed.Ready():
	case <-ctx.Done():
		return
	}
	for _, log := range j.env.Directory.Get().Logs().All() {
		for _, key := range j.EvidenceSince(log.ID(), since) {
			// A relay may lie, and a few cannot move the middle one of their dates.
			if dates := j.datesAt(ctx, j.Mirrors.OtherAuditors(), key); len(dates) > 0 {
				j.Backdate(key, dates[0])
			} else if dates = j.datesAt(ctx, j.Feed.RelaySample(), key); len(dates) > 2*j.env.Directory.Get().Sizing().F {
				j.Backdate(key, dates[len(dates)/2])
			}
		}
	}
	if ctx.Err() == nil {
		var b kv.Batch
		b.Delete(undatedKey)
		j.env.Store.Write(&b)
	}
}

var undatedKey = kv.Key(kv.SpaceJudge, []byte("undated"))

// undatedSince is the start of this run, or of an earlier one that ended before it had restored its dates.
func (j *Judge) undatedSince() int64 {
	if stored, _ := j.env.Store.Get(undatedKey); len(stored) == 8 {
		return min(int64(binary.BigEndian.Uint64(stored)), j.refill.began)
	}
	var b kv.Batch
	b.Set(undatedKey, kv.Uint(j.refill.began))
	j.env.Store.Write(&b)
	return j.refill.began
}

// datesAt returns in order when some nodes first saw the piece of a key. They may have it the other way round.
func (j *Judge) datesAt(ctx context.Context, names []string, key feed.Key) (dates []int64) {
	first, keys := entry.As(entry.KindHead, key), []feed.Key{key}
	if opponent, pinned := j.Opponent(first); pinned {
		keys = append(keys, entry.As(entry.KindEvidence, opponent))
	}
	isSame := func(e feed.Entry) bool {
		if e.Key == key {
			return true
		}
		piece, err := evidence.Parse(j.env.Directory.Get().Logs(), e.Body)
		pair := piece.Heads()
		return err == nil && slices.ContainsFunc(pair[:], func(h head.Head) bool { return entry.HeadKey(h) == first })
	}
	for _, fetched := range askEach(ctx, j, names, callLimit, feed.Fetch, keys) {
		entries := fetched.Entries[:min(len(fetched.Entries), len(keys))]
		if at := slices.IndexFunc(entries, isSame); at >= 0 {
			dates = append(dates, entries[at].Time)
		}
	}
	slices.Sort(dates)
	return dates
}
