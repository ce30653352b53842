package judge

import (
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// Two heads that are evidence against each other may both be off the branch. Neither then gets a proof
// or another piece, so nothing else would take the hashes that refute them beyond one disk.

// shareRefutal gives all auditors the link from such a head's size to the tip.
func (j *Judge) shareRefutal(h head.Head) {
	log := h.LogID()
	m := j.Mirrors.Of(log)
	key, pinned := j.Opponent(entry.HeadKey(h))
	if m == nil || !pinned || j.Check(log, h.Tree()) != ledger.Conflicting {
		return
	}
	if opponent, ok := j.Lookup(key); ok && j.vouches(log, opponent.Tree()) || !j.HasListedTip(log) {
		return
	}
	tip, _ := m.Tip()
	if link, known := m.BridgeTo(h.Size(), tip.Tree()); known && link.To == tip.Tree() {
		p := now(tip)
		p.Bridge = &link
		j.announce(feed.Unresolved, p)
	}
}

// takeRefutal keeps the link to a head of a forked log, though the head itself may need none.
func (j *Judge) takeRefutal(log head.LogID, link mirror.Bridge) {
	if forks, _ := j.ForkCount(log); forks > 0 && j.Check(log, link.From) == ledger.Unresolved {
		j.GraftSoon(log, link)
	}
}
