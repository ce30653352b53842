package witness

import (
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/auditor/judge"
	"keelstone.example/treepollen/internal/shared/mirror"
	"keelstone.example/treepollen/internal/shared/pledge"
)

// Two processes with one key leave a chain loose: it has several claims that nothing links. If
// nobody polls the log, only its calls can tie them.

// vetLoose has the log prove h from each claim in turn. h replaces those that it extends.
func (w *Witness) vetLoose(m *mirror.Mirror, r request, h head.Head) error {
	log := h.LogID()
	chain := w.chains[log]
	at := slices.IndexFunc(chain, func(c pledge.Claim) bool { return c.Tree.N == r.oldSize })
	if largest := pledge.Largest(log, chain).Tree; at < 0 || largest.N > h.Size() {
		return proveFrom(largest)
	}
	link := mirror.Link{From: chain[at].Tree, To: h, Proof: r.proof}
	if link.Check() != nil {
		return errNotExtended
	}
	if err := w.publish(link); err != nil {
		return err
	}
	loose := slices.DeleteFunc(slices.Clone(chain), func(c pledge.Claim) bool { return c.Tree == link.From || c.Tree == h.Tree() })
	w.setChain(log, append(loose, w.claimFor(link, chain[at].Lineage))...)
	if len(loose) > 0 {
		return proveFrom(loose[0].Tree)
	}
	m.Repledge(h)
	w.checkBranches()
	return nil
}

// awaitsTie reports whether a log's chain stays loose until its next call.
func (w *Witness) awaitsTie(log *head.Log) bool {
	_, known := w.latest(log.ID())
	return !known && !judge.IsAsked(log)
}
