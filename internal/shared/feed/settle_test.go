package feed

import (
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
