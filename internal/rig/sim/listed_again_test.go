package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/simlog"
)

func TestANewDiskListsNoForkAgain(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 3, simlog.Tiles)
		w.startBusy()
		fork := log.Fork("victim", firstSize-1).Sign(firstSize)
		log.Grow(10)
		time.Sleep(10 * time.Second)
		w.mustGive(w.relays[0], fork)
		w.exposed(10*time.Second, fork)
		time.Sleep(time.Minute)
		before := len(w.Forks(w.auditors[1]))
		// The heads come back before the mirror does.
		began := time.Now()
		w.Prepare = func(env *host.Env) {
			env.Net = walled{env.Net, func(_, method string) bool { return method == "mirror.follow" && time.Since(began) < 2*time.Second }}
		}
		log.Set(simlog.Dark)
		w.wipe(w.auditors[0])
		time.Sleep(2 * time.Minute)
		for _, name := range w.auditors {
			if after := len(w.Forks(name)); after != before {
				t.Errorf("%s lists %d pieces in place of %d", name, after, before)
			}
		}
	})
}

func TestEvidenceThatANewDiskMakesAgainKeepsItsDate(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 3, simlog.Tiles)
		w.startBusy()
		fork, name := log.Fork("victim", firstSize-1).Sign(firstSize), w.auditors[0]
		w.mustGive(w.relays[0], fork)
		w.exposed(10*time.Second, fork)
		want := w.firstSeen(name)
		time.Sleep(time.Minute)
		// The victim hands its head in again before the evidence is back.
		w.SetDisk(name, kv.NewMemory())
		w.Net.Partition(func(from, to string) bool { return slices.Contains([]string{from, to}, name) })
		w.Boot(name)
		w.Node(name).Auditor.Judge.Publish(w.Open(log.Sign(firstSize).Note), w.Open(fork.Note))
		w.Net.Partition(nil)
		w.exposed(time.Minute, fork)
		time.Sleep(time.Minute)
		if got := w.firstSeen(name); got.Sub(want) > time.Second {
			t.Errorf("first seen at %v, and after the loss at %v", want, got)
		}
	})
}

func TestANewDiskThatWasCutOffCountsNoMoreForks(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 3, simlog.Tiles)
		w.startBusy()
		fork, name := log.Fork("victim", firstSize-1).Sign(firstSize), w.auditors[0]
		log.Grow(10)
		time.Sleep(10 * time.Second)
		w.mustGive(w.relays[0], fork)
		w.exposed(10*time.Second, fork)
		time.Sleep(time.Minute)
		before := w.logStatus(name).Forks
		// Both rivals reach the new disk before the mirror and the evidence do.
		log.Set(simlog.Dark)
		w.Net.Partition(func(from, to string) bool { return from == name || to == name })
		w.wipe(name)
		for _, h := range []simlog.Head{fork, log.Sign(firstSize)} {
			w.Node(name).Auditor.Judge.Publish(w.Open(h.Note))
			time.Sleep(time.Minute)
		}
		w.Net.Partition(nil)
		time.Sleep(3 * time.Minute)
		if !w.Proves(name, w.Open(fork.Note)) {
			t.Error("the new disk lacks the evidence")
		}
		var symptom error
		if after := w.logStatus(name).Forks; after > before {
			symptom = fmt.Errorf("%s counts %d forks in place of %d", name, after, before)
		}
		knownbug.Allow(t, "F10", symptom)
	})
}
