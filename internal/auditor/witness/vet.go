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

// vet makes sure that h extends the log's latest cosigned head, and is public.
func (w *Witness) vet(r request, h head.Head) error {
	seeks := w.judge.SeeksBranch(h.Log()) // The base is not final before that ends.
	base, known := w.latest(h.LogID())
	if !known {
		return errLooseChain
	}
	m := w.judge.Mirrors.Of(h.LogID())
	unpolled := m != nil && !judge.IsAsked(h.Log())
	if loose, asked := w.tying[h.LogID()]; unpolled && asked && h.Tree() == base {
		if link := (mirror.Link{From: loose, To: h, Proof: r.proof}); r.oldSize == loose.N && link.Check() == nil {
			delete(w.tying, h.LogID())
			m.Repledge(h)
			w.judge.Tied(link)
			return nil
		}
	}
	if recent := w.judge.Recent(h.LogID()); base.N == 0 && len(recent) > 0 && !w.branchOf(h.LogID())(h.Tree()) {
		// A chain that began anywhere else could never be tied to the branch.
		base = recent[len(recent)-1].Tree()
	}
	if unpolled {
		switch tip, begun := m.Tip(); {
		case !begun && base.N == 0 && m.Anchor().N > 0:
			base = m.Anchor()
		case base.N < tip.Size() && tip.Size() < h.Size() && w.branchOf(h.LogID())(base):
			// Only proofs move such a branch, and one that starts below its tip passes it by.
			base = tip.Tree()
		}
	}
	if r.oldSize != base.N {
		return proveFrom(base)
	}
	link := mirror.Link{From: base, To: h, Proof: r.proof}
	if err := link.Check(); err != nil {
		return refusal{http.StatusUnprocessableEntity, "the checkpoint is not shown to extend the old one"}
	}
	if seeks && h.Size() > 0 {
		return judge.ErrNoBranch
	}
	// A cosignature on a head that nobody else sees would make a perfect tag.
	w.judge.Witnessed(link)
	if record, _ := w.judge.Feed.Get(entry.HeadKey(h)); ledger.VerdictOf(record) == ledger.Conflicting {
		return refusal{http.StatusUnprocessableEntity, "the checkpoint conflicts with the branch that this auditor follows"}
	}
	w.moveChain(link)
	if unpolled && h.Size() > base.N {
		if loose, found := m.TakeLooseEnd(h); found {
			// The second proof counts only for h, which is known to extend the pledge.
			w.tying[h.LogID()] = loose
			return proveFrom(loose)
		}
	}
	return nil
}

func proveFrom(old head.Tree) error {
	return refusal{http.StatusConflict, strconv.FormatInt(old.N, 10)}
}
