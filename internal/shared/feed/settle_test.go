package feed

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/shared/directory"
)

func TestAHeadSettlesOnlyOnEnoughNeighbours(t *testing.T) {
	simulate(t, 12, 1, func(n *testNet) {
		n.boot()
		ring := n.Directory().After(relay(0), directory.Relay)
		for _, node := range ring[2:] {
			n.Crash(node.Name)
		}
		key := n.publish(auditor(0), kindHead, "head")
		settled := func(f *Feed) bool { r, _ := f.Get(key); return r.Marks&Settled != 0 }
		n.awaitKey(key, 10*time.Second, relay(0), ring[0].Name, ring[1].Name)
		if time.Sleep(time.Minute); settled(n.feed(relay(0))) {
			t.Fatal("two neighbours settled it, though one of them may lie")
		}
		n.start(relay(0), ring[10].Name)
		n.await("settled past the dead neighbours", 2*time.Minute, []string{relay(0)}, settled)
	})
}

func TestAHeadSettlesOnlyWithAnHonestCopyOutsideTheZone(t *testing.T) {
	simulate(t, 18, 1, func(n *testNet) {
		d := n.Amend(func(spec *directory.Spec) {
			for i := range spec.Nodes {
				spec.Nodes[i].Zone = fmt.Sprint("zone-", i%3)
			}
		})
		n.boot()
		self, _ := d.Node(relay(0))
		outside := slices.DeleteFunc(slices.Clone(d.Relays()), func(node directory.Node) bool { return node.Zone == self.Zone })
		for _, node := range outside[1:] {
			n.Crash(node.Name)
		}
		key := n.publish(auditor(0), kindHead, "head")
		settled := func(f *Feed) bool { r, _ := f.Get(key); return r.Marks&Settled != 0 }
		n.awaitKey(key, 10*time.Second, relay(0), outside[0].Name)
		if time.Sleep(2 * time.Minute); settled(n.feed(relay(0))) {
			t.Fatal("it is settled by its own zone, and one relay that may lie")
		}
		n.start(outside[1].Name)
		n.await("settled by two outside", 10*time.Minute, []string{relay(0)}, settled)
	})
}
