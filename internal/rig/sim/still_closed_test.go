package sim_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestALogWithConflictingHeadsInTheSafesIsOpenedAgainSoon(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, dark := darkWorld(t, 3, 3)
		prepare := w.Prepare
		w.Prepare = func(env *host.Env) {
			prepare(env)
			env.DiskBudget = 4 << 20
		}
		w.startBusy()
		time.Sleep(10 * time.Second)
		relay, padding, fork := w.relays[0], strings.Repeat("x", 20_000), log.Fork("victim", 100)
		for i := range int64(20) {
			w.mustGive(relay, fork.Sign(1_500_001+1000*i, padding))
			time.Sleep(time.Second)
		}
		time.Sleep(20 * time.Second)
		dark.Store(true)
		var heads []head.Head
		for i := int64(0); ; i++ {
			h := log.Sign(2_000_001+1000*i, padding)
			if w.give(relay, h) != api.Durable {
				break
			} else if i == 100 {
				t.Fatal("the log was never closed")
			}
			heads = append(heads, w.Open(h.Note))
			time.Sleep(time.Second)
		}
		dark.Store(false)
		w.Within(2*time.Minute, "the heads have their proofs, and the safes let go", func() bool {
			return !slices.ContainsFunc(heads, func(h head.Head) bool { return w.safes(h) > 0 || w.Verdict(w.homesOf(h)[0], h) != api.Consistent })
		})
		time.Sleep(30 * time.Second)
		if got := w.give(relay, signOld(log.Branch, 1_000_001)); got != api.Durable {
			t.Errorf("half a minute after the log has proven the others, a new head gets %s", got)
		}
	})
}

// The heads of one tile share their safes, so the other relays see none of them proven.
func TestALogWithNothingInARelaysSafeIsOpenedAgainSoon(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, dark := darkWorld(t, 5, 3)
		prepare := w.Prepare
		w.Prepare = func(env *host.Env) {
			prepare(env)
			env.DiskBudget = 4 << 20
		}
		w.startBusy()
		time.Sleep(10 * time.Second)
		dark.Store(true)
		const tile = 256 * 8000
		heads := []head.Head{w.Open(signOld(log.Branch, tile+1).Note)}
		w.follow(w.relays[0], heads[0], 30*time.Second)
		relay := without(w.relays, w.keepers(heads[0])...)[0]
		for i := int64(2); ; i++ {
			h := log.Sign(tile+i, strings.Repeat("x", 20_000))
			if w.give(relay, h) != api.Durable {
				break
			} else if i == 100 {
				t.Fatal("the log was never closed")
			}
			heads = append(heads, w.Open(h.Note))
			time.Sleep(time.Second)
		}
		dark.Store(false)
		w.Within(2*time.Minute, "the safes let go", func() bool {
			return !slices.ContainsFunc(heads, func(h head.Head) bool { return w.safes(h) > 0 })
		})
		time.Sleep(30 * time.Second)
		if got := w.give(relay, signOld(log.Branch, 1_000_001)); got != api.Durable {
			t.Errorf("half a minute after the log has proven the others, a new head gets %s", got)
		}
	})
}
