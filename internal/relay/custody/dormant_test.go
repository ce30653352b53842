package custody

import (
	"errors"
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
		if len(lost) > 0 {
			w.t.Errorf("%d of %d acknowledged heads are pending nowhere", len(lost), len(heads))
		}
	})
}

func TestANewDiskGetsAllItsDormantHeadsBack(t *testing.T) {
	for _, relays := range []int{3, 7} {
		simulateLease(t, relays, shortLease, func(w *world) {
			w.shrinkDisks()
			var heads []head.Head
			for range 4 {
				heads = append(heads, w.acknowledged(first, 30, bulky)...)
			}
			w.listLogs(headtest.NewSigner("other.example/log").Config())
			time.Sleep(shortLease)
			w.wipe(first)
			w.start(first)
			w.awaitAll()
			w.listLogs(w.signer.Config())
			time.Sleep(2 * shortLease)
			w.checkPendingAt(heads, first)
		})
	}
}

func TestDormantHeadsTakeTheRoomOfNewOnesUntilTheWindowEnds(t *testing.T) {
	simulate(t, 3, func(w *world) {
		w.configure = func(env *host.Env) { env.DiskBudget = 16 << 20 }
		w.start(first)
		r := w.relay(first)
		for r.owner.size() < diskShare(r.env)/2 {
			w.acknowledged(first, 30, bulky)
		}
		w.signer = headtest.NewSigner("other.example/log")
		w.offer(w.Amend(func(spec *directory.Spec) {
			spec.Logs, spec.Timing.Window = []head.LogConfig{w.signer.Config()}, time.Hour
		}), w.running()...)
		time.Sleep(time.Hour - lease)
		if err := w.handIn(r, w.newHeads(1)); !errors.Is(err, ErrFull) {
			w.t.Errorf("a full relay answers %v", err)
		}
		if time.Sleep(2 * lease); r.owner.size() > keepSize {
			w.t.Errorf("%d bytes are kept after the window", r.owner.size())
		}
	})
}

// fillAndUnlist has each log in turn take what custody admits, and lists another in its place.
func (w *world) fillAndUnlist(r *relay, logs int) {
	for i := range logs {
		for r.Admits(w.newHeads(1)[0].LogID(), false) && w.handIn(r, w.newHeads(4, bulky)) == nil {
			time.Sleep(time.Millisecond)
		}
		w.signer = headtest.NewSigner(fmt.Sprint(i, ".example/log"))
		w.listLogs(w.signer.Config())
		time.Sleep(epoch)
	}
}

func TestDormantHeadsOfSeveralLogsLeaveRoomForAListedOne(t *testing.T) {
	simulate(t, 3, func(w *world) {
		w.configure = func(env *host.Env) { env.DiskBudget = 16 << 20 }
		w.start(first)
		r := w.relay(first)
		w.fillAndUnlist(r, 6)
		if left := diskShare(r.env)/2 - r.owner.size(); left < diskShare(r.env)/64 {
			w.t.Errorf("%d bytes of room are left", left)
		}
		if !r.Admits(w.acknowledged(first, 1)[0].LogID(), false) {
			w.t.Error("the listed log is not admitted")
		}
	})
}

func TestDormantHeadsOfAnyNumberOfLogsLeaveRoom(t *testing.T) {
	simulate(t, 3, func(w *world) {
		w.configure = func(env *host.Env) { env.DiskBudget = 16 << 20 }
		w.start(first)
		r := w.relay(first)
		if problem := r.DormantProblem(); problem != "" {
			w.t.Errorf("an empty relay says %q", problem)
		}
		if w.fillAndUnlist(r, 60); r.DormantProblem() == "" {
			w.t.Error("the operator is not told")
		}
		err := w.handIn(r, w.newHeads(1))
		if err != nil && !errors.Is(err, ErrFull) {
			w.t.Fatal(err)
		}
		knownbug.Expect(w.t, "K641", err)
		w.configure = func(env *host.Env) { env.DiskBudget = 256 << 20 }
		w.start(first)
		time.Sleep(lease)
		w.acknowledged(first, 1)
		if problem := w.relay(first).DormantProblem(); problem != "" {
			w.t.Errorf("with a larger budget it says %q", problem)
		}
	})
}
