package witness

import (
	"net/http"
	"strconv"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/auditor/judge"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/mirror"
)

var errNotExtended = refusal{http.StatusUnprocessableEntity, "the checkpoint is not shown to extend the old one"}

// vet makes sure that h extends the log's latest cosigned head. It returns the link that is left to publish and follow, if any.
func (w *Witness) vet(r request, h head.Head) (mirror.Link, error) {
	seeks := w.judge.SeeksBranch(h.Log()) // The base is not final before that ends.
	m := w.judge.Mirrors.Of(h.LogID())
	unpolled := m != nil && !judge.IsAsked(h.Log())
	base, known := w.latest(h.LogID())
	if !known && unpolled {
		return mirror.Link{}, w.vetLoose(m, r, h)
	} else if !known {
		return mirror.Link{}, errLooseChain
	}
	if loose, asked := w.tying[h.LogID()]; unpolled && asked && h.Tree() == base {
		if loose.Hash == (head.Hash{}) {
			loose.Hash, _ = head.ImpliedRoot(loose.N, base, r.proof) // The check fails without one.
		}
		if link := (mirror.Link{From: loose, To: h, Proof: r.proof}); r.oldSize == loose.N && link.Check() == nil {
			delete(w.tying, h.LogID())
			m.Repledge(h)
			w.judge.Tied(link)
			return mirror.Link{}, nil
		}
	}
	if base.N == 0 && m != nil && !w.branchOf(h.LogID())(h.Tree()) {
		// A chain that began anywhere else could never be tied to the branch.
		if recent := w.judge.Recent(h.LogID()); len(recent) > 0 {
			base = recent[len(recent)-1].Tree()
		} else if anchor := m.Anchor(); anchor.N > 0 {
			base = anchor
		}
	}
	if unpolled {
		if tip, _ := m.Tip(); base.N < tip.Size() && tip.Size() < h.Size() && w.branchOf(h.LogID())(base) {
			// Only proofs move such a branch, and one that starts below its tip passes it by.
			base = tip.Tree()
		}
	}
	if r.oldSize != base.N {
		return mirror.Link{}, proveFrom(base)
	}
	link := mirror.Link{From: base, To: h, Proof: r.proof}
	if err := link.Check(); err != nil {
		return mirror.Link{}, errNotExtended
	}
	if seeks && h.Size() > 0 {
		return mirror.Link{}, judge.ErrNoBranch
	}
	return link, nil
}

// follow moves the chain along a link that is vetted and public.
func (w *Witness) follow(link mirror.Link) error {
	w.moveChain(link)
	if h, m := link.To, w.judge.Mirrors.Of(link.To.LogID()); m != nil && !judge.IsAsked(h.Log()) && h.Size() > link.From.N {
		if loose, found := m.TakeLooseEnd(h); found {
			// The second proof counts only for h, which is known to extend the pledge.
			w.tying[h.LogID()] = loose
			return proveFrom(loose)
		}
	}
	return nil
}

// publish makes a call's head public, and refuses it if it conflicts. A cosignature on a head that
// nobody else sees would make a perfect tag.
func (w *Witness) publish(link mirror.Link) error {
	w.judge.Witnessed(link)
	if record, _ := w.judge.Feed.Get(entry.HeadKey(link.To)); ledger.VerdictOf(record) == ledger.Conflicting {
		return refusal{http.StatusUnprocessableEntity, "the checkpoint conflicts with the branch that this auditor follows"}
	}
	return nil
}

func proveFrom(old head.Tree) error {
	return refusal{http.StatusConflict, strconv.FormatInt(old.N, 10)}
}
