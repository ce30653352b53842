package judge

import (
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
)

const (
	// maxLag bounds the search for a polled head.
	maxLag = 4096
	// eraLength is well within the 14 days for which CT gossip takes a head.
	eraLength = 4 * 24 * time.Hour
)

// Common returns up to n heads that may become a log's pollen, the largest last. They are its
// newest that the log itself served to an auditor, so that none is one client's tag. For a log
// that is not polled, any that relays have will do. Of one tree's heads, all auditors pick the same.
func (j *Judge) Common(log *head.Log, n int) []head.Head {
	return j.commonUpTo(log, commonMarks(log), head.MaxTreeSize, n)
}

func commonMarks(log *head.Log) feed.Marks {
	if IsAsked(log) {
		return polled
	}
	return atRelays
}

func (j *Judge) commonUpTo(log *head.Log, marks feed.Marks, ceiling int64, n int) (heads []head.Head) {
	wantsMore := func(sample head.Head) bool {
		if sample.Size() > ceiling {
			return true
		}
		if h, ok := j.commonOfTree(sample, marks); ok {
			heads = append(heads, h)
		}
		return len(heads) < n
	}
	recent := j.Recent(log.ID())
	for i := len(recent) - 1; i >= 0 && wantsMore(recent[i]); {
		i--
	}
	// Witness calls may have run far ahead of what the log serves.
	if len(heads) == 0 && len(recent) > 0 && log.URL != "" {
		below, left := min(recent[0].Size(), ceiling+1), maxLag
		j.Feed.ScanBack(entry.Prefix(entry.KindHead, log.ID()), entry.SizePrefix(entry.KindHead, log.ID(), below), func(record feed.Record) bool {
			if record.Marks&polled != 0 && ledger.VerdictOf(record) == ledger.Consistent && entry.SizeOf(record.Key) < below {
				if sample, ok := j.Lookup(record.Key); ok {
					below = sample.Size()
					return wantsMore(sample)
				}
			}
			left--
			return left > 0
		})
	}
	slices.Reverse(heads)
	return heads
}

// lastHeads is enough for a relay to hold whichever head becomes pollen.
const lastHeads = 8

// LastHeads implements ledger.Judge. The largest public heads would not do: they may all be
// unresolved, and no neighbour of the relay would have them.
func (j *Judge) LastHeads() (keys []feed.Key) {
	for _, log := range j.env.Directory.Get().Logs().All() {
		j.LoadRecent(log.ID()) // The relay may have brought the directory just now, and asks only once.
		heads := j.Common(log, lastHeads)
		if recent := j.Recent(log.ID()); len(heads) == 0 { // This disk is new, and the log has not answered since.
			heads = recent[max(len(recent)-lastHeads, 0):]
		}
		for _, h := range heads {
			keys = append(keys, entry.HeadKey(h))
		}
	}
	return keys
}

// eraOf numbers the time at which a CT head was signed, so that an idle log's pollen is renewed now and then.
func eraOf(h head.Head) int64 {
	signed, _ := h.Timestamp()
	if _, isCT := h.STH(); !isCT || signed.After(clock.Now().Add(time.Hour)) {
		return 0
	}
	return signed.Unix() / int64(eraLength/time.Second)
}

// commonOfTree picks among the public heads with sample's tree and those marks: the first by key,
// and of polled heads the first in the latest era.
func (j *Judge) commonOfTree(sample head.Head, marks feed.Marks) (common head.Head, found bool) {
	_, isCT := sample.STH()
	j.scanTree(sample, marks, func(key feed.Key) bool {
		h, ok := sample, true
		if key != entry.HeadKey(sample) {
			h, ok = j.Lookup(key)
		}
		if ok && (!found || eraOf(h) > eraOf(common)) {
			common, found = h, true
		}
		return !found || isCT && marks == polled
	})
	return common, found
}

// scanTree visits the public heads that have h's tree and those marks, until visit returns false.
func (j *Judge) scanTree(h head.Head, marks feed.Marks, visit func(feed.Key) bool) {
	prefix := entry.SizePrefix(entry.KindHead, h.LogID(), h.Size())
	j.Feed.Scan(prefix, kv.End(prefix), func(record feed.Record) bool {
		if record.Marks&marks != marks {
			return true
		}
		tree, _ := entry.TreeOf(record.Entry)
		return tree != h.Tree() || visit(record.Key)
	})
}
