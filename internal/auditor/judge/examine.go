package judge

import (
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// Examine judges a head by all that this auditor has: its branch, the tiles that it fetched last, and its copy.
// A consistent head comes with its proof, unless the branch is off its pledge. The branch learns nothing from
// such a head, since its record will have the proof. So Check may still call it unresolved: pass it to PublishJudged.
func (j *Judge) Examine(h head.Head) (ledger.Verdict, *mirror.Bridge) {
	m := j.Mirrors.Of(h.LogID())
	if m == nil {
		return j.Check(h.LogID(), h.Tree()), nil
	}
	bridge, known := m.BridgeFrom(h.Size())
	if !known {
		stored := j.storedBridge(entry.HeadKey(h))
		if stored == nil {
			return j.Check(h.LogID(), h.Tree()), nil
		}
		if bridge, known = m.Renew(*stored); !known {
			bridge = *stored
		}
	}
	if known && bridge.From == h.Tree() && !j.Mirrors.IsOffPledge(h.LogID()) {
		return ledger.Consistent, &bridge
	}
	m.Graft(bridge)
	return j.Check(h.LogID(), h.Tree()), j.BridgeOf(h)
}

// PublishJudged is Publish for heads that Examine has seen. It passes over the old ones that have a proof,
// unless a public head of the same size may be waiting for that.
func (j *Judge) PublishJudged(judged []home.Judged) {
	var heads []head.Head
	for _, one := range judged {
		if h := one.Head; one.Bridge == nil || !IsAsked(h.Log()) || j.date(h).Current || j.doubted.has(entry.HeadKey(h)) {
			j.graft(h.LogID(), one.Bridge)
			heads = append(heads, h)
		}
	}
	j.Publish(heads...)
}
