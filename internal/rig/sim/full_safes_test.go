package sim_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
)

// overflowSafes hands in heads of a dark log until the first relay answers retry.
func overflowSafes(t *testing.T) (w *world, log *simlog.Log, dark *atomic.Bool, acknowledged []head.Head) {
	w, log, dark = darkWorld(t, 3, 3)
	prepare := w.Prepare
	w.Prepare = func(env *host.Env) {
		prepare(env)
		env.DiskBudget = 4 << 20
	}
	w.startBusy()
	time.Sleep(10 * time.Second)
	dark.Store(true)
	for i := range int64(100) {
		h := log.Sign(2_000_001+1000*i, strings.Repeat("x", 20_000))
		if w.give(w.relays[0], h) != api.Durable {
			return w, log, dark, acknowledged
		}
		acknowledged = append(acknowledged, w.Open(h.Note))
		time.Sleep(time.Second)
	}
	t.Fatal("the log was never closed")
	return nil, nil, nil, nil
}

func TestFullSafesKeepTheirDepositsThroughNewDisksInTurn(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _, _, heads := overflowSafes(t)
		time.Sleep(20 * time.Second)
		heads = slices.DeleteFunc(heads, func(h head.Head) bool { return w.safes(h) < 3 })
		if len(heads) == 0 {
			t.Fatal("nothing was deposited")
		}
		w.wipeInTurn(w.relays)
		for _, when := range []string{"as soon as all are ready", "a minute later"} {
			if i := slices.IndexFunc(heads, func(h head.Head) bool { return w.safes(h) < 3 }); i >= 0 {
				t.Errorf("%s, a deposit is at %d relays", when, w.safes(heads[i]))
			}
			time.Sleep(time.Minute)
		}
	})
}

func TestALogIsOpenedAgainSoonAfterItsHeadsHaveTheirProofs(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, dark, heads := overflowSafes(t)
		dark.Store(false)
		w.Within(2*time.Minute, "the safes let go", func() bool {
			return !slices.ContainsFunc(heads, func(h head.Head) bool { return w.safes(h) > 0 })
		})
		time.Sleep(30 * time.Second)
		if got := w.give(w.relays[0], signOld(log.Branch, 1_000_001)); got != api.Durable {
			t.Errorf("a new head gets %s", got)
		}
	})
}

func TestANewDiskInALargerRingHasItsDepositsWhenItIsReady(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, dark := darkWorld(t, 9, 3)
		w.startBusy()
		time.Sleep(10 * time.Second)
		dark.Store(true)
		heads := w.oldHeads(log, 2_000_001, 1000, 40)
		w.giveAll(w.relays[0], heads)
		time.Sleep(30 * time.Second)
		w.wipeInTurn(w.relays)
		for _, h := range heads {
			if got := w.safes(h); got != 4 {
				t.Fatalf("a deposit is at %d relays", got)
			}
		}
	})
}
