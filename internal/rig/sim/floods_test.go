package sim_test

import (
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
)

// replay has one client hand a relay that many unseen old heads each second, until the test ends.
func (w *world) replay(log *simlog.Log, relay string, client netip.Addr, perSecond int, sizes *atomic.Int64) {
	ctx := w.t.Context()
	go func() {
		for {
			const step = 37
			w.HandInAll(relay, client, w.oldHeads(log, sizes.Add(step*int64(perSecond)), step, perSecond)...)
			if !clock.Sleep(ctx, time.Second) {
				return
			}
		}
	}()
}

func slowly(delay time.Duration) func() front {
	return func() front {
		return func(r *http.Request) *http.Response {
			clock.Sleep(r.Context(), delay)
			return nil
		}
	}
}

func TestEightPacedAddressesDelayNoOldFork(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 4, 3, simlog.Tiles)
		w.startBusy()
		var sizes atomic.Int64
		for client := range 8 {
			w.replay(log, w.relays[0], sim.Client(client), 4, &sizes)
		}
		// The victim has an address of its own, and then one of theirs.
		for i, client := range []netip.Addr{w.NewClient(), sim.Client(0)} {
			time.Sleep(20 * time.Second)
			fork := oldFork(log, 5e6+1001*int64(i))
			if got := w.HandIn(w.relays[0], client, w.Open(fork.Note)).Status; got != api.Durable {
				t.Errorf("the fork was answered %q", got)
			}
			w.exposed(10*time.Second, fork)
		}
	})
}

func TestReplaysAtEveryRelayDelayNoFork(t *testing.T) {
	for _, c := range []struct {
		kind simlog.API
		// The log takes so long over each answer.
		delay time.Duration
		long  bool
	}{{simlog.RFC6962, time.Second / 2, false}, {simlog.Tiles, 0, true}, {simlog.RFC6962, 0, true}, {simlog.Tiles, time.Second / 2, true}} {
		t.Run(fmt.Sprint(c.kind, " answers in ", c.delay), func(t *testing.T) {
			relays, lead, rounds := 4, 10*time.Second, int64(4)
			if long() {
				relays, lead, rounds = 16, 3*time.Minute, 20
			} else if c.long {
				needLong(t)
			}
			simulate(t, func(t *testing.T) {
				w, log := oldWorld(t, relays, 3, c.kind)
				w.behind(slowly(c.delay)).startBusy()
				time.Sleep(5 * time.Second)
				const mirrored = firstSize + 100_000
				log.Grow(mirrored - firstSize)
				var sizes atomic.Int64
				for i, relay := range w.relays {
					w.replay(log, relay, sim.Client(i%2), 3, &sizes)
				}
				time.Sleep(lead)
				for round := range rounds {
					// From before the mirrors, within them, at the tip and past it.
					size := []int64{firstSize/2 + 1001*round, firstSize + 1001*round, mirrored, mirrored + 1001*round}[round%4]
					fork := signOld(log.Fork(fmt.Sprint("victim", round), firstSize/3), size)
					w.mustGive(w.relays[int(round)%relays], fork)
					if took := w.held(10*time.Second, fork); size <= mirrored && c.delay == 0 {
						w.exposed(10*time.Second-took, fork)
					} else if size <= mirrored {
						t.Log("proven after", took+w.exposed(10*time.Minute, fork))
					}
				}
			})
		})
	}
}

func TestAStallSpendsNothingThatAForkNeeds(t *testing.T) {
	needLong(t)
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 4, 3, simlog.Tiles)
		w.startBusy()
		w.Net.Partition(func(from, to string) bool {
			return slices.Contains(w.auditors, from) != slices.Contains(w.auditors, to)
		})
		var sizes atomic.Int64
		for client := range 20 {
			w.replay(log, w.relays[0], sim.Client(client), 1, &sizes)
		}
		time.Sleep(2 * time.Minute)
		during, after := oldFork(log, 5e6+1), oldFork(log, 6e6+1)
		w.mustGive(w.relays[0], during)
		w.Net.Partition(nil)
		w.mustGive(w.relays[0], after)
		t.Log("exposed after", w.exposed(time.Minute, during)+w.exposed(10*time.Second, after))
	})
}

func TestALiarsFloodAtTheAuditorsDelaysNoOldFork(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 5, 2, simlog.RFC6962)
		w.BootAll()
		liar := w.TwoFaced(w.relays[4])
		w.Traffic(w.relays[:4], 60)
		liar.Show(w.auditors, w.oldHeads(log, 1001, 38, 1000)...)
		for i, relay := range w.relays[:2] {
			fork := oldFork(log, 500_001+100_000*int64(i))
			w.mustGive(relay, fork)
			t.Log("exposed after", w.exposed(4*time.Second, fork))
		}
	})
}

func TestReplaysOfALogWithoutOldTilesHoldUpNoFork(t *testing.T) {
	needLong(t)
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 6, 3, simlog.Tiles)
		w.behind(refusing(http.StatusNotFound, "", func(r *http.Request) bool {
			return strings.Contains(r.URL.Path, "tile/0/") && !strings.Contains(r.URL.Path, "x039/")
		})).startBusy()
		var sizes atomic.Int64
		for client := range 5 {
			w.replay(log, w.relays[client], sim.Client(client), 8, &sizes)
		}
		time.Sleep(30 * time.Second)
		for i, relay := range w.relays[:3] {
			fork := oldFork(log, 5e6+1001*int64(i+1))
			w.mustGive(relay, fork)
			w.held(10*time.Second, fork)
			w.mustGive(w.relays[5], signOld(log.Branch, fork.Size))
			w.exposed(10*time.Second, fork)
		}
	})
}

// Each flood is of valid heads, comes from one address, and is there before any crowd.
func TestNoFloodKeepsOutAHeadThatConflictsWithTheMirror(t *testing.T) {
	padding := strings.Repeat("x", 8000)
	for name, first := range map[string]int64{"tags": firstSize, "far past the tip": 1 << 40} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log := oldWorld(t, 4, 3, simlog.Tiles)
				w.BootAll()
				flooder, durable := w.NewClient(), 0
				for batch := range 33 {
					var heads []head.Head
					for i := range 100 {
						heads = append(heads, w.Open(log.Sign(first, fmt.Sprint(batch, " ", i, padding)).Note))
					}
					for _, result := range w.HandInAll(w.relays[0], flooder, heads...) {
						if result.Status == api.Durable {
							durable++
						}
					}
				}
				if durable*len(padding) > 16<<20 {
					t.Errorf("one address has %d heads of 8 KB at the relay", durable)
				}
				fork, old := log.Fork("victim", firstSize-1).Sign(firstSize), oldFork(log, 5e6+1)
				if got := w.HandIn(w.relays[0], flooder, w.Open(fork.Note)); got.Status != api.Durable || got.Evidence == nil {
					t.Errorf("the fork was answered %q, with evidence %s", got.Status, got.Evidence)
				}
				w.mustGive(w.relays[0], old)
				w.Traffic(w.relays, 60)
				w.exposed(10*time.Second-w.exposed(10*time.Second, fork), old)
			})
		})
	}
}

func TestAFloodOfWitnessCallsNeverReachesARelaysDisk(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 3, simlog.Tiles)
		w.startBusy()
		time.Sleep(10 * time.Second)
		count := 600
		if long() {
			count = 17_000
		}
		for i := range count {
			h := log.SignRoot(1<<40+int64(i), simlog.Hash{1}, time.Now())
			body := fmt.Appendf(nil, "old %d\n\n%s", firstSize, h.Note)
			if got := w.Request(w.auditors[i%2], http.MethodPost, "/add-checkpoint", body); got.Code != http.StatusUnprocessableEntity {
				t.Fatalf("a head with no proof got %d: %s", got.Code, got.Body)
			}
		}
		w.everyAuditor(10*time.Second, "holds them", func(name string) bool { return w.logStatus(name).Unresolved == count })
		// Nor do they crowd the log's head out of a snapshot.
		w.wipe(w.relays[0])
		time.Sleep(30 * time.Second)
		for _, name := range w.relays {
			if len(w.Node(name).Relay.Pollen().Grains) != 1 {
				t.Errorf("%s has no pollen", name)
			}
			if w.diskHas(name, []byte(simlog.Hash{1}.String())) {
				t.Errorf("%s stores an unprovable head", name)
			}
		}
	})
}
