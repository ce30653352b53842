package replica

import "testing"

func TestARefillKnowsHowManyRecordsAreLeft(t *testing.T) {
	w := filled(0, "a1", "a2", "a3")
	w.start("a1", emptyDisk(), w.edition)
	node, all := w.nodes["a1"], len(w.nodes["a2"].disk.facts)
	for p := node.Pull("a2"); ; {
		made, err := w.call(p)
		if left, has := node.Left(), len(node.disk.facts); err != nil || int(left)+has != all {
			t.Fatalf("with %d of %d records, %d are left: %v", has, all, left, err)
		}
		if !made {
			return
		}
	}
}
