package sim_test

import (
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// step is amend for an edition that sign must allow.
func (w *world) step(at string, change func(*directory.Spec)) {
	w.t.Helper()
	old := w.Directory()
	w.amend(at, change)
	if err := directory.CheckStep(old, w.Directory()); err != nil {
		w.t.Fatal(err)
	}
	w.relays, w.auditors = w.Names(directory.Relay), w.Names(directory.Auditor)
	w.all = slices.Concat(w.relays, w.auditors)
}

func (w *world) awaitEdition() {
	w.t.Helper()
	defer func() {
		for _, name := range w.all {
			if status := w.Status(name); w.t.Failed() && !status.Ready {
				w.t.Logf("%s has edition %d, the refill %+v and the problem %q", name, status.Directory, status.Refill, status.Problem)
			}
		}
	}()
	w.Within(time.Minute, "all are ready under the last edition", sim.Every(w.all, func(name string) bool {
		return w.Status(name).Directory == w.Directory().Serial() && w.answersReady(name)
	}))
}

// forkAtEach has each relay acknowledge a fork of its own.
func (w *world) forkAtEach(log *simlog.Log, size int64, relays []string) (forks []simlog.Head) {
	w.t.Helper()
	for i, name := range relays {
		forks = append(forks, oldFork(log, size+1000*int64(i)))
		w.mustGive(name, forks[i])
	}
	return forks
}

func (w *world) allExposed(limit time.Duration, forks []simlog.Head) {
	w.t.Helper()
	for _, fork := range forks {
		limit -= w.exposed(limit, fork)
	}
}

// rekeying is a world whose nodes switch to a second key when told to.
type rekeying struct {
	*world
	switched sync.Map
	lapses   noting
}

func newRekeying(t *testing.T, relays int) (*rekeying, *simlog.Log) {
	base, log := oldWorld(t, relays, 3, simlog.Tiles)
	w := &rekeying{world: base, lapses: noting{text: "a lease has lapsed"}}
	w.Prepare = func(env *host.Env) {
		env.Log = slog.New(slog.NewTextHandler(&w.lapses, nil))
		if _, switched := w.switched.Load(env.Self); switched {
			env.Key, env.OldKey = hosttest.Key("new "+env.Self), env.Key
		}
	}
	w.BootAll()
	return w, log
}

func (w *rekeying) listNewKeys() {
	w.step(w.relays[0], func(spec *directory.Spec) {
		for i, node := range spec.Nodes {
			spec.Nodes[i].Key, spec.Nodes[i].OldKey = ed25519.PublicKey(hosttest.Key("new " + node.Name)[ed25519.SeedSize:]), node.Key
		}
	})
	time.Sleep(time.Second)
}

func (w *rekeying) switchKeys(names ...string) {
	for _, name := range names {
		w.switched.Store(name, true)
		w.Boot(name)
		time.Sleep(500 * time.Millisecond)
	}
}

func TestEveryNodeGetsANewKeyAndNoHeirSeesAPendingHead(t *testing.T) {
	for _, relays := range []int{5, 9} {
		t.Run(fmt.Sprint(relays, " relays"), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log := newRekeying(t, relays)
				forks := w.forkAtEach(log, 100_000, w.relays) // With no crowd, they stay in custody.
				w.listNewKeys()
				w.switchKeys(w.relays[1], w.auditors[0])
				forks = append(forks, w.forkAtEach(log, 200_000, w.relays)...)
				w.SetDisk(w.relays[0], kv.NewMemory())
				w.switchKeys(without(w.all, w.relays[1], w.auditors[0])...)
				w.awaitEdition()
				w.step(w.relays[0], func(spec *directory.Spec) {
					for i := range spec.Nodes {
						spec.Nodes[i].OldKey = nil
					}
				})
				if time.Sleep(30 * time.Second); w.lapses.lines.Load() > 0 {
					t.Errorf("%d leases have lapsed", w.lapses.lines.Load())
				}
				w.Traffic(w.relays, 60)
				w.allExposed(30*time.Second, forks)
				log.Grow(10)
				w.mustCosign(w.auditors[0], log.Branch, log.Size())
			})
		})
	}
}

func TestForksAreNotLateWhileNodesDifferInTheirKeys(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := newRekeying(t, 7)
		w.Traffic(w.relays, 60)
		w.listNewKeys()
		w.allExposed(10*time.Second, w.forkAtEach(log, 100_000, w.relays))
		w.switchKeys(w.auditors[0], w.relays[0], w.relays[1], w.relays[2])
		w.awaitEdition()
		w.allExposed(10*time.Second, w.forkAtEach(log, 200_000, w.relays))
	})
}

func TestHeirsWithNewKeysOpenTheParcelsOfARelayThatDiedUnderItsOld(t *testing.T) {
	for _, relays := range []int{4, 9} {
		t.Run(fmt.Sprint(relays, " relays"), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log := newRekeying(t, relays)
				forks := w.forkAtEach(log, 100_000, w.relays[:1])
				owner := w.relays[0]
				w.Net.Partition(func(from, to string) bool { return from == owner || to == owner })
				w.listNewKeys()
				w.Crash(w.relays[0])
				w.SetDisk(w.relays[1], kv.NewMemory())
				w.switchKeys(w.all[1:]...)
				w.Traffic(w.relays[1:], 60)
				w.allExposed(30*time.Second, forks)
			})
		})
	}
}

// zonedWorld has three zones, and old heads at their homes.
func zonedWorld(t *testing.T) (*world, *simlog.Log, []head.Head) {
	w, log := oldWorld(t, 12, 6, simlog.Tiles)
	w.Amend(func(spec *directory.Spec) {
		spec.Placement = directory.Placement{}
		for i := range spec.Nodes {
			spec.Nodes[i].Zone = fmt.Sprint("zone-", i%3)
		}
	})
	w.relays, w.auditors = w.Names(directory.Relay), w.Names(directory.Auditor)
	w.BootAll()
	heads := w.oldHeads(log, 1001, 9000, 40)
	if got := w.giveAll(w.relays[0], heads); got[api.Durable] != len(heads) {
		t.Fatal(got)
	}
	w.Crowd(w.relays[0], 200)
	w.allFound(time.Minute, heads)
	return w, log, heads
}

func (w *world) allFound(limit time.Duration, heads []head.Head) {
	w.t.Helper()
	w.everyAuditor(limit, "finds every head", func(name string) bool {
		return !slices.ContainsFunc(heads, func(h head.Head) bool { return w.Verdict(name, h) != "consistent" })
	})
}

func (w *world) zone(zone string, among []string) []string {
	return slices.DeleteFunc(slices.Clone(among), func(name string) bool {
		node, _ := w.Directory().Node(name)
		return node.Zone != zone
	})
}

// succeed lists and starts a successor for each of some nodes, and removes those or lets them leave.
func (w *world) succeed(names []string, leaving bool) {
	w.t.Helper()
	w.step(append(without(w.relays, names...), w.relays...)[0], func(spec *directory.Spec) {
		for i, node := range spec.Nodes {
			if slices.Contains(names, node.Name) {
				successor := hosttest.Node("new-"+node.Name, node.Role)
				successor.Zone, spec.Nodes[i].Leaving = node.Zone, true
				spec.Nodes = append(spec.Nodes, successor)
			}
		}
		spec.Nodes = slices.DeleteFunc(spec.Nodes, func(n directory.Node) bool { return n.Leaving && !leaving })
	})
	for _, name := range names {
		if w.Boot("new-" + name); !leaving {
			w.Crash(name)
		}
	}
}

// dismiss removes the leaving nodes as soon as all are ready.
func (w *world) dismiss(leavers []string) {
	w.t.Helper()
	w.all = append(w.all, leavers...)
	w.awaitEdition()
	w.step(w.relays[0], func(spec *directory.Spec) {
		spec.Nodes = slices.DeleteFunc(spec.Nodes, func(n directory.Node) bool { return n.Leaving })
	})
	for _, name := range leavers {
		w.Crash(name)
	}
}

func TestAuditorsThatAllLeaveHandOnTheHashesOfFoldedHeads(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, heads := foldedWorld(t, 3, simlog.Tiles)
		log.Set(simlog.Dark)
		leavers := w.auditors
		w.succeed(leavers, true)
		w.dismiss(leavers)
		w.mustHaveRootsOnceReady(heads)
	})
}

func TestOneEditionReplacesAZone(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, heads := zonedWorld(t)
		forks := w.forkAtEach(log, 500_000, w.relays)
		w.succeed(w.zone("zone-0", w.all), false)
		w.Traffic(w.relays, 60)
		w.allExposed(30*time.Second, forks)
		w.awaitEdition()
		w.allFound(0, heads)
	})
}

func TestNeighboursThatCouldNotBeRemovedAtOnceCanLeave(t *testing.T) {
	for _, then := range []string{"they work on", "they are removed"} {
		t.Run(then, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log, heads := zonedWorld(t)
				relays := slices.Clone(w.relays[:7])
				leavers, forks := slices.Concat(relays, w.auditors[:2]), w.forkAtEach(log, 500_000, relays)
				w.succeed(leavers, true)
				if then == "they are removed" {
					w.dismiss(leavers)
				} else {
					w.Traffic(relays, 60)
				}
				w.Traffic(w.relays, 60)
				w.allExposed(30*time.Second, forks)
				w.awaitEdition()
				w.allFound(0, heads)
			})
		})
	}
}

func TestZonesAreDestroyedInTurnAtAnAcknowledgement(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, heads := zonedWorld(t)
		w.Traffic(w.relays, 60)
		auditors := w.auditors
		for i := range int64(3) {
			zone := fmt.Sprint("zone-", i)
			lost, forks := w.zone(zone, w.all), w.forkAtEach(log, 500_000+100_000*i, w.zone(zone, w.relays))
			for _, name := range lost {
				w.SetDisk(name, kv.NewMemory())
			}
			w.auditors = without(auditors, lost...)
			w.allExposed(30*time.Second, append(forks, w.forkAtEach(log, 550_000+100_000*i, without(w.relays, lost...))...))
			w.allFound(0, heads)
			for _, name := range lost {
				w.Boot(name)
			}
			w.awaitEdition()
		}
	})
}
