package sim_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/rig/simlog"
)

// site is a world whose first relays can, while isWalled is set, call only each other. All can call them.
type site struct {
	*world
	owner    string
	fork     simlog.Head
	isWalled atomic.Bool
}

func newSite(t *testing.T, inside, relays int) *site {
	w, log := oldWorld(t, relays, 1, simlog.Tiles)
	s := &site{world: w, owner: w.relays[0], fork: oldFork(log, 5000)}
	w.Prepare = func(env *host.Env) {
		if slices.Contains(w.relays[:inside], env.Self) {
			env.Net = walled{env.Net, func(to, _ string) bool { return s.isWalled.Load() && !slices.Contains(w.relays[:inside], to) }}
		}
	}
	w.BootAll()
	time.Sleep(30 * time.Second)
	return s
}

func (s *site) isForkOut() bool { return s.Proves(s.auditors[0], s.Open(s.fork.Note)) }

func (s *site) ownerComplains() bool {
	return strings.Contains(s.Status(s.owner).Problem, "nothing out")
}

func TestASiteThatCannotCallOutLeavesItsHeadsToItsHeirs(t *testing.T) {
	for _, c := range []struct{ inside, relays int }{{2, 5}, {3, 6}} {
		t.Run(fmt.Sprint(c.inside, " of ", c.relays), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				s := newSite(t, c.inside, c.relays)
				s.mustGive(s.owner, s.fork)
				s.isWalled.Store(true)
				s.Traffic(s.relays, 2)
				if time.Sleep(5 * time.Minute); !s.isForkOut() || !s.ownerComplains() {
					t.Fatalf("the fork is out: %v; its relay says %q", s.isForkOut(), s.Status(s.owner).Problem)
				}
				s.isWalled.Store(false)
				if time.Sleep(90 * time.Second); s.ownerComplains() {
					t.Error("the relay still complains once it can call")
				}
			})
		})
	}
}

func TestAnOutageOfTheAuditorsEndsNoLease(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newSite(t, 0, 5)
		s.Crash(s.auditors[0])
		if time.Sleep(5 * time.Minute); s.ownerComplains() {
			t.Error(s.Status(s.owner).Problem)
		}
		s.mustGive(s.owner, s.fork)
	})
}

// acknowledgeWalledIn has the owner acknowledge the fork after the cut.
func (s *site) acknowledgeWalledIn(meanwhile func()) {
	s.isWalled.Store(true)
	meanwhile()
	s.Traffic(s.relays, 2)
	time.Sleep(30 * time.Second)
	s.mustGive(s.owner, s.fork)
}

func TestAForkThatASiteAcknowledgesWhileItCannotCallOutGetsOut(t *testing.T) {
	for name, c := range map[string]struct{ inside, relays, wiped int }{"3 of 6": {3, 6, 0}, "5 of 8": {5, 8, 0}, "heirs on new disks": {3, 6, 3}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				s := newSite(t, c.inside, c.relays)
				s.acknowledgeWalledIn(func() {
					for _, name := range s.relays[c.inside:][:c.wiped] {
						s.wipe(name)
						time.Sleep(20 * time.Second)
					}
				})
				s.Within(10*time.Minute, "the fork is out", s.isForkOut)
			})
		})
	}
}

func TestAForkGetsOutOfASiteThatHasAllRelaysButOne(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newSite(t, 3, 4)
		s.acknowledgeWalledIn(func() {})
		var late error
		if time.Sleep(10 * time.Minute); !s.isForkOut() {
			late = errors.New("the fork is not out after ten minutes")
		}
		knownbug.Expect(t, "K330", late)
		s.isWalled.Store(false)
		s.Within(2*time.Minute, "the fork is out once the site can call", s.isForkOut)
	})
}

func TestAForkGetsOutOfASiteThatHasAnAuditor(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 6, 3, simlog.Tiles)
		s := &site{world: w, owner: w.relays[0], fork: oldFork(log, 5000)}
		inside := append(slices.Clone(w.relays[:3]), w.auditors[2])
		w.Prepare = func(env *host.Env) {
			if slices.Contains(inside, env.Self) {
				env.Net = walled{env.Net, func(to, _ string) bool { return s.isWalled.Load() && !slices.Contains(inside, to) }}
			}
		}
		w.BootAll()
		time.Sleep(30 * time.Second)
		s.isWalled.Store(true)
		s.Traffic(w.relays[3:], 2)
		time.Sleep(30 * time.Second)
		s.mustGive(s.owner, s.fork)
		var late error
		if time.Sleep(10 * time.Minute); !s.isForkOut() {
			late = errors.New("the fork is not out after ten minutes")
		}
		knownbug.Expect(t, "K951", late)
		s.isWalled.Store(false)
		s.Within(2*time.Minute, "the fork is out once the site can call", s.isForkOut)
	})
}
