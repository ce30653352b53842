package judge

import (
	"cmp"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/kv"
)

// recentHeads is how many of a log's largest consistent trees are kept at hand.
const recentHeads = 16

// spokesman picks the head that stands for a tree, from its heads in order of arrival. It is the
// first, since later ones may be tags, unless that is hearsay, which may never settle.
func spokesman(twins ...feed.Record) feed.Record {
	return twins[max(slices.IndexFunc(twins, func(twin feed.Record) bool { return !IsHearsay(twin) }), 0)]
}

func placeOf(recent []head.Head, size int64) (at int, found bool) {
	return slices.BinarySearchFunc(recent, size, func(h head.Head, size int64) int { return cmp.Compare(h.Size(), size) })
}

func (j *Judge) unseats(key feed.Key, seated head.Head) bool {
	if key == entry.HeadKey(seated) {
		return false
	}
	first, _ := j.Feed.Get(entry.HeadKey(seated))
	second, _ := j.Feed.Get(key)
	return spokesman(first, second).Key == key
}

func (j *Judge) noteConsistent(h head.Head) {
	if m := j.Mirrors.Of(h.LogID()); m != nil {
		m.Keep(h.Size())
	}
	j.withDocket(h.LogID(), func(d *docket) {
		if at, found := placeOf(d.recent, h.Size()); !found {
			d.recent = slices.Insert(slices.Clone(d.recent), at, h)
			d.recent = d.recent[max(len(d.recent)-recentHeads, 0):]
		} else if j.unseats(entry.HeadKey(h), d.recent[at]) {
			d.recent = slices.Replace(slices.Clone(d.recent), at, at+1, h)
		}
	})
}

// Confirmed is told of heads that may have ceased to be hearsay.
func (j *Judge) Confirmed(keys []feed.Key) {
	for _, key := range keys {
		recent := j.Recent(entry.LogOf(key))
		if at, found := placeOf(recent, entry.SizeOf(key)); found && j.unseats(key, recent[at]) {
			if h, verdict, ok := j.Lookup(key); ok && verdict == Consistent {
				j.noteConsistent(h)
			}
		}
	}
}

func (j *Judge) loadRecent(log head.LogID) {
	var trees [][]feed.Record
	prefix := entry.Prefix(entry.KindHead, log)
	j.Feed.ScanBack(prefix, kv.End(prefix), func(record feed.Record) bool {
		if VerdictOf(record) != Consistent {
			return true
		}
		if len(trees) == 0 || entry.SizeOf(record.Key) != entry.SizeOf(trees[len(trees)-1][0].Key) {
			if len(trees) == recentHeads {
				return false
			}
			trees = append(trees, nil)
		}
		record.Body = nil
		trees[len(trees)-1] = append(trees[len(trees)-1], record)
		return true
	})
	for _, twins := range trees {
		slices.SortFunc(twins, func(a, b feed.Record) int { return cmp.Compare(a.Position, b.Position) })
		if h, _, ok := j.Lookup(spokesman(twins...).Key); ok {
			j.noteConsistent(h)
		}
	}
}

// Recent returns a log's largest public consistent heads, one for each size,
// the largest last. The caller must not change the slice.
func (j *Judge) Recent(log head.LogID) (recent []head.Head) {
	j.withDocket(log, func(d *docket) { recent = d.recent })
	return recent
}

// Covers reports whether a public head on this node's branch has tree as a prefix.
func (j *Judge) Covers(log head.LogID, tree head.Tree) bool {
	if j.Mirrors.Of(log) == nil {
		return false
	}
	for _, cover := range slices.Backward(j.Recent(log)) {
		if cover.Size() >= tree.N && j.HoldsTree(cover) {
			return j.Check(log, tree) == Consistent && j.Check(log, cover.Tree()) == Consistent
		}
	}
	return false
}

// Covered is Covers for the tree of a head.
func (j *Judge) Covered(h head.Head) bool { return j.Covers(h.LogID(), h.Tree()) }
