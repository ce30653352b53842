package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/shared/directory"
)

func depositedWorld(t *testing.T, relays int) (w *world, heads []head.Head) {
	w, log, dark := darkWorld(t, relays, 3)
	w.startBusy()
	time.Sleep(10 * time.Second)
	dark.Store(true)
	heads = w.oldHeads(log, 2_000_001, 1000, 40)
	w.giveAll(w.relays[0], heads)
	time.Sleep(30 * time.Second)
	return w, heads
}

// wantDepositsOnceReady looks the moment that every relay has the last edition and is ready.
func (w *world) wantDepositsOnceReady(heads []head.Head) {
	w.t.Helper()
	if err := w.lacksDepositOnceReady(heads); err != nil {
		w.t.Error(err)
	}
}

func (w *world) lacksDepositOnceReady(heads []head.Head) error {
	w.t.Helper()
	w.Within(time.Minute, "the relays are ready", sim.Every(w.relays, w.readyUnderLastEdition))
	if i := slices.IndexFunc(heads, func(h head.Head) bool { return w.safes(h) < 3 }); i >= 0 {
		return fmt.Errorf("a deposit is at %v", w.keepers(heads[i]))
	}
	return nil
}

func TestRelaysAreReadyOnlyOnceTheDepositsOfRemovedOnesHaveMoved(t *testing.T) {
	for name, auditorsAway := range map[string]bool{"with auditors": false, "without": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, heads := depositedWorld(t, 6)
				for _, name := range w.auditors {
					if auditorsAway {
						w.Crash(name)
					}
				}
				for _, count := range []int{2, 1} {
					leavers := w.relays[:count]
					w.relays = w.relays[count:]
					next := w.Amend(func(spec *directory.Spec) {
						spec.Nodes = slices.DeleteFunc(spec.Nodes, func(n directory.Node) bool { return slices.Contains(leavers, n.Name) })
					})
					for _, name := range w.relays {
						must.Do(w.Node(name).Env.Directory.Offer(next.Bytes()))
					}
					w.wantDepositsOnceReady(heads)
				}
			})
		})
	}
}

func TestANewDiskWithAnOldDirectoryIsReadyOnlyWithItsDeposits(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, heads := depositedWorld(t, 3)
		subject, logs, prepare := w.relays[0], w.Directory().Spec().Logs, w.Prepare
		w.Amend(forgetLogs)
		// The new disk has copied what it can before it hears of the edition that lists the log.
		w.Prepare = func(env *host.Env) {
			prepare(env)
			env.Net = walled{env.Net, func(to, method string) bool { return method == "home.pull" && slices.Contains(w.auditors, to) }}
		}
		w.wipe(subject)
		time.Sleep(time.Second)
		w.amend(subject, func(spec *directory.Spec) { spec.Logs = logs })
		w.wantDepositsOnceReady(heads)
	})
}
