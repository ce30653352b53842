package sim_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/pledge"
)

func TestAnEmptyDiskTakesNoForkForItsBranchAfterALogsKeyIsReplaced(t *testing.T) {
	for name, c := range map[string]struct{ hasPledged, othersRestart bool }{
		"a lost disk": {hasPledged: true}, "a new auditor": {}, "a new auditor among restarted ones": {othersRestart: true},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				const origin = "example.com/log"
				before := simlog.New(simlog.Config{Origin: origin, Size: 500, KeyOf: "example.com/old-key"})
				after := simlog.New(simlog.Config{Origin: origin, Size: 500})
				w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: before, NoURL: true})
				subject := w.auditors[2]
				for _, name := range w.all {
					if w.Boot(name); name == subject && !c.hasPledged {
						w.Crash(name)
					}
				}
				w.Traffic(w.relays, 60)
				time.Sleep(30 * time.Second)
				w.mustCosign(w.auditors[0], before.Branch, 500)
				time.Sleep(10 * time.Second)
				d := w.Amend(func(spec *directory.Spec) { spec.Logs[0].Key = after.Key() })
				for _, name := range append(w.auditors[:2:2], w.relays...) {
					_ = w.Node(name).Env.Directory.Offer(d.Bytes()) // Another node may have been faster.
				}
				if c.othersRestart { // They then have no tip, but only their pledges.
					w.Boot(w.auditors[0])
					w.Boot(w.auditors[1])
				}
				w.wipe(subject)
				time.Sleep(20 * time.Second)

				// Some of these sizes have their home at the subject.
				for size := int64(500); size < 512; size++ {
					fork := after.Fork(fmt.Sprint("victim-", size), 400).Sign(size)
					w.mustGive(w.relays[0], fork)
					if time.Sleep(10 * time.Second); isForIt(w.Verdict(subject, w.Open(fork.Note))) {
						t.Fatal("a fork is consistent")
					}
				}
				if w.cosign(subject, after.Fork("caller", 400), 550) {
					t.Fatal("a fork is cosigned")
				}
				w.mustCosign(subject, after.Branch, 600)
				w.Within(10*time.Second, "the branch goes on", func() bool { return w.logStatus(subject).Size == 600 })
			})
		})
	}
}

// pledgeOnly leaves what other nodes have of a witness call whose block has not left yet, and restarts the auditor.
func (w *world) pledgeOnly(auditor string, signed simlog.Head) {
	w.t.Helper()
	w.pledgeBeside(auditor, signed)
	w.Boot(auditor)
}

// pledgeBeside pledges a head as a second process with the auditor's key would.
func (w *world) pledgeBeside(auditor string, signed simlog.Head) {
	w.t.Helper()
	book := pledge.NewBook(w.Node(auditor).Env)
	_, err := book.Recall(w.t.Context())
	err = errors.Join(err, book.Make(w.t.Context(), []pledge.Claim{pledge.ClaimOf(w.Open(signed.Note))}))
	if book.Close(); err != nil {
		w.t.Fatal(err)
	}
}

func TestABackupFromBeforeTheLastWitnessCallDoesNotFreezeTheBranch(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 149})
		w := newWorld(t, 3, 1, directory.Timing{}, sim.Log{Log: log, NoURL: true})
		w.BootAll()
		auditor := w.auditors[0]
		w.mustCosign(auditor, log.Branch, 149)
		time.Sleep(5 * time.Second)
		w.pledgeOnly(auditor, log.Sign(156))
		w.Within(time.Minute, "the auditor cosigns again", func() bool { return w.cosign(auditor, log.Branch, 300) })
		w.Within(30*time.Second, "every branch goes on", sim.Every(w.all, func(name string) bool { return w.logStatus(name).Size == 300 }))
		if verdict := w.Verdict(auditor, w.Open(log.Sign(156).Note)); verdict != api.Consistent {
			t.Errorf("the pledged head is %q", verdict)
		}
	})
}

func TestADiskThatIsLostAfterAWitnessCallDoesNotFreezeTheOtherAuditors(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 149})
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log, NoURL: true})
		w.BootAll()
		called := w.auditors[0]
		w.mustCosign(called, log.Branch, 149)
		time.Sleep(5 * time.Second)
		w.pledgeOnly(called, log.Sign(156))
		w.wipe(called)
		time.Sleep(30 * time.Second)
		w.mustCosign(called, log.Branch, 300)
		w.Within(30*time.Second, "every branch goes on", sim.Every(w.all, func(name string) bool { return w.logStatus(name).Size == 300 }))
	})
}

func TestTheProofThatARestoredAuditorAsksForCannotLeadItOntoAFork(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 149})
		w := newWorld(t, 3, 1, directory.Timing{}, sim.Log{Log: log, NoURL: true})
		w.BootAll()
		auditor, fork := w.auditors[0], log.Fork("fork", 150)
		w.mustCosign(auditor, log.Branch, 149)
		w.pledgeOnly(auditor, log.Sign(156))
		time.Sleep(10 * time.Second)
		if code, size := w.call(auditor, log.Branch, 156, 300); code != http.StatusConflict || size != 149 {
			t.Fatalf("got %d, and size %d", code, size)
		}
		for _, size := range []int64{300, 310} {
			if code, _ := w.call(auditor, fork, 149, size); code == http.StatusOK || w.logStatus(auditor).Size != 149 {
				t.Fatalf("a fork of size %d got %d, and the branch has size %d", size, code, w.logStatus(auditor).Size)
			}
		}
		w.mustCosign(auditor, log.Branch, 320)
		w.Within(10*time.Second, "the branch goes on", func() bool { return w.logStatus(auditor).Size == 320 })
	})
}

func TestARestoredAuditorFollowsNoOtherPastItsPledgeOntoAFork(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 149})
		w := newWorld(t, 3, 2, directory.Timing{}, sim.Log{Log: log, NoURL: true})
		w.BootAll()
		restored, misled := w.auditors[0], w.auditors[1]
		w.mustCosign(restored, log.Branch, 149)
		time.Sleep(5 * time.Second)
		w.pledgeOnly(restored, log.Sign(156))
		w.Crash(restored)
		w.mustCosign(misled, log.Fork("fork", 150), 200)
		w.Boot(restored)
		time.Sleep(30 * time.Second)
		if size := w.logStatus(restored).Size; size != 149 {
			t.Fatalf("the branch has moved to size %d", size)
		}
		w.mustCosign(restored, log.Branch, 300)
		w.Within(10*time.Second, "the branch goes on", func() bool { return w.logStatus(restored).Size == 300 })
	})
}

func TestARestoredAuditorFollowsOthersThroughItsPledge(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 149})
		w := newWorld(t, 3, 2, directory.Timing{}, sim.Log{Log: log, NoURL: true})
		w.BootAll()
		restored, other := w.auditors[0], w.auditors[1]
		w.mustCosign(other, log.Branch, 149)
		time.Sleep(5 * time.Second)
		backup := w.Disk(restored).CrashImage()
		for _, size := range []int64{152, 156, 170} {
			w.mustCosign(other, log.Branch, size)
			time.Sleep(5 * time.Second)
		}
		w.SetDisk(restored, backup)
		w.mustCosign(other, log.Branch, 300)
		w.Boot(restored)
		w.Within(30*time.Second, "the branch goes on", func() bool { return w.logStatus(restored).Size == 300 })
		w.Within(10*time.Second, "no head stays open", func() bool { return w.logStatus(restored).Unresolved == 0 })
	})
}

func TestAnAuditorThatJoinsHasTheVerdictsOnARetiredLog(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 3000})
		w := newWorld(t, 3, 4, directory.Timing{}, sim.Log{Log: log})
		nodes, joiners := w.Directory().Spec().Nodes, w.auditors[2:]
		w.Amend(func(spec *directory.Spec) {
			spec.Quorum = 2
			spec.Nodes = slices.DeleteFunc(slices.Clone(nodes), func(n directory.Node) bool { return slices.Contains(joiners, n.Name) })
		})
		old := without(w.all, joiners...)
		for _, name := range old {
			w.Boot(name)
		}
		w.Traffic(w.relays, 60)
		time.Sleep(10 * time.Second)
		var honest []head.Head
		for size := int64(77); size < 3000; size += 75 {
			honest = append(honest, w.Open(log.Sign(size).Note))
			w.mustGive(w.relays[0], log.Sign(size))
			w.mustGive(w.relays[0], log.Fork(fmt.Sprint("victim-", size), 0).Sign(size))
		}
		open := func(name string) (count int) {
			for _, h := range honest {
				switch w.Verdict(name, h) {
				case api.Conflicting:
					t.Fatalf("%s finds an honest head conflicting", name)
				case api.Consistent:
				default:
					count++
				}
			}
			return count
		}
		w.Within(time.Minute, "the honest heads are consistent", sim.Every(w.auditors[:2], func(name string) bool { return open(name) == 0 }))
		d := w.Amend(func(spec *directory.Spec) { spec.Nodes, spec.Logs[0].Retired = nodes, true })
		for _, name := range old {
			_ = w.Node(name).Env.Directory.Offer(d.Bytes()) // Another node may have been faster.
		}
		for _, name := range joiners {
			w.Boot(name)
		}
		time.Sleep(time.Minute)
		for _, name := range w.auditors {
			if count := open(name); count > 0 {
				t.Errorf("%s leaves %d honest heads open", name, count)
			}
		}
	})
}
