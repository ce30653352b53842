package ledger

import (
	"slices"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// Verdict is a head's relation to the branch that this node follows. An auditor stores it in
// the marks of the head's record.
type Verdict feed.Marks

// The verdicts.
const (
	Unresolved  Verdict = 0
	Consistent  Verdict = 2
	Conflicting Verdict = 4
)

func (v Verdict) String() string {
	switch v {
	case Consistent:
		return api.Consistent
	case Conflicting:
		return api.Conflicting
	default:
		return api.Unresolved
	}
}

// VerdictOf is the verdict that a record has been given.
func VerdictOf(record feed.Record) Verdict {
	return Verdict(record.Marks) & (Consistent | Conflicting)
}

// Shown is a verdict as others are told it. An auditor whose branch conflicts with its own pledge takes no side.
func (l *Ledger) Shown(key feed.Key, stored Verdict) Verdict {
	switch {
	case l.Mirrors.IsOffPledge(entry.LogOf(key)), l.judge.IsRetrying(entry.LogOf(key)):
		return Unresolved
	case stored == Unresolved:
		return l.judge.Provisional(key)
	default:
		return stored
	}
}

// Check compares a tree with the mirror. It changes nothing, so it is safe for a pending head.
func (l *Ledger) Check(log head.LogID, tree head.Tree) Verdict {
	if tree.N == 0 && tree.Hash == head.EmptyRoot() {
		return Consistent
	}
	m := l.Mirrors.Of(log)
	if m == nil {
		return Unresolved
	}
	switch root, known := m.RootAt(tree.N); {
	case !known:
		return Unresolved
	case root == tree.Hash:
		return Consistent
	default:
		return Conflicting
	}
}

// Accuse sets a head that conflicts with the mirror against a head on the branch. It changes nothing.
func (l *Ledger) Accuse(h head.Head) (evidence.Evidence, bool) { return l.AccuseAt(h, h.Tree(), nil) }

// AccuseAt is Accuse for a head that proof shows to extend a tree which conflicts with the mirror.
func (l *Ledger) AccuseAt(h head.Head, prefix head.Tree, proof head.Proof) (evidence.Evidence, bool) {
	m := l.Mirrors.Of(h.LogID())
	if m == nil {
		return evidence.Evidence{}, false
	}
	root, known := m.RootAt(prefix.N)
	if !known || root == prefix.Hash {
		return evidence.Evidence{}, false
	}
	// A head that is public already shows nothing new. The tip came from the log, never from a client.
	tip, _ := m.Tip()
	others := slices.Clone(l.Recent(h.LogID()))
	if isListed(l.env.Directory.Get().Logs(), tip) {
		others = slices.Insert(others, 0, tip)
	}
	// Some clients cannot verify an irregular head, so those come last.
	for _, other := range slices.Backward(append(others, slices.DeleteFunc(slices.Clone(others), head.Head.IsIrregular)...)) {
		if onBranch, ok := m.Prove(prefix.N, other.Size()); ok {
			e, err := evidence.New([2]head.Head{h, other}, prefix.N, [2]head.Hash{prefix.Hash, root}, [2]head.Proof{proof, onBranch})
			if err == nil {
				return e, true
			}
		}
	}
	return evidence.Evidence{}, false
}
