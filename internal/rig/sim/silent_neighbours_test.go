package sim_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/knownbug"
)

func TestANewDiskAmongSilentNeighboursIsNotReadyWithoutItsDeposits(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, dark := darkWorld(t, 3, 3)
		w.startBusy()
		time.Sleep(10 * time.Second)
		dark.Store(true)
		subject, heads := w.relays[0], w.oldHeads(log, 2_000_001, 1000, 10)
		lacking := func() int {
			return len(slices.DeleteFunc(slices.Clone(heads), func(h head.Head) bool { return slices.Contains(w.keepers(h), subject) }))
		}
		w.giveAll(subject, heads)
		w.Within(time.Minute, "the heads are deposited", func() bool { return lacking() == 0 })
		time.Sleep(10 * time.Second)

		// The homes are silent too, or their refill would race with readiness.
		var heard atomic.Bool
		prepare := w.Prepare
		w.Prepare = func(env *host.Env) {
			prepare(env)
			env.Net = walled{env.Net, func(_, method string) bool {
				return !heard.Load() && (method == "home.safe/1" || method == "home.unproven/1")
			}}
		}
		w.wipe(subject)
		var symptom error
		for began := time.Now(); symptom == nil && time.Since(began) < time.Minute; time.Sleep(time.Second) {
			if w.answersReady(subject) && lacking() > 0 {
				symptom = fmt.Errorf("%s is ready after %v, and lacks %d deposits", subject, time.Since(began), lacking())
			}
		}
		heard.Store(true)
		w.Within(5*time.Minute, "the safe is refilled", func() bool { return lacking() == 0 && w.answersReady(subject) })
		knownbug.Expect(t, "V3", symptom)
	})
}
