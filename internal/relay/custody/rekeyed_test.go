package custody

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestAFarCustodianDoesNotInheritFromARelayThatOnlyChangedItsKey(t *testing.T) {
	simulateLease(t, 12, 12*time.Second, func(w *world) {
		all, near := namesOf(w.Directory().Relays()), w.ring(first)[:2]
		w.crash(near...)
		time.Sleep(time.Minute)
		heads := w.acknowledged(first, 1)
		w.offer(w.Amend(func(spec *directory.Spec) {
			spec.Nodes[0].Key, spec.Nodes[0].OldKey = hosttest.Node("new", "").Key, spec.Nodes[0].Key
		}), all...)
		time.Sleep(time.Second)
		w.stopCleanly(first)
		w.start(near...)
		w.configure = func(env *host.Env) { env.Key, env.OldKey = hosttest.Key("new"), env.Key }
		w.start(first)
		time.Sleep(10 * time.Second)
		w.offer(w.Amend(func(spec *directory.Spec) { spec.Nodes[0].OldKey = nil }), all...)
		if time.Sleep(time.Minute); len(w.pendingAt(heads[0])) != 1 {
			t.Errorf("the head is pending at %v", w.pendingAt(heads[0]))
		}
	})
}
