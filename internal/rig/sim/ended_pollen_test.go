package sim_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

const endedSize = 4000

// endedWorld has pollen of a log that has shut down, and is retired.
func endedWorld(t *testing.T, auditors int) *world {
	log := logOfSize(simlog.Tiles, endedSize)
	w := newWorld(t, 3, auditors, directory.Timing{}, sim.Log{Log: log})
	w.BootAll()
	w.pollenReaches(time.Minute, endedSize)
	time.Sleep(10 * time.Second)
	log.Set(simlog.Dark)
	w.amend(w.relays[0], func(spec *directory.Spec) { spec.Logs[0].Retired = true })
	w.awaitEdition()
	return w
}

func TestThePollenOfALogThatHasShutDownOutlivesAuditorsThatLeave(t *testing.T) {
	for _, c := range []struct{ leavers, of int }{{1, 1}, {1, 2}, {2, 3}, {3, 3}} {
		t.Run(fmt.Sprint(c.leavers, " of ", c.of), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w := endedWorld(t, c.of)
				leavers := w.auditors[:c.leavers]
				w.succeed(leavers, true)
				time.Sleep(15 * time.Second)
				w.dismiss(leavers)
				time.Sleep(time.Minute)
				w.pollenReaches(time.Minute, endedSize)
			})
		})
	}
}

func TestThePollenOfALogThatHasShutDownOutlivesALargerQuorum(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := endedWorld(t, 1)
		w.addNodes(directory.Auditor, []string{"new-1", "new-2"}, true)
		w.awaitEdition()
		w.amend(w.relays[0], func(spec *directory.Spec) { spec.Quorum = 2 })
		w.awaitEdition()
		time.Sleep(2 * time.Minute)
		if size := w.pollenOfFirstLog(w.relays[0]).Size(); size != endedSize {
			t.Errorf("the pollen has size %d", size)
		}
	})
}

func TestThePollenOfALogThatHasShutDownOutlivesLeaversThatGoOnceAllAreReady(t *testing.T) {
	for name, retired := range map[string]bool{"retired": true, "dark": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w := endedWorld(t, 3)
				w.amend(w.relays[0], func(spec *directory.Spec) { spec.Logs[0].Retired = retired })
				w.awaitEdition()
				leavers := w.auditors
				w.succeed(leavers, true)
				w.dismiss(leavers)
				time.Sleep(time.Minute)
				w.pollenReaches(time.Minute, endedSize)
			})
		})
	}
}

func TestNewcomersMakeNoPollenOfWhatOneOfThreeAuditorsPolled(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := misledWorld(t, simlog.Tiles)
		time.Sleep(10 * time.Second)
		log.Set(simlog.Dark)
		w.addNodes(directory.Auditor, []string{"new-1", "new-2", "new-3", "new-4"}, true)
		w.awaitEdition()
		w.amend(w.relays[0], func(spec *directory.Spec) { spec.Quorum = 3 })
		time.Sleep(3 * time.Minute)
		for _, relay := range w.relays {
			if size := w.pollenOfFirstLog(relay).Size(); size > 1000 {
				t.Errorf("the pollen of %s has size %d", relay, size)
			}
		}
	})
}

func TestThePollenOfADarkLogOutlivesItsBlocksAndNewDisks(t *testing.T) {
	for name, loseBlocks := range map[string]func(*world){
		"the blocks expire": func(*world) { time.Sleep(150 * time.Minute) },
		"their authors leave": func(w *world) {
			leavers := w.auditors
			w.succeed(leavers, true)
			w.dismiss(leavers)
			time.Sleep(time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := logOfSize(simlog.Tiles, endedSize)
				w := newWorld(t, 3, 3, directory.Timing{Poll: 10 * time.Second}, sim.Log{Log: log})
				w.BootAll()
				w.pollenReaches(time.Minute, endedSize)
				log.Set(simlog.Dark)
				loseBlocks(w)
				w.wipeInTurn(w.auditors)
				for _, relay := range w.relays {
					w.Boot(relay)
				}
				w.pollenReaches(2*time.Minute, endedSize)
			})
		})
	}
}

// halfAhead has a log go dark with pollen of endedSize, and a later head at the first half of the auditors.
func halfAhead(t *testing.T, auditors int) *world {
	log := logOfSize(simlog.Tiles, endedSize)
	w := newWorld(t, 3, auditors, directory.Timing{}, sim.Log{Log: log})
	var isLast atomic.Bool
	down := refusing(http.StatusServiceUnavailable, "", func(*http.Request) bool { return isLast.Load() })
	w.Prepare = func(env *host.Env) {
		if slices.Contains(w.auditors[auditors/2:], env.Self) {
			env.LogClient.Transport = fronted{down(), env.LogClient.Transport}
		}
	}
	w.BootAll()
	w.pollenReaches(time.Minute, endedSize)
	isLast.Store(true)
	log.Grow(100)
	time.Sleep(10 * time.Second)
	log.Set(simlog.Dark)
	return w
}

func TestThePollenOutlivesARestartWhenHalfOfTheAuditorsHaveALaterHead(t *testing.T) {
	for _, auditors := range []int{2, 4} {
		t.Run(fmt.Sprint(auditors, " auditors"), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w := halfAhead(t, auditors)
				for range 2 {
					time.Sleep(30 * time.Second)
					w.pollenReaches(0, endedSize)
					w.BootAll()
					w.pollenReaches(2*time.Minute, endedSize)
				}
			})
		})
	}
}

func TestThePollenOutlivesNewDisksWhenHalfOfTheAuditorsHaveALaterHead(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := halfAhead(t, 4)
		w.wipeInTurn(w.auditors[:2])
		w.Boot(w.relays[0])
		var symptom error
		if time.Sleep(2 * time.Minute); w.pollenOfFirstLog(w.relays[0]).Size() < endedSize {
			symptom = errors.New("a restarted relay has no pollen of the log")
		}
		knownbug.Expect(t, "K861", symptom)
	})
}
