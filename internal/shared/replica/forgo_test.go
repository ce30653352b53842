package replica

import (
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
)

func TestWhatAPullForgoesComesWithTheNext(t *testing.T) {
	w := filled(0, "a1", "a2", "a3")
	w.start("a1", emptyDisk(), w.edition)
	node, all := w.nodes["a1"], len(w.nodes["a2"].disk.facts)
	p := node.Pull("a2")
	for request, more := p.Next(); more; request, more = p.Next() {
		if request.Fetch != nil {
			p.Forgo(request.Fetch)
		}
		must.Do(take(p, must.Get(w.nodes["a2"].Answer("a1", request))))
	}
	first := len(node.disk.facts)
	if w.pull("a1", "a2"); first == all || len(node.disk.facts) != all {
		t.Errorf("of %d records, it had %d and then %d", all, first, len(node.disk.facts))
	}
}
