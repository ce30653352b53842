package custody

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/shared/directory"
)

// rekey gives a relay another key and an empty disk under the same name.
func (w *world) rekey(name string) {
	fresh := name + " again"
	w.wipe(name)
	w.offer(w.Amend(func(spec *directory.Spec) {
		spec.Nodes = slices.Clone(spec.Nodes)
		spec.Nodes[slices.IndexFunc(spec.Nodes, func(n directory.Node) bool { return n.Name == name })].Key = hosttest.Node(fresh, "").Key
	}), namesOf(w.Directory().Relays())...)
	w.configure = func(env *host.Env) { env.Key = hosttest.Key(fresh) }
	w.start(name)
	w.configure = nil
}

func (w *world) awaitNoProblem(list ...string) {
	w.t.Helper()
	limit := time.Now().Add(2 * lease)
	for slices.ContainsFunc(list, func(name string) bool { return w.problem(name) != "" }) {
		if time.Now().After(limit) {
			w.t.Fatalf("not all of %v are ready", list)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// checkSurvivesAllBut loses the other relays for good.
func (w *world) checkSurvivesAllBut(heads []head.Head, survivors ...string) {
	w.t.Helper()
	w.wipe(slices.DeleteFunc(namesOf(w.Directory().Relays()), func(name string) bool { return slices.Contains(survivors, name) })...)
	time.Sleep(3 * lease)
	w.checkNotLost(heads)
}

func TestOneCopyAndANewRelayOpenEveryParcel(t *testing.T) {
	for change, newRelay := range map[string]func(w *world, old string) string{
		"replaced": func(w *world, old string) string {
			w.replace([]string{old}, "new-0")
			w.start("new-0")
			return "new-0"
		},
		"rekeyed": func(w *world, old string) string { w.rekey(old); return old },
	} {
		for relays := 4; relays <= 6; relays++ {
			for _, count := range []int{1, 60} { // A young parcel stays, and so does a large one.
				t.Run(fmt.Sprint(change, ", ", relays, " relays, ", count, " heads"), func(t *testing.T) {
					simulate(t, relays, func(w *world) {
						ring, heads := w.ring(first), w.acknowledged(first, count, bulky)
						fresh := newRelay(w, ring[0])
						w.awaitNoProblem(namesOf(w.Directory().Relays())...)
						w.checkSurvivesAllBut(heads, fresh, ring[1])
					})
				})
			}
		}
	}
}

func TestParcelsGetEscrowWhenSevenRelaysBecomeSix(t *testing.T) {
	simulate(t, 7, func(w *world) {
		ring, heads := w.ring(first), w.acknowledged(first, 60, bulky)
		w.replace(ring[:1])
		w.awaitNoProblem(namesOf(w.Directory().Relays())...)
		w.wipe(ring[2])
		w.start(ring[2])
		w.awaitNoProblem(ring[2])
		w.checkSurvivesAllBut(heads, ring[1], ring[2])
	})
}

// The epoch that follows an edition passes over a parcel that is still on its way.
func TestAParcelInFlightDuringAnEditionIsSealedAgainBeforeReady(t *testing.T) {
	simulate(t, 4, func(w *world) {
		ring, heads := w.ring(first), w.newHeads(1)
		w.Endpoint(ring[0]).Pause()
		w.Endpoint(ring[1]).Pause()
		sealed := make(chan error)
		go func() { sealed <- w.handIn(w.relay(first), heads) }()
		time.Sleep(hedgeAfter / 3)
		w.replace(ring[:1], "new-0")
		time.Sleep(hedgeAfter / 3)
		w.Endpoint(ring[1]).Resume()
		if err := <-sealed; err != nil {
			t.Fatal(err)
		}
		w.start("new-0")
		w.awaitNoProblem(first)
		w.checkSurvivesAllBut(heads, "new-0", ring[1])
	})
}

func TestARestartedOwnerIsUnreadyWhileItsEscrowIsForARemovedRelay(t *testing.T) {
	for relays, fresh := range map[int][]string{4: {"new-0"}, 7: nil} {
		simulate(t, relays, func(w *world) {
			ring, heads := w.ring(first), w.acknowledged(first, 1)
			w.crash(first)
			w.replace(ring[:1], fresh...)
			w.crash(ring[2:]...)
			w.start(first)
			if time.Sleep(2 * lease); w.problem(first) == "" {
				t.Errorf("of %d relays, one is ready though it could not seal its parcels again", relays)
			}
			w.start(ring[2])
			w.awaitNoProblem(first)
			w.checkSurvivesAllBut(heads, ring[1], ring[2])
		})
	}
}

func TestARestartBesideDeadRelaysEndsReadyIfNoneWasRemoved(t *testing.T) {
	for _, relays := range []int{3, 4, 7} {
		simulate(t, relays, func(w *world) {
			w.acknowledged(first, 1)
			w.crash(append(w.ring(first)[1:], first)...)
			w.start(first)
			w.awaitNoProblem(first)
		})
	}
}
