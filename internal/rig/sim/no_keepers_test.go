package sim_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/pledge"
)

// pledgedAt500 has a sole auditor that has cosigned size 500 of a polled log.
func pledgedAt500(t *testing.T, timing directory.Timing) (w *world, log *simlog.Log, auditor string) {
	log = simlog.New(simlog.Config{Origin: "example.com/log", Size: 500})
	w = newWorld(t, 4, 1, timing, sim.Log{Log: log})
	w.BootAll()
	w.Within(time.Minute, "size 500 is cosigned", func() bool { return w.cosign(w.auditors[0], log.Branch, 500) })
	return w, log, w.auditors[0]
}

// wipeWithoutKeepers wipes an auditor, and keeps its pledge from it for a while. Only the keepers in back ever give it.
func (w *world) wipeWithoutKeepers(auditor string, away time.Duration, back []string) {
	until := time.Now().Add(away)
	w.Prepare = func(env *host.Env) {
		env.Net = walled{env.Net, func(to, method string) bool {
			return method == string(pledge.Get) && (time.Now().Before(until) || !slices.Contains(back, to))
		}}
	}
	w.wipe(auditor)
}

func TestAnEmptyDiskThatReachesNoKeeperFollowsNoPollOntoAFork(t *testing.T) {
	for name, c := range map[string]struct {
		away time.Duration
		back int
		open bool
	}{
		"for half a minute":      {30 * time.Second, 4, false},
		"for four minutes":       {4 * time.Minute, 4, false},
		"and only half are back": {30 * time.Second, 2, false},
		"for six minutes":        {6 * time.Minute, 4, true},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log, auditor := pledgedAt500(t, directory.Timing{})
				fork := log.Fork("fork", 100)
				log.Show(fork, auditor)
				w.wipeWithoutKeepers(auditor, c.away, w.relays[:c.back])
				time.Sleep(c.away + 30*time.Second)
				if len(w.Forks(auditor)) == 0 || w.cosign(auditor, fork, 600) {
					t.Error("the fork is not reported, or is cosigned")
				}
				symptom := func() error {
					if w.Verdict(auditor, w.Open(log.Sign(500).Note)) == api.Conflicting {
						return errors.New("the auditor finds the head that it has cosigned conflicting")
					}
					return nil
				}
				if c.open {
					knownbug.Expect(t, "T3", symptom())
					return
				}
				for _, wait := range []time.Duration{0, 6 * time.Minute} {
					time.Sleep(wait)
					if err := symptom(); err != nil {
						t.Errorf("%v later: %v", wait, err)
					}
				}
			})
		})
	}
}

func TestAnEmptyDiskThatWaitsForKeepersBlamesNoLogAndProvesForks(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, auditor := pledgedAt500(t, directory.Timing{Withholding: time.Minute})
		log.Grow(100)
		w.wipeWithoutKeepers(auditor, 0, nil)
		w.notReported(3 * time.Minute)
		if status := w.logStatus(auditor); status.Size != 0 || status.PollError == "" {
			t.Errorf("the auditor does not show that it waits: %+v", status)
		}
		fork := log.Fork("victim", 100).Sign(300)
		w.giveAmongCrowds(fork)
		w.exposed(time.Minute, fork)
	})
}

// An auditor that waited for its keepers without end would have no hashes here.
func TestAnEmptyDiskWhoseKeepersStayDeadProvesAForkOfADarkLog(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, auditor := pledgedAt500(t, directory.Timing{})
		w.wipeWithoutKeepers(auditor, 0, nil)
		time.Sleep(6 * time.Minute)
		log.Grow(500)
		time.Sleep(10 * time.Second)
		log.Set(simlog.Dark)
		fork := log.Fork("victim", 600).Sign(700)
		w.giveAmongCrowds(fork)
		w.exposed(time.Minute, fork)
	})
}
