package e2e

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestNothingLeavesBeforeTheFiftiethClient(t *testing.T) {
	w := newWorld(t, 7, 2)
	relay, size := w.Relays[0], w.log.Size()
	// Each client has a head of its own, and one of them proves a fork.
	heads := []simlog.Head{w.log.Fork("victim", size-1).Sign(size)}
	for i := range int64(48) {
		heads = append(heads, w.log.Sign(size-1-i))
	}
	for start := time.Now(); time.Since(start) < quiet; {
		for i, h := range heads {
			w.acknowledged(i+1, relay, h)
			w.acknowledged(i+1, w.Relays[1+i%6], w.log.Head())
		}
		time.Sleep(timing.Tick)
	}
	for _, node := range w.Nodes() {
		for i, h := range heads {
			// A mirror holds the hashes of an honest head, but not its root.
			if w.lists(node, h) || node != relay && onDisk(node, h) {
				t.Fatalf("%s has the head of client %d, with 49 clients in the network", node.Name, i+1)
			}
		}
	}

	w.acknowledged(50, relay, w.log.Head())
	w.awaitProof(heads[0])
	for _, h := range heads[1:] {
		w.awaitVerdict(h, api.Consistent)
	}
	if !onDisk(w.Auditors[0], heads[0]) {
		t.Error("the disk scan misses even a public head")
	}
}
