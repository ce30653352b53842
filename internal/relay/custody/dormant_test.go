package custody

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestAnOwnerKeepsItsAcknowledgedHeadsWhileTheirLogIsUnlisted(t *testing.T) {
	simulate(t, 4, func(w *world) {
		w.configure = func(env *host.Env) { env.DiskBudget = 32 << 20 }
		w.start(first)
		const each, atOnce = 7000, 30
		var heads []head.Head
		for int64(len(heads)*each) < 2*diskShare(w.relay(first).env)/dormantShare {
			heads = append(heads, w.acknowledged(first, atOnce, strings.Repeat("x", each))...)
		}
		list := func(log head.LogConfig) {
			w.offer(w.Amend(func(spec *directory.Spec) { spec.Logs = []head.LogConfig{log} }), namesOf(w.Directory().Relays())...)
		}
		list(headtest.NewSigner("other.example/log").Config())
		time.Sleep(steadyEpochs*epoch + lease)
		w.start(first)
		list(w.signer.Config())
		time.Sleep(lease)
		lost := slices.DeleteFunc(slices.Clone(heads), func(h head.Head) bool { return len(w.pendingAt(h)) > 0 })
		var symptom error
		if len(lost) == len(heads) {
			w.t.Error("no head has come back")
		} else if len(lost) > 0 {
			symptom = fmt.Errorf("%d of %d acknowledged heads are pending nowhere", len(lost), len(heads))
		}
		knownbug.Expect(w.t, "K410", symptom)
	})
}
