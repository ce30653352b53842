package replica

import "testing"

func TestALiarThatIsLeavingVouchesForNobodyAlone(t *testing.T) {
	w := newWorld(0, "a1", "r-leaver", "r1", "r2")
	w.assign("a1", "r-leaver", "r2")
	w.rounds(2)
	w.edition.LeavingLiars = 1
	w.assign("a1", "r1", "r2")
	w.start("r1", emptyDisk(), w.edition)
	w.nodes["r1"].Pull("a1").Fail()
	w.nodes["r1"].Pull("r2").Fail()
	if w.pull("r1", "r-leaver"); w.nodes["r1"].Complete(0) {
		t.Error("it is complete on one relay's word")
	}
	if w.pull("r1", "r2"); !w.nodes["r1"].Complete(0) {
		t.Error("two relays are not believed")
	}
}
