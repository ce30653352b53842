package sim_test

import (
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

// lostInCustody replaces the relays' disks in turn while a head waits for its crowd at the last
// of them. It gives an error if that head then reaches no auditor.
func lostInCustody(t *testing.T, lease, rest time.Duration) error {
	log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 100_000})
	w := newWorld(t, 4, 2, directory.Timing{Lease: lease}, sim.Log{Log: log})
	w.BootAll()
	time.Sleep(2 * time.Minute)
	h := signOld(log.Branch, 12_345)
	w.mustGive(w.relays[len(w.relays)-1], h)
	for _, name := range w.relays {
		w.wipeInTurn([]string{name})
		time.Sleep(rest)
	}
	if !w.reachesAnAuditor(h) {
		return fmt.Errorf("with %v between the disks, an acknowledged head is lost", rest)
	}
	return nil
}

// reachesAnAuditor brings crowds, and reports whether h then arrives.
func (w *world) reachesAnAuditor(h simlog.Head) bool {
	w.Traffic(w.relays, 60)
	for began := time.Now(); time.Since(began) < 10*time.Minute; time.Sleep(time.Second) {
		for _, name := range w.auditors {
			if w.Verdict(name, w.Open(h.Note)) != "" {
				w.held(time.Minute, h)
				return true
			}
		}
	}
	return false
}

func TestWipingRelaysInTurnLosesNoHeadInCustody(t *testing.T) {
	for _, lease := range []time.Duration{12 * time.Second, time.Minute} {
		t.Run(fmt.Sprint("lease ", lease, ", with rests"), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				if err := lostInCustody(t, lease, 15*time.Second); err != nil {
					t.Error(err)
				}
			})
		})
		t.Run(fmt.Sprint("lease ", lease, ", at once"), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				if err := lostInCustody(t, lease, 0); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func TestNewDisksWithAnOldDirectoryWaitForARelayThatHasJoined(t *testing.T) {
	const joiner = "relay-100"
	for name, c := range map[string]struct {
		lease time.Duration
		dies  bool
	}{"it gets the last new disk": {lease: time.Minute}, "it has just died": {dies: true}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 100_000})
				w := newWorld(t, 3, 2, directory.Timing{Lease: c.lease}, sim.Log{Log: log})
				w.BootAll()
				old := w.Directory()
				w.Amend(func(spec *directory.Spec) {
					spec.Nodes = append(spec.Nodes, hosttest.Node(joiner, directory.Relay))
				})
				w.Boot(joiner)
				for _, name := range w.all {
					_ = w.Node(name).Env.Directory.Offer(w.Directory().Bytes()) // Another node may have been faster.
				}
				time.Sleep(2 * time.Minute)
				h := signOld(log.Branch, 12_345)
				w.mustGive(joiner, h)
				if c.dies {
					w.Crash(joiner)
				}
				w.Prepare = func(env *host.Env) { env.Directory = directory.NewLive(old, nil) }
				w.wipeInTurn(w.relays)
				if w.Prepare = nil; !c.dies {
					w.wipeInTurn([]string{joiner})
					w.relays = w.Names(directory.Relay)
				}
				if !w.reachesAnAuditor(h) {
					t.Error("an acknowledged head is lost")
				}
			})
		})
	}
}
