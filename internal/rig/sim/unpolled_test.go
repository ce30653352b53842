package sim_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/pledge"
)

func TestAnEmptyDiskTakesNoForkForItsBranchAfterALogsKeyIsReplaced(t *testing.T) {
	for name, hasPledged := range map[string]bool{"a lost disk": true, "a new auditor": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				const origin = "example.com/log"
				before := simlog.New(simlog.Config{Origin: origin, Size: 500, KeyOf: "example.com/old-key"})
				after := simlog.New(simlog.Config{Origin: origin, Size: 500})
				w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: before, NoURL: true})
				subject := w.auditors[2]
				for _, name := range w.all {
					if w.Boot(name); name == subject && !hasPledged {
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
				w.wipe(subject)
				time.Sleep(20 * time.Second)

				// Some of these sizes have their home at the subject.
				var symptom error
				for size := int64(500); size < 512; size++ {
					fork := after.Fork(fmt.Sprint("victim-", size), 400).Sign(size)
					w.mustGive(w.relays[0], fork)
					if time.Sleep(10 * time.Second); w.Verdict(subject, w.Open(fork.Note)) == api.Consistent {
						symptom = errors.New("a fork is consistent")
					}
				}
				if !hasPledged {
					knownbug.Expect(t, "D2", symptom)
					return
				}
				if symptom != nil {
					t.Fatal(symptom)
				}
				w.mustCosign(subject, after.Branch, 600)
				w.Within(10*time.Second, "the branch goes on", func() bool { return w.logStatus(subject).Size == 600 })
			})
		})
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
		// This is all that other nodes had of the call for size 156: its block had not left yet.
		book := pledge.NewBook(w.Node(auditor).Env)
		_, err := book.Recall(t.Context())
		err = errors.Join(err, book.Make(t.Context(), []pledge.Claim{pledge.ClaimOf(w.Open(log.Sign(156).Note))}))
		if book.Close(); err != nil {
			t.Fatal(err)
		}
		w.Boot(auditor)
		w.Within(time.Minute, "the auditor cosigns again", func() bool { return w.cosign(auditor, log.Branch, 300) })
		time.Sleep(30 * time.Second)
		var symptom error
		switch size := w.logStatus(auditor).Size; size {
		case 300:
		case 149:
			symptom = errors.New("size 300 is cosigned, and the branch stands at the backup's size")
		default:
			t.Fatalf("the branch has size %d", size)
		}
		knownbug.Expect(t, "D1", symptom)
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
		for _, name := range joiners {
			if count := open(name); count > 0 {
				knownbug.Allow(t, "D3", fmt.Errorf("%s leaves %d honest heads open", name, count))
			}
		}
	})
}
