package sim_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/home"
)

// slowHomes makes each page of the homes' copies take two seconds, as if they had many.
type slowHomes struct {
	peer.Network
	slow *atomic.Bool
}

func (n slowHomes) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	if n.slow.Load() && method == "home.pull" && strings.HasPrefix(to, "auditor") && bytes.Contains(request, []byte("Fetch")) {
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

// slowHomesWorld has four relays with deposits.
func slowHomesWorld(t *testing.T) (*world, []head.Head) {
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
	return w, heads
}

func TestARelayThatIsListedBeforeItStartsDoesNotMakeTheOthersWaitForTheHomes(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, heads := slowHomesWorld(t)
		next := w.Amend(func(spec *directory.Spec) {
			spec.Nodes = append(spec.Nodes, hosttest.Node("relay-100", directory.Relay))
		})
		for _, name := range w.relays {
			_ = w.Node(name).Env.Directory.Offer(next.Bytes()) // Another node may have been faster.
		}
		if err := w.unreadyAfter(4*time.Second, w.relays); err != nil {
			t.Error(err)
		}
		w.wantDepositsOnceReady(heads)
	})
}

func TestRemovingARelayDoesNotMakeTheOthersWaitForTheHomes(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, heads := slowHomesWorld(t)
		w.remove(w.relays[0], w.relays[3])
		w.Within(4*time.Second, "the relays are ready", sim.Every(w.relays, w.readyUnderLastEdition))
		w.wantDepositsOnceReady(heads)

		first := w.relays
		w.addNodes(directory.Relay, []string{"relay-100", "relay-101", "relay-102"}, true)
		if err := w.unreadyAfter(4*time.Second, first); err != nil {
			t.Error(err)
		}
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

// keepersHaveAll reports whether each deposit is at those of its four keepers that are among w.relays.
func (w *world) keepersHaveAll(heads []head.Head) bool {
	for _, h := range heads {
		for _, name := range w.Directory().Shards(directory.Relay)[home.SpotOf(h.LogID(), h.Size()).Shard()].Present {
			if slices.Contains(w.relays, name) && !slices.Contains(w.keepers(h), name) {
				return false
			}
		}
	}
	return true
}

func TestManyRelaysThatJoinWithoutAuditorsAreReadyOnlyWithTheirDeposits(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, heads := depositedWorld(t, 3)
		for _, name := range w.auditors {
			w.Crash(name)
		}
		w.joinMany()
		if !w.keepersHaveAll(heads) {
			t.Error("a relay is ready without a deposit")
		}
	})
}

func TestRelaysThatWereDownWhileManyJoinedAreReadyOnlyWithTheirDeposits(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, heads := depositedWorld(t, 6)
		for _, name := range w.all {
			w.Crash(name)
		}
		w.Amend(func(spec *directory.Spec) {
			spec.Salt = "another"
			for i := range 12 {
				spec.Nodes = append(spec.Nodes, hosttest.Node(fmt.Sprint("relay-", 100+i), directory.Relay))
			}
		})
		w.relays = w.Names(directory.Relay)
		for _, name := range w.relays {
			w.Boot(name)
		}
		w.wantDepositsOnceReady(heads)
		if !w.keepersHaveAll(heads) {
			t.Error("a relay is ready without a deposit")
		}
	})
}

func TestManyRelaysThatJoinWaitWhileEveryHolderOfTheirDepositsIsAway(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, heads := depositedWorld(t, 3)
		first := w.relays
		for _, name := range w.all {
			w.Crash(name)
		}
		w.Amend(func(spec *directory.Spec) {
			for i := range 24 {
				spec.Nodes = append(spec.Nodes, hosttest.Node(fmt.Sprint("relay-", 100+i), directory.Relay))
			}
		})
		w.relays = without(w.Names(directory.Relay), first...)
		for _, name := range w.relays {
			w.Boot(name)
		}
		if time.Sleep(2 * time.Minute); slices.ContainsFunc(w.relays, w.answersReady) {
			t.Error("a relay is ready without its deposits")
		}
		w.Boot(first[0]) // The others stay dead.
		w.Within(2*time.Minute, "the relays that joined have their deposits", func() bool { return w.keepersHaveAll(heads) })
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
		if err := w.unreadyAfter(time.Minute, []string{"relay-100"}); err != nil {
			t.Error(err)
		}
	})
}
