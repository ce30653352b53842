package witness

import (
	"errors"
	"net/http"
	"strconv"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// vet makes sure that h extends the log's latest cosigned head, and is public.
func (w *Witness) vet(r request, h head.Head) error {
	base, known := w.latest(h.LogID())
	if !known {
		return errors.New("the heads that this auditor cosigned earlier are not yet shown to be on one branch")
	}
	if recent := w.judge.Recent(h.LogID()); base.N == 0 && len(recent) > 0 && !w.branchOf(h.LogID())(h.Tree()) {
		// A chain that began anywhere else could never be tied to the branch.
		base = recent[len(recent)-1].Tree()
	}
	if r.oldSize != base.N {
		return refusal{http.StatusConflict, strconv.FormatInt(base.N, 10)}
	}
	link := mirror.Link{From: base, To: h, Proof: r.proof}
	if err := link.Check(); err != nil {
		w.expose(link)
		return refusal{http.StatusUnprocessableEntity, "the checkpoint is not shown to extend the old one"}
	}
	// A cosignature on a head that nobody else sees would make a perfect tag.
	w.judge.Witnessed(link)
	if record, _ := w.judge.Feed.Get(entry.HeadKey(h)); ledger.VerdictOf(record) == ledger.Conflicting {
		return refusal{http.StatusUnprocessableEntity, "the checkpoint conflicts with the branch that this auditor follows"}
	}
	return nil
}

// expose publishes a head whose link failed, since the log has signed it after
// the one that it should extend. If the proof leads to it from another old root,
// that is evidence at once.
func (w *Witness) expose(failed mirror.Link) {
	h := failed.To
	if h.Tree() == failed.From || failed.From.N == 0 {
		return
	}
	w.judge.Publish(h)
	if root, ok := head.ImpliedRoot(failed.From.N, h.Tree(), failed.Proof); ok {
		failed.From.Hash = root
		w.judge.UseLink(failed, false)
	}
}
