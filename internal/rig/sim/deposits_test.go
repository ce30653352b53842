package sim_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/home"
)

// darkWorld has a log that answers nothing until dark is cleared.
func darkWorld(t *testing.T, relays, auditors int) (w *world, log *simlog.Log, dark *atomic.Bool) {
	w, log = oldWorld(t, relays, auditors, simlog.Tiles)
	dark = new(atomic.Bool)
	w.behind(refusing(http.StatusServiceUnavailable, "", func(*http.Request) bool { return dark.Load() }))
	return w, log, dark
}

// safes counts the relays that would have h in the clear, and without a proof, after a power cut.
func (w *world) safes(h head.Head) int { return len(w.keepers(h)) }

func (w *world) keepers(h head.Head) (names []string) {
	named := entry.HeadKey(h)
	key := kv.Key(kv.SpaceHome, kv.Uint(home.SpotOf(h.LogID(), h.Size())), named[:])
	for _, name := range w.relays {
		w.Disk(name).CrashImage().Scan(key, kv.End(key), func(_, value []byte) bool {
			if body, _ := entry.Decode(value[8:]); body.Bridge == nil && string(body.Checkpoint) == string(h.Bytes()) {
				names = append(names, name)
			}
			return true
		})
	}
	return names
}

func TestAHeldHeadOutlivesAllAuditorsAndTwoRelays(t *testing.T) {
	for relays, wanted := range map[int]int{5: 3, 9: 4} {
		t.Run(fmt.Sprint(relays, " relays"), func(t *testing.T) { heldHeadOutlives(t, relays, wanted) })
	}
}

func heldHeadOutlives(t *testing.T, relays, wanted int) {
	simulate(t, func(t *testing.T) {
		w, log, dark := darkWorld(t, relays, 3)
		w.startBusy()
		time.Sleep(10 * time.Second)
		dark.Store(true)
		fork, honest := oldFork(log, 1_000_001), w.oldHeads(log, 2_000_001, 1000, 4)
		all := append([]head.Head{w.Open(fork.Note)}, honest...)
		for _, h := range all {
			if got := w.follow(w.relays[0], h, 30*time.Second); got.State != api.Held || w.safes(h) < wanted {
				t.Fatalf("the head is %s, and at %d relays", got.State, w.safes(h))
			}
		}
		for _, name := range w.relays {
			w.wipe(name)
			time.Sleep(20 * time.Second)
		}
		for _, h := range all {
			if w.safes(h) < wanted {
				t.Fatalf("after new disks the head is at %d relays", w.safes(h))
			}
		}
		for _, name := range append(w.relays[:2:2], w.auditors...) {
			w.SetDisk(name, kv.NewMemory())
		}
		for _, name := range append(w.relays[:2:2], w.auditors...) {
			w.Boot(name)
		}
		w.held(2*time.Minute, fork)
		dark.Store(false)
		w.exposed(10*time.Minute, fork)
		for _, h := range honest {
			w.Within(10*time.Minute, "relays let go of a proven head", func() bool { return w.safes(h) == 0 })
		}
		if got := w.safes(all[0]); got < wanted {
			t.Errorf("the conflicting head is at %d relays", got)
		}
	})
}

func TestAHeadThatTooFewRelaysTakeGetsNoReceipt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, dark := darkWorld(t, 4, 3)
		w.startBusy()
		time.Sleep(10 * time.Second)
		dark.Store(true)
		w.Net.Partition(func(from, to string) bool {
			return strings.HasPrefix(from, "auditor") && (to == w.relays[2] || to == w.relays[3])
		})
		fork, door := oldFork(log, 1_000_001), w.Node(w.relays[0]).Relay
		_, ticket := door.Admit(t.Context(), intake.HandIn{Client: w.NewClient(), Heads: []head.Head{w.Open(fork.Note)}, Pollen: door.Pollen()})
		state := func() string {
			collected, _ := door.Collect(ticket)
			return collected[0].State
		}
		w.held(30*time.Second, fork)
		if time.Sleep(time.Minute); state() != api.Waiting {
			t.Errorf("with two relays in reach the head is %s", state())
		}
		w.Net.Partition(nil)
		w.Within(time.Minute, "the receipt comes", func() bool { return state() == api.Held })
	})
}

// A log that withholds its hashes and signs without end fills its room in the relays' safes.
func TestALogThatOverflowsTheSafesLosesNoHeadAndShutsOutNoOtherLog(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const budget = 4 << 20
		flooder, other := simlog.New(simlog.Config{Origin: "example.com/log", Size: firstSize}), simlog.New(simlog.Config{Origin: "example.com/other", Size: firstSize})
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: flooder}, sim.Log{Log: other})
		w.Prepare = func(env *host.Env) { env.DiskBudget = budget }
		w.startBusy()
		var acknowledged []simlog.Head
		for i := range int64(24) {
			h := flooder.Fork(fmt.Sprint(i), firstSize).Sign(2*firstSize+i, strings.Repeat("x", 60_000))
			if w.give(w.relays[0], h) == api.Durable {
				acknowledged = append(acknowledged, h)
			}
			if w.held(30*time.Second, h); i == 12 { // A restart forgets which heads are parked.
				w.Boot(w.relays[0])
			}
			time.Sleep(2 * time.Second)
		}
		last := w.Open(acknowledged[len(acknowledged)-1].Note)
		if w.safes(last) > 0 {
			t.Fatal("the safes did not overflow")
		}
		held := w.Open(other.SignRoot(2*firstSize, simlog.Hash{1}, time.Now()).Note)
		if w.follow(w.relays[0], held, 30*time.Second); w.safes(held) < 3 {
			t.Errorf("another log's head is at %d relays", w.safes(held))
		}
		fork := flooder.Fork("victim", firstSize-7).Sign(firstSize)
		w.mustGive(w.relays[0], fork)
		w.exposed(time.Minute, fork)

		time.Sleep(time.Minute)
		for _, name := range append(w.relays[:2:2], w.auditors...) {
			w.SetDisk(name, kv.NewMemory())
		}
		for _, name := range append(w.relays[:2:2], w.auditors...) {
			w.Boot(name)
		}
		for _, h := range acknowledged {
			w.held(5*time.Minute, h)
		}
	})
}

func TestTheDepositsOfADeadRelayAreCopiedAgain(t *testing.T) {
	for _, skipped := range []bool{false, true} {
		t.Run(fmt.Sprint("one was passed by: ", skipped), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log, dark := darkWorld(t, 6, 3)
				w.startBusy()
				time.Sleep(time.Minute)
				dark.Store(true)
				h := w.Open(oldFork(log, 1_000_001).Note)
				w.follow(w.relays[0], h, 30*time.Second)
				usual := w.keepers(h)
				if skipped { // A rival has the same spot.
					h = w.Open(signOld(log.Fork("another", 1_000_000), h.Size()).Note)
					w.Net.Partition(func(from, to string) bool { return strings.HasPrefix(from, "auditor") && to == usual[0] })
					w.follow(w.relays[0], h, 30*time.Second)
					w.Net.Partition(nil)
					usual = usual[1:]
				}
				for range 3 {
					dead := append(without(w.keepers(h), usual...), w.keepers(h)...)[0] // A stand-in goes first.
					w.SetDisk(dead, kv.NewMemory())
					w.Within(2*time.Minute, "the head is at three relays again", func() bool { return w.safes(h) >= 3 })
				}
			})
		})
	}
}
