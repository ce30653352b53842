package judge

import (
	"cmp"
	"context"
	"math/bits"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// vouches reports whether another auditor's proof to a tree counts here. That no fork is known
// is not enough: a log can part its auditors, and withhold every proof between them.
func (j *Judge) vouches(log head.LogID, tree head.Tree) bool {
	return j.Check(log, tree) == ledger.Consistent
}

// treesOver lists the trees that a checked bridge shows to extend its From.
func treesOver(bridge mirror.Bridge) []head.Tree {
	trees := []head.Tree{bridge.To}
	for _, prefix := range bridge.Prefixes() {
		if prefix.From.N >= bridge.From.N {
			trees = append(trees, prefix.From)
		}
	}
	return trees
}

// bestKnown picks the one of those with the roundest size. Without tiles, each auditor knows
// other tips, but their proofs all pass through the round sizes.
func bestKnown(bridge mirror.Bridge) head.Tree {
	return slices.MaxFunc(treesOver(bridge), func(a, b head.Tree) int {
		return cmp.Compare(bits.TrailingZeros64(uint64(a.N)), bits.TrailingZeros64(uint64(b.N)))
	})
}

// VerdictOnCopy is this auditor's verdict on a copy from any home.
func (j *Judge) VerdictOnCopy(e feed.Entry) ledger.Verdict {
	log := entry.LogOf(e.Key)
	tree, _ := entry.TreeOf(e)
	verdict := j.Check(log, tree)
	body, _ := entry.Decode(e.Body)
	if bridge := body.Bridge; verdict == ledger.Unresolved && bridge != nil && bridge.From == tree && bridge.Check() == nil &&
		(j.vouches(log, bridge.To) || slices.ContainsFunc(treesOver(*bridge), func(over head.Tree) bool { return j.vouches(log, over) })) {
		return ledger.Consistent
	}
	return verdict
}

// LinkCopies prepares the verdicts on copies of one size. A copy's proof may end at a tip that was never
// published, as those of a log over its budget are not. Its homes then lend one to this auditor's tip.
func (j *Judge) LinkCopies(ctx context.Context, copies ...feed.Entry) {
	i := slices.IndexFunc(copies, func(e feed.Entry) bool {
		body, _ := entry.Decode(e.Body)
		return body.Bridge != nil && j.VerdictOnCopy(e) == ledger.Unresolved
	})
	if i >= 0 {
		j.borrowFromAny(ctx, copies[i].Key, home.Searched)
	}
}
