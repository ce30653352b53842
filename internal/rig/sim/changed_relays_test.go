package sim_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/shared/directory"
)

// slowHomes makes each page of the homes' copies take two seconds, as if they had many.
type slowHomes struct {
	peer.Network
	slow *atomic.Bool
}

func (n slowHomes) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	if n.slow.Load() && method == "home.unproven/1" {
		clock.Sleep(ctx, 2*time.Second)
	}
	return n.Network.Call(ctx, to, method, request)
}

func (w *world) readyUnderLastEdition(name string) bool {
	return w.Status(name).Directory == w.Directory().Serial() && w.answersReady(name)
}

func (w *world) unreadyAfter(wait time.Duration, names []string) error {
	if time.Sleep(wait); !sim.Every(names, w.readyUnderLastEdition)() {
		return fmt.Errorf("after %v, not all of %v are ready", wait, names)
	}
	return nil
}

func TestRemovingARelayDoesNotMakeTheOthersWaitForTheHomes(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, dark := darkWorld(t, 4, 3)
		slow, prepare := new(atomic.Bool), w.Prepare
		w.Prepare = func(env *host.Env) {
			prepare(env)
			env.Net = slowHomes{env.Net, slow}
		}
		w.startBusy()
		time.Sleep(10 * time.Second)
		dark.Store(true)
		heads := w.oldHeads(log, 2_000_001, 1000, 40)
		w.giveAll(w.relays[0], heads)
		time.Sleep(30 * time.Second)
		slow.Store(true)
		w.remove(w.relays[0], w.relays[3])
		w.Within(4*time.Second, "the relays are ready", sim.Every(w.relays, w.readyUnderLastEdition))
		w.wantDepositsOnceReady(heads)

		first := w.relays
		w.addNodes(directory.Relay, []string{"relay-100", "relay-101", "relay-102"}, true)
		knownbug.Expect(t, "Y4", w.unreadyAfter(4*time.Second, first))
		w.wantDepositsOnceReady(heads)
	})
}

func (w *world) joinMany() (added []string) {
	for i := range 24 {
		added = append(added, fmt.Sprint("relay-", 100+i))
	}
	w.addNodes(directory.Relay, added, true)
	w.Within(2*time.Minute, "the relays are ready", sim.Every(w.relays, w.readyUnderLastEdition))
	return added
}

func TestManyRelaysThatJoinAreReadyOnlyWithTheirDeposits(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, heads := depositedWorld(t, 3)
		first := w.relays
		w.joinMany()
		w.wipeInTurn(first)
		w.wantDepositsOnceReady(heads)
	})
}

func TestManyRelaysThatJoinWithoutAuditorsAreReadyOnlyWithTheirDeposits(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, heads := depositedWorld(t, 3)
		for _, name := range w.auditors {
			w.Crash(name)
		}
		w.relays = w.joinMany() // A deposit now has four keepers, so one at least has joined.
		var symptom error
		if slices.ContainsFunc(heads, func(h head.Head) bool { return w.safes(h) == 0 }) {
			symptom = errors.New("a deposit is at no relay that has joined")
		}
		knownbug.Expect(t, "Y3", symptom)
	})
}

func TestDisksReplacedWhileALogWasUnlistedAreReadyOnlyWithItsDeposits(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, heads := depositedWorld(t, 3)
		logs := w.Directory().Spec().Logs
		w.amend(w.relays[0], func(spec *directory.Spec) { spec.Logs = nil })
		w.wantDepositsOnceReady(heads)
		w.wipeInTurn(w.relays)
		w.wantDepositsOnceReady(heads)
		time.Sleep(20 * time.Second)
		w.amend(w.relays[0], func(spec *directory.Spec) { spec.Logs = logs })
		w.wantDepositsOnceReady(heads)
	})
}

func TestAJoinBesideTwoDeadRelaysLeavesFullSafesReady(t *testing.T) {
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
		for i := range 100 { // More than the safes have room for.
			w.give(w.relays[i%len(w.relays)], log.Sign(int64(2_000_001+1000*i), strings.Repeat("x", 20_000)))
		}
		time.Sleep(time.Minute)
		live := w.relays[:3]
		w.Crash(w.relays[3])
		w.Crash(w.relays[4])
		time.Sleep(time.Minute)
		w.addNodes(directory.Relay, []string{"relay-100"}, true)
		w.Within(time.Minute, "the used disks are ready", sim.Every(live, w.readyUnderLastEdition))
		knownbug.Expect(t, "Y6", w.unreadyAfter(time.Minute, []string{"relay-100"}))
	})
}
