package evidence

import "keelstone.example/treepollen/head"

// Verdict is what two heads and a proof show.
type Verdict string

// The verdicts.
const (
	Consistent    Verdict = "consistent"
	Fork          Verdict = "fork"
	Unproven      Verdict = "unproven" // shown neither consistent nor forked
	DifferentLogs Verdict = "different-logs"
)

// Link claims that the larger of two trees had Root at the smaller one's size.
type Link struct {
	Proof head.Proof
	// Root is needed only to show a fork where the smaller size is a power of
	// two. For other sizes the proof holds it.
	Root head.Hash
}

// Judge compares two heads, given in any order. The link may be empty or wrong:
// that can make the verdict Unproven, but never a false one. The Evidence is set
// for a Fork, with the smaller head first.
func Judge(a, b head.Head, link Link) (Verdict, Evidence) {
	if a.Origin() != b.Origin() {
		return DifferentLogs, Evidence{}
	}
	if a.FullSize() > b.FullSize() {
		a, b = b, a
	}
	if a.FullSize() == 0 || a.FullSize() == b.FullSize() {
		link = Link{}
	}
	if b.Extends(a.FullSize(), a.Root(), link.Proof) == nil {
		return Consistent, Evidence{}
	}
	if root, ok := b.RootAt(a.FullSize(), link.Proof); ok {
		link.Root = root
	}
	e, err := check([2]head.Head{a, b}, a.FullSize(), [2]head.Hash{a.Root(), link.Root}, [2]head.Proof{nil, link.Proof})
	if err != nil {
		return Unproven, Evidence{}
	}
	return Fork, e
}
