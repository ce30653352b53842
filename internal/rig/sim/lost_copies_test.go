package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// quietWorld has a log whose only head is the pollen, and no clients.
func quietWorld(t *testing.T, relays, auditors int, timing directory.Timing) (*world, *simlog.Log) {
	log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
	w := newWorld(t, relays, auditors, timing, sim.Log{Log: log})
	w.BootAll()
	w.pollenReaches(time.Minute, log.Size())
	return w, log
}

func TestAFoldedHeadThatIsAcknowledgedIsStoredAgain(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := quietWorld(t, 3, 3, directory.Timing{Window: shortWindow})
		old := log.Head()
		for range 3 {
			w.pollenReaches(time.Minute, log.Grow(10).Size)
		}
		isFound := func() bool {
			return slices.ContainsFunc(w.relays, func(name string) bool { return w.lists(name, old) }) ||
				slices.ContainsFunc(w.auditors, func(name string) bool { return w.Verdict(name, w.Open(old.Note)) != "" })
		}
		w.Within(5*shortWindow, "every node folds the head", func() bool { return !isFound() })
		time.Sleep(5 * time.Second)
		w.mustGive(w.relays[0], old)
		w.Crowd(w.relays[0], 200)
		if !comesTrue(shortWindow, isFound) {
			t.Error("no relay lists an acknowledged head, and no auditor finds it")
		}
	})
}

// comesTrue is Within for a condition that may never hold.
func comesTrue(limit time.Duration, holds func() bool) bool {
	for began := time.Now(); time.Since(began) < limit; time.Sleep(time.Second / 2) {
		if holds() {
			return true
		}
	}
	return false
}

// wantRetryAlone ends all nodes but the first relay, and hands it h after each pause.
func (w *world) wantRetryAlone(h head.Head, pauses ...time.Duration) {
	for _, name := range w.all[1:] {
		w.Crash(name)
	}
	for _, pause := range pauses {
		time.Sleep(pause)
		if got := w.HandIn(w.relays[0], w.NewClient(), h).Status; got != api.Retry {
			w.t.Errorf("the only node that is left says %q after %v", got, pause)
		}
	}
}

func TestNoSettledHeadIsAcknowledgedOnceItsCopiesAreLost(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := quietWorld(t, 5, 3, directory.Timing{})
		h := w.Open(log.Head().Note)
		w.Within(time.Minute, "the head settles", func() bool { return w.Node(w.relays[0]).Relay.Settled(h) })
		w.mustGive(w.relays[0], log.Head())
		w.wantRetryAlone(h, 0, 5*time.Minute)
	})
}

func TestNoHeadIsAcknowledgedFromAPageJustAfterItsHoldersAreLost(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _, heads := pagedWorld(t, 3, simlog.Tiles)
		w.Within(time.Minute, "the page counts", func() bool { return w.isAnsweredFromAPage(w.relays[0], heads[0]) })
		w.wantRetryAlone(heads[0], 0, time.Second)
	})
}

func TestAFoldedHeadExposesItsRivalAfterItsHomesLoseTheirDisksAtOnce(t *testing.T) {
	for _, lost := range []int{2, 3} {
		t.Run(fmt.Sprint(lost, " homes"), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log, heads := foldedAtHomes(t, 3, simlog.Tiles)
				if err := w.missedWithoutHomes(log, heads[1], lost); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func TestAHeadThatRelaysHadNoRoomForExposesItsRivalAfterItsHomesLoseTheirDisksAtOnce(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, heads := foldedWorld(t, 3, simlog.Tiles)
		knownbug.Expect(t, "K174", w.missedWithoutHomes(log, heads[1], 3))
	})
}

func (w *world) missedWithoutHomes(log *simlog.Log, h head.Head, lost int) error {
	time.Sleep(2 * shortWindow)
	log.Set(simlog.Dark)
	for _, name := range w.auditors[:lost] {
		w.SetDisk(name, kv.NewMemory())
	}
	for _, name := range w.auditors[:lost] {
		w.Boot(name)
	}
	w.awaitEdition()
	w.Traffic(w.relays[:1], 10)
	return w.missed(log, h.Size())
}
