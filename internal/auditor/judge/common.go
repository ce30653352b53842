package judge

import (
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// Common returns up to n heads that may become a log's pollen, the largest last. They are its
// newest that the log itself served to an auditor, so that none is one client's tag. For a log
// that is not polled, any that relays have will do. Of one tree's heads, all auditors pick the same.
func (j *Judge) Common(log *head.Log, n int) (heads []head.Head) {
	marks := atRelays
	if IsAsked(log) {
		marks = polled
	}
	for _, sample := range slices.Backward(j.Recent(log.ID())) {
		key, ok := j.firstOfTree(sample, marks)
		if ok && key != entry.HeadKey(sample) {
			sample, ok = j.Lookup(key)
		}
		if ok {
			if heads = append(heads, sample); len(heads) == n {
				break
			}
		}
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

// firstOfTree finds the first public head, by key, that has h's tree and those marks.
func (j *Judge) firstOfTree(h head.Head, marks feed.Marks) (key feed.Key, found bool) {
	prefix := entry.SizePrefix(entry.KindHead, h.LogID(), h.Size())
	j.Feed.Scan(prefix, kv.End(prefix), func(record feed.Record) bool {
		if record.Marks&marks == marks {
			tree, _ := entry.TreeOf(record.Entry)
			key, found = record.Key, tree == h.Tree()
		}
		return !found
	})
	return key, found
}
