package mirror

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestANewKeyCountsAsARemovalOnlyWithoutAnOverlap(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1500}, func(t *testing.T, w *world) {
		n := w.start("auditor-0")
		time.Sleep(5 * poll)
		outlivedAfter := func(change func(*directory.Node)) int64 {
			must.Do(n.env.Directory.Offer(w.Amend(func(spec *directory.Spec) {
				change(&spec.Nodes[slices.IndexFunc(spec.Nodes, func(n directory.Node) bool { return n.Name == "auditor-1" })])
			}).Bytes()))
			n.mu.Lock()
			defer n.mu.Unlock()
			return n.noteCompany()
		}
		for _, step := range []struct {
			what   string
			change func(*directory.Node)
			want   int64
		}{
			{"no change", func(*directory.Node) {}, 0},
			{"an overlap", func(n *directory.Node) { n.Key, n.OldKey = hosttest.Node("second", n.Role).Key, n.Key }, 0},
			{"its end", func(n *directory.Node) { n.OldKey = nil }, 0},
			{"a new key without one", func(n *directory.Node) { n.Key = hosttest.Node("third", n.Role).Key }, 1500},
		} {
			if got := outlivedAfter(step.change); got != step.want {
				t.Errorf("after %s, others must reach the size %d", step.what, got)
			}
		}
	})
}
