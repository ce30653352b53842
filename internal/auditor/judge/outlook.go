package judge

import (
	"maps"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
)

const (
	// maxPlaced bounds the heads of an outlook. Further ones wait for a poll.
	maxPlaced = 4096
	// backingLife is how long others may rely on an auditor's outlook, from when they asked. It takes
	// no other one for so long, nor any after a start, so its vote needs no disk.
	backingLife = 10 * time.Second
)

// outlook is the one line of heads above the tip that this auditor backs. Nothing is stored,
// cleared or cosigned by it, so a poll can overturn it.
type outlook struct {
	top head.Head
	// roots are those of top's prefixes, as the log has proven them.
	roots map[int64]head.Hash
	// placed has the open heads whose sizes are in roots.
	placed map[feed.Key]head.Tree
	// A majority of the auditors backed the size agreed, when they were asked at agreedAt.
	agreed   int64
	agreedAt time.Time
	// backedAt is when this auditor last vouched for this outlook or an earlier one.
	backedAt time.Time
}

func (o *outlook) has(tree head.Tree) bool {
	root, known := o.roots[tree.N]
	return known && root == tree.Hash
}

func (o *outlook) drop() { *o = outlook{backedAt: o.backedAt} }

// place records that the log has linked top to a prefix. h is one of the two, or has the prefix's size.
func (o *outlook) place(h head.Head, prefix head.Tree, top head.Head) {
	if o.top.IsZero() {
		o.roots, o.placed = map[int64]head.Hash{}, map[feed.Key]head.Tree{}
	}
	o.top, o.roots[prefix.N], o.roots[top.Size()] = top, prefix.Hash, top.Root()
	o.placed[entry.HeadKey(h)] = h.Tree()
}

func (o *outlook) forgetBelow(size int64) {
	maps.DeleteFunc(o.roots, func(n int64, _ head.Hash) bool { return n < size })
	maps.DeleteFunc(o.placed, func(_ feed.Key, tree head.Tree) bool { return tree.N < size })
}

// offer lists the trees that others are asked to back: the largest few, and the one last agreed.
func (o *outlook) offer() (trees []head.Tree) {
	sizes := slices.Sorted(maps.Keys(o.roots))
	for i, size := range sizes {
		if i > len(sizes)-offeredAtOnce || size == o.agreed {
			trees = append(trees, head.Tree{N: size, Hash: o.roots[size]})
		}
	}
	return trees
}

func (o *outlook) verdictOn(key feed.Key) ledger.Verdict {
	switch tree, placed := o.placed[key]; {
	case !placed || tree.N > o.agreed || time.Since(o.agreedAt) >= backingLife:
		return ledger.Unresolved
	case o.has(tree):
		return ledger.Consistent
	default:
		return ledger.Conflicting
	}
}

// withOutlook calls use if a log has an outlook, and that is known to extend the tip.
func (j *Judge) withOutlook(log head.LogID, use func(*outlook)) {
	m := j.Mirrors.Of(log)
	if m == nil {
		return
	}
	j.with(log, func(d *docket) {
		if tip, begun := m.Tip(); begun && d.outlook.has(tip.Tree()) {
			use(&d.outlook)
		}
	})
}

// Provisional implements ledger.Judge.
func (j *Judge) Provisional(key feed.Key) (verdict ledger.Verdict) {
	j.withOutlook(entry.LogOf(key), func(o *outlook) { verdict = o.verdictOn(key) })
	return verdict
}

func (j *Judge) isProvisional(key feed.Key) bool {
	return j.Shown(key, ledger.Unresolved) != ledger.Unresolved
}

// countProvisional counts a log's open heads that have such a verdict.
func (j *Judge) countProvisional(log head.LogID) int {
	var keys []feed.Key
	j.withOutlook(log, func(o *outlook) { keys = slices.Collect(maps.Keys(o.placed)) })
	return len(slices.DeleteFunc(keys, func(key feed.Key) bool { return !j.isProvisional(key) || !j.IsOpen(key) }))
}
