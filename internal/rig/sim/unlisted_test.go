package sim_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

// forgetLogs removes all logs as an earlier release's sign does, which names no former keys.
func forgetLogs(spec *directory.Spec) { spec.Logs, spec.Former = nil, nil }

func removeLogs(spec *directory.Spec) { spec.Logs = nil }

// replaceWhileUnlisted gives nodes new disks for as long as each says ready before and after, and then lists the log again.
// It returns the problem that stopped it, and how many auditors have an old head in the end.
func replaceWhileUnlisted(t *testing.T, remove func(*directory.Spec), auditors int, absence time.Duration, first, second directory.Role) (problem string, copies int) {
	log := simlog.New(simlog.Config{Origin: "example.com/log", Size: firstSize})
	w := newWorld(t, 3, auditors, directory.Timing{Window: time.Hour}, sim.Log{Log: log}).startBusy()
	old := signOld(log.Branch, 123_457)
	w.mustGive(w.relays[0], old)
	w.held(time.Minute, old)
	time.Sleep(time.Minute)
	opened, logs := w.Open(old.Note), w.Directory().Spec().Logs
	log.Set(simlog.Dark)
	w.amend(w.relays[0], remove)
	time.Sleep(20 * time.Second)
	var replaced []string
	for _, name := range slices.Concat(w.Names(first), w.Names(second)) {
		if w.answersReady(name) {
			w.wipe(name)
			replaced = append(replaced, name)
			time.Sleep(time.Minute)
		}
		if !w.answersReady(name) {
			problem = w.Status(name).Problem
			break
		}
	}
	if absence > 0 {
		w.Within(absence, "every new disk is ready without the log", sim.Every(replaced, w.answersReady))
	}
	w.amend(w.relays[0], func(spec *directory.Spec) { spec.Logs = logs })
	w.Within(time.Minute, "every node is ready", sim.Every(w.all, func(name string) bool {
		return w.Status(name).Directory == w.Directory().Serial() && w.answersReady(name)
	}))
	time.Sleep(10 * time.Second)
	return problem, w.copies(opened)
}

func TestNewDisksInTurnStopShortOfTheLastCopiesOfAnUnlistedLog(t *testing.T) {
	for _, absence := range []time.Duration{0, time.Hour} {
		t.Run(absence.String(), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				if problem, copies := replaceWhileUnlisted(t, forgetLogs, 3, absence, directory.Auditor, directory.Relay); !strings.Contains(problem, "list it again") || copies != 3 {
					t.Errorf("%d auditors have the head, and the last said %q", copies, problem)
				}
			})
		})
	}
}

func TestARelayOnANewDiskStopsShortOfTheSoleAuditorsCopiesOfAnUnlistedLog(t *testing.T) {
	simulate(t, func(t *testing.T) {
		if problem, copies := replaceWhileUnlisted(t, forgetLogs, 1, 0, directory.Relay, directory.Auditor); !strings.Contains(problem, "list it again") || copies != 1 {
			t.Errorf("%d auditors have the head, and the last node said %q", copies, problem)
		}
	})
}

func TestWithOneAuditorTheHeadsOfAnUnlistedLogOutliveNewDisksInTurn(t *testing.T) {
	simulate(t, func(t *testing.T) {
		if problem, copies := replaceWhileUnlisted(t, removeLogs, 1, 0, directory.Auditor, directory.Relay); problem != "" || copies != 1 {
			t.Errorf("%d auditors have the head, and the last node said %q", copies, problem)
		}
	})
}

func TestTheHeadsOfALogThatAnEarlierReleaseRemovedOutliveNewDisksInTurn(t *testing.T) {
	simulate(t, func(t *testing.T) {
		if problem, copies := replaceWhileUnlisted(t, forgetLogs, 1, 0, directory.Auditor, directory.Relay); !strings.Contains(problem, "the keeper must list") || copies != 1 {
			t.Errorf("%d auditors have the head, and the last node said %q", copies, problem)
		}
	})
}

func TestTheLastNodeWithAForkUnderAForgottenKeyIsNotReadyUntilAnEditionListsThat(t *testing.T) {
	const origin = "example.com/log"
	next := simlog.New(simlog.Config{Origin: origin, KeyOf: "example.com/next"}).Key()
	for name, forget := range map[string]func(*directory.Spec){
		"a log": forgetLogs, "a key": func(spec *directory.Spec) { spec.Logs[0].Key, spec.Former = next, nil },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: origin, Size: firstSize})
				w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log}).startBusy()
				fork, logs := oldFork(log, 234_567), w.Directory().Spec().Logs
				w.mustGive(w.relays[0], fork)
				w.exposed(time.Minute, fork)
				log.Set(simlog.Dark)
				w.amend(w.relays[0], forget)
				time.Sleep(20 * time.Second)
				if !sim.Every(w.all, w.readyUnderLastEdition)() {
					t.Error("a node is not ready, though others have all that it has")
				}
				last := w.auditors[0]
				w.wipeInTurn(w.relays)
				for _, name := range w.auditors[1:] {
					w.wipe(name)
				}
				time.Sleep(3 * time.Second)
				if problem := w.Status(last).Problem; w.answersReady(last) || !strings.Contains(problem, "the keeper must list") || !strings.Contains(problem, origin) {
					t.Fatalf("the last node is ready: %v, and says %q", w.answersReady(last), problem)
				}
				relist := func(spec *directory.Spec) { spec.Logs = logs }
				for _, change := range []func(*directory.Spec){relist, removeLogs} {
					w.amend(w.relays[0], change)
					w.Within(time.Minute, "every node is ready", sim.Every(w.all, w.readyUnderLastEdition))
				}
				w.wipeInTurn([]string{last})
				w.amend(w.relays[0], relist)
				w.exposed(time.Minute, fork)
			})
		})
	}
}

func TestHeadsAndEvidenceUnderARemovedKeyOutliveNewDisksInTurn(t *testing.T) {
	const origin = "example.com/log"
	rekey := func(spec *directory.Spec) {
		spec.Logs[0].Key = simlog.New(simlog.Config{Origin: origin, KeyOf: "example.com/next"}).Key()
	}
	for name, c := range map[string]struct {
		remove   func(*directory.Spec)
		auditors int
	}{"a log": {removeLogs, 3}, "a log, one auditor": {removeLogs, 1}, "a key": {rekey, 3}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: origin, Size: firstSize})
				w := newWorld(t, 3, c.auditors, directory.Timing{}, sim.Log{Log: log}).startBusy()
				fork, polled, old, open := oldFork(log, 234_567), log.Sign(firstSize), signOld(log.Branch, 123_457), oldFork(log, 2_345_678)
				for _, h := range []simlog.Head{fork, polled, old} {
					w.mustGive(w.relays[0], h)
				}
				w.exposed(time.Minute, fork)
				w.held(time.Minute, old)
				log.Set(simlog.Dark)
				w.mustGive(w.relays[0], open)
				time.Sleep(time.Minute)
				logs := w.Directory().Spec().Logs
				w.amend(w.relays[0], c.remove)
				time.Sleep(20 * time.Second)
				w.wipeInTurn(slices.Concat(w.auditors, w.relays, w.auditors))
				for _, name := range w.all {
					if len(w.Forks(name)) > 0 {
						t.Errorf("%s shows evidence under a key that is not listed", name)
					}
				}

				w.amend(w.relays[0], func(spec *directory.Spec) { spec.Logs = logs })
				w.Within(time.Minute, "every node is ready", sim.Every(w.all, w.readyUnderLastEdition))
				for _, name := range w.auditors {
					if !w.Proves(name, w.Open(fork.Note)) {
						t.Errorf("%s has lost the evidence", name)
					}
				}
				w.held(time.Minute, old)
				w.held(time.Minute, open)
				if name == "a log" { // Else only the mirror had it.
					w.held(time.Minute, polled)
				}
				log.Set()
				w.exposed(10*time.Minute, open)
			})
		})
	}
}

func TestAFoldedHeadOfAnUnlistedLogOutlivesNewDisksInTurn(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const size, controlSize = 12_345, 62_345
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 100_000})
		w := newWorld(t, 3, 3, directory.Timing{Window: 2 * time.Minute}, sim.Log{Log: log}).startBusy()
		time.Sleep(10 * time.Second)
		old := signOld(log.Branch, size)
		w.mustGive(w.relays[0], old)
		w.mustGive(w.relays[0], signOld(log.Branch, controlSize))
		w.held(time.Minute, old)
		w.Within(10*time.Minute, "the head is folded", func() bool { return w.copies(w.Open(old.Note)) == 0 })
		log.Set(simlog.Dark)
		if err := w.missed(log, controlSize); err != nil {
			t.Fatal("before the log is removed: ", err)
		}
		logs := w.Directory().Spec().Logs
		w.amend(w.relays[0], removeLogs)
		time.Sleep(20 * time.Second)
		w.wipeInTurn(w.auditors)
		w.amend(w.relays[0], func(spec *directory.Spec) { spec.Logs = logs })
		w.Within(time.Minute, "every node is ready", sim.Every(w.all, w.readyUnderLastEdition))
		if err := w.missed(log, size); err != nil {
			t.Error(err)
		}
	})
}

func TestAuditorsThatJoinAfterALogWasRemovedGetReady(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _ := depositedWorld(t, 3)
		w.amend(w.relays[0], removeLogs)
		time.Sleep(20 * time.Second)
		added := []string{"auditor-100", "auditor-101", "auditor-102"}
		w.addNodes(directory.Auditor, added, true)
		w.Within(time.Minute, "they are ready", sim.Every(added, w.readyUnderLastEdition))
	})
}

// relistAfterANewDisk has the log sign 150 heads, removes it, wipes an auditor, and lists the log with a key.
func relistAfterANewDisk(t *testing.T, log *simlog.Log, key string) *world {
	w := newWorld(t, 3, 3, directory.Timing{Poll: time.Second}, sim.Log{Log: log, HeadsPerHour: 36_000})
	w.BootAll()
	for range 150 {
		log.Grow(3)
		time.Sleep(2 * time.Second)
	}
	logs := w.Directory().Spec().Logs
	logs[0].Key = key
	w.amend(w.relays[0], removeLogs)
	time.Sleep(20 * time.Second)
	w.wipeInTurn(w.auditors[:1])
	w.amend(w.relays[0], func(spec *directory.Spec) { spec.Logs = logs })
	time.Sleep(time.Minute)
	return w
}

func TestALogThatIsListedAgainIsNotHeldToTheDefaultBudget(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", API: simlog.RFC6962, Size: 1000})
		w := relistAfterANewDisk(t, log, log.Key())
		for _, name := range w.all {
			if status := w.logStatus(name); status.OverBudget {
				t.Errorf("%s reports the log: %+v", name, status)
			}
		}
	})
}

func TestHonestHeadsUnderAFormerKeyDoNotStayUnresolvedOnANewDisk(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000, KeyOf: "example.com/old-key"})
		w := relistAfterANewDisk(t, log, simlog.New(simlog.Config{Origin: log.Origin()}).Key())
		if open := w.logStatus(w.auditors[0]).Unresolved; open > 0 {
			t.Errorf("%d heads are unresolved", open)
		}
	})
}
