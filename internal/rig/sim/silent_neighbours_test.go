package sim_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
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
				return !heard.Load() && method == "home.pull"
			}}
		}
		w.wipe(subject)
		var symptom error
		for began := time.Now(); symptom == nil && time.Since(began) < time.Minute; time.Sleep(time.Second) {
			if w.answersReady(subject) && lacking() > 0 {
				symptom = fmt.Errorf("%s is ready after %v, and lacks %d deposits", subject, time.Since(began), lacking())
			}
		}
		if problem := w.Status(subject).Problem; !strings.Contains(problem, w.relays[1]) {
			t.Errorf("it does not name a silent neighbour: %q", problem)
		}
		heard.Store(true)
		w.Within(5*time.Minute, "the safe is refilled", func() bool { return lacking() == 0 && w.answersReady(subject) })
		if symptom != nil {
			t.Error(symptom)
		}
	})
}

func TestHomesTakeNoRoomFromTheDepositsOfSilentNeighbours(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _, _, heads := overflowSafes(t)
		time.Sleep(20 * time.Second)
		heads = slices.DeleteFunc(heads, func(h head.Head) bool { return w.safes(h) < 3 })
		if len(heads) == 0 {
			t.Fatal("nothing was deposited")
		}
		subject := w.relays[1]
		var heard atomic.Bool
		prepare := w.Prepare
		w.Prepare = func(env *host.Env) {
			prepare(env)
			env.Net = walled{env.Net, func(to, method string) bool {
				return !heard.Load() && method == "home.pull" && slices.Contains(w.relays, to)
			}}
		}
		w.wipe(subject)
		time.Sleep(30 * time.Second)
		w.Boot(subject) // The disk still counts as new.
		time.Sleep(30 * time.Second)
		if w.answersReady(subject) && slices.ContainsFunc(heads, func(h head.Head) bool { return w.safes(h) < 3 }) {
			t.Error("it is ready without its deposits")
		}
		heard.Store(true)
		w.Within(time.Minute, "it is ready", func() bool { return w.answersReady(subject) })
		if i := slices.IndexFunc(heads, func(h head.Head) bool { return w.safes(h) < 3 }); i >= 0 {
			t.Errorf("a deposit is at %v", w.keepers(heads[i]))
		}
	})
}

func TestDeadNeighboursKeepNoRelayUnreadyThatHasItsDeposits(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, dark := darkWorld(t, 5, 3)
		w.startBusy()
		time.Sleep(10 * time.Second)
		dark.Store(true)
		subject, heads := w.relays[0], w.oldHeads(log, 2_000_001, 1000, 20)
		w.giveAll(subject, heads)
		time.Sleep(30 * time.Second)
		heads = slices.DeleteFunc(heads, func(h head.Head) bool { return !slices.Contains(w.keepers(h), subject) })
		w.Crash(w.relays[1])
		w.Crash(w.relays[2])
		w.wipeInTurn([]string{subject})
		if len(heads) == 0 || slices.ContainsFunc(heads, func(h head.Head) bool { return !slices.Contains(w.keepers(h), subject) }) {
			t.Errorf("the new disk lacks some of its %d deposits", len(heads))
		}
		for _, name := range w.auditors {
			w.Crash(name)
		}
		w.Boot(subject)
		w.Within(time.Minute, "the used disk is ready without auditors", func() bool { return w.answersReady(subject) })
	})
}
