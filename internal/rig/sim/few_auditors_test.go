package sim_test

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestARelayOfANetworkWithTwoAuditorsFoldsItsHeads(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
		w := newWorld(t, 3, 2, directory.Timing{Window: shortWindow}, sim.Log{Log: log})
		w.BootAll()
		old := log.Grow(10)
		w.Within(time.Minute, "the relay has the head", func() bool { return w.lists(w.relays[0], old) })
		log.Grow(10)
		w.Within(3*shortWindow, "no relay lists it", sim.Every(w.relays, func(name string) bool { return !w.lists(name, old) }))
		hasNone := func(name string) (none bool) {
			none = true
			w.Disk(name).Scan(kv.Key(kv.SpaceHome), kv.End(kv.Key(kv.SpaceHome)), func(_, value []byte) bool {
				none = !bytes.Contains(value, old.Note)
				return none
			})
			return none
		}
		if disks := slices.DeleteFunc(slices.Clone(w.all), hasNone); len(disks) != len(w.all) {
			t.Errorf("the head's copies are at %v", disks)
		}
	})
}

func TestWithOneAuditorNewDisksInTurnLoseNoSettledHead(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
		w := newWorld(t, 3, 1, directory.Timing{Poll: time.Minute}, sim.Log{Log: log})
		w.BootAll()
		settled := log.Grow(300)
		time.Sleep(2 * time.Minute)
		w.mustGive(w.relays[0], settled)
		for range 20 { // A new disk gets the last few heads, and those of the last two hours.
			log.Grow(300)
			time.Sleep(7 * time.Minute)
		}
		log.Set(simlog.Dark)
		w.wipeInTurn(w.all)
		w.Traffic(w.relays, 60)
		fork := oldFork(log, settled.Size)
		w.mustGive(w.relays[0], fork)
		w.exposed(time.Minute, fork)
	})
}

func TestASettledHeadThatStaysUnresolvedStaysOnThreeRelays(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 500})
		w := newWorld(t, 5, 3, directory.Timing{Window: shortWindow}, sim.Log{Log: log, NoURL: true}).startBusy()
		// Each is the first call that its auditor knows of, so no proof links them.
		w.beginUnasked(w.auditors[0], log.Sign(500))
		w.beginUnasked(w.auditors[1], log.Sign(700))
		var calling sync.WaitGroup
		calling.Go(func() { w.cosign(w.auditors[0], log.Branch, 500) })
		calling.Go(func() { w.cosign(w.auditors[1], log.Branch, 700) })
		calling.Wait()
		time.Sleep(5 * time.Second)
		heads := []simlog.Head{log.Sign(500), log.Sign(700)}
		for _, settled := range heads {
			w.mustGive(w.relays[0], settled)
		}
		time.Sleep(4 * shortWindow)
		for _, settled := range heads {
			listing := slices.DeleteFunc(slices.Clone(w.relays), func(name string) bool { return !w.lists(name, settled) })
			if safes := w.safes(w.Open(settled.Note)); len(listing) < 3 && safes < 3 {
				t.Errorf("the head of size %d is listed at %v, and in %d safes", settled.Size, listing, safes)
			}
		}
	})
}
