package sim_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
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

func (w *world) wipeWithoutHolders(auditor string, away time.Duration, back []string) {
	w.hidePledge(away, back)
	w.wipe(auditor)
}

// hidePledge keeps its pledge for a while from an auditor that starts. Only the holders in back ever give it.
func (w *world) hidePledge(away time.Duration, back []string) {
	until := time.Now().Add(away)
	w.Prepare = func(env *host.Env) {
		env.Net = walled{env.Net, func(to, method string) bool {
			return method == string(pledge.Get) && (time.Now().Before(until) || !slices.Contains(back, to))
		}}
	}
}

func TestAnEmptyDiskThatReachesNoHolderFollowsNoPollOntoAFork(t *testing.T) {
	for name, c := range map[string]struct {
		away time.Duration
		back int
	}{
		"for half a minute":      {30 * time.Second, 4},
		"for four minutes":       {4 * time.Minute, 4},
		"and only half are back": {30 * time.Second, 2},
		"for six minutes":        {6 * time.Minute, 4},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log, auditor := pledgedAt500(t, directory.Timing{})
				fork := log.Fork("fork", 100)
				log.Show(fork, auditor)
				w.wipeWithoutHolders(auditor, c.away, w.relays[:c.back])
				time.Sleep(c.away + 30*time.Second)
				if len(w.Forks(auditor)) == 0 || w.cosign(auditor, fork, 600) {
					t.Error("the fork is not reported, or is cosigned")
				}
				for _, wait := range []time.Duration{0, 6 * time.Minute} {
					time.Sleep(wait)
					cosigned, served := w.Verdict(auditor, w.Open(log.Sign(500).Note)), w.Verdict(auditor, w.Open(fork.Sign(500).Note))
					if cosigned != api.Consistent || served != api.Conflicting {
						t.Errorf("%v later, the cosigned head is %q, and the fork %q", wait, cosigned, served)
					}
				}
			})
		})
	}
}

func TestAnEmptyDiskThatWaitsForHoldersBlamesNoLogAndProvesForks(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, auditor := pledgedAt500(t, directory.Timing{Withholding: time.Minute})
		log.Grow(100)
		w.wipeWithoutHolders(auditor, 0, nil)
		w.notReported(3 * time.Minute)
		if status := w.logStatus(auditor); status.Size != 0 || status.PollError == "" || !strings.Contains(w.Status(auditor).Problem, "calls no new head") {
			t.Errorf("the auditor does not show that it waits: %+v", status)
		}
		fork := log.Fork("victim", 100).Sign(300)
		w.giveAmongCrowds(fork)
		w.exposed(time.Minute, fork)
	})
}

// An auditor that waited for its holders without end would have no hashes here.
func TestAnEmptyDiskWhoseHoldersStayDeadProvesAForkOfADarkLog(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, auditor := pledgedAt500(t, directory.Timing{})
		w.wipeWithoutHolders(auditor, 0, nil)
		time.Sleep(6 * time.Minute)
		log.Grow(500)
		time.Sleep(10 * time.Second)
		log.Set(simlog.Dark)
		fork := log.Fork("victim", 600).Sign(700)
		w.giveAmongCrowds(fork)
		w.exposed(time.Minute, fork)
		w.takesNoSide(auditor, 500, fork, log.Sign(1000))
	})
}

// takesNoSide checks that some heads have no verdict or proof, and that no relay has moved past a size.
func (w *world) takesNoSide(auditor string, size int64, heads ...simlog.Head) {
	w.t.Helper()
	for _, signed := range heads {
		h := w.Open(signed.Note)
		if verdict := w.Verdict(auditor, h); verdict != api.Unresolved || w.Node(auditor).Auditor.Judge.BridgeOf(h) != nil {
			w.t.Errorf("the head of size %d is %q, or its receipt would have a proof", h.Size(), verdict)
		}
	}
	for _, name := range w.relays {
		if got := w.logStatus(name).Size; got > size {
			w.t.Errorf("%s has moved to size %d", name, got)
		}
	}
}

func TestAnOldDiskThatReachesNoHolderFollowsNoPollPastItsPledge(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, auditor := pledgedAt500(t, directory.Timing{})
		backup := w.Disk(auditor).CrashImage()
		w.mustCosign(auditor, log.Branch, log.Grow(100).Size)
		fork := log.Fork("fork", 550).Lead(50)
		log.Show(fork, auditor)
		w.hidePledge(30*time.Second, w.relays)
		w.SetDisk(auditor, backup)
		w.Boot(auditor)
		time.Sleep(25 * time.Second)
		if w.takesNoSide(auditor, 600, fork.Sign(650)); !strings.Contains(w.Status(auditor).Problem, "calls no new head") {
			t.Errorf("the problem is %q", w.Status(auditor).Problem)
		}
		time.Sleep(25 * time.Second) // By now it has read its pledge, and gone there.
		if size, verdict := w.logStatus(auditor).Size, w.Verdict(auditor, w.Open(fork.Sign(650).Note)); size != 600 || verdict != api.Conflicting {
			t.Errorf("it is at %d, and calls the fork %q", size, verdict)
		}
		w.takesNoSide(auditor, 600)
		log.Grow(100)
		log.Show(log.Branch, auditor)
		w.Within(time.Minute, "the fork is conflicting", func() bool { return w.Verdict(auditor, w.Open(fork.Sign(650).Note)) == api.Conflicting })
		if verdict, problem := w.Verdict(auditor, w.Open(log.Sign(600).Note)), w.Status(auditor).Problem; verdict != api.Consistent || problem != "" {
			t.Errorf("the cosigned head is %q, and the problem is %q", verdict, problem)
		}
	})
}

func TestARestartedAuditorJudgesWithTooFewHoldersToCosign(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, auditor := pledgedAt500(t, directory.Timing{})
		time.Sleep(time.Second)
		w.hidePledge(0, w.relays[:2])
		w.Boot(auditor)
		log.Grow(100)
		w.Within(10*time.Second, "the log is followed", func() bool { return w.logStatus(auditor).Size == 600 })
	})
}

// Another process with the same key, or an earlier release, can leave an auditor so.
func TestAnAuditorWhoseBranchConflictsWithItsPledgeTakesNoSide(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, auditor := pledgedAt500(t, directory.Timing{})
		cosigned := log.Fork("cosigned", 100).Sign(500)
		w.pledgeOnly(auditor, cosigned)
		w.exposed(time.Minute, cosigned)
		w.Within(time.Minute, "the auditor says why", func() bool { return strings.Contains(w.Status(auditor).Problem, "another branch") })
		time.Sleep(10 * time.Second) // The relays' open calls end.
		log.Grow(100)
		victim := log.Fork("victim", 200).Sign(300)
		w.giveAmongCrowds(victim)
		w.exposed(time.Minute, victim)
		time.Sleep(10 * time.Second)
		w.takesNoSide(auditor, 500, cosigned, victim, log.Sign(500), log.Sign(600))
	})
}
