package sim_test

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/pledge"
)

// noneStaysAstray lets the log sign its next true head, which each of some auditors must call consistent.
func (w *world) noneStaysAstray(log *simlog.Log, auditors ...string) {
	w.t.Helper()
	next := w.Open(log.Grow(200).Note)
	w.everyAuditor(3*time.Minute, "reports the fork", func(name string) bool { return w.logStatus(name).Forks > 0 })
	time.Sleep(time.Minute)
	for _, name := range auditors {
		if verdict := w.Verdict(name, next); verdict != api.Consistent {
			w.t.Errorf("%s is at %d, and calls the true head %q", name, w.logStatus(name).Size, verdict)
		}
	}
}

func TestALogThatLiesToOneAuditorAndGoesDarkMisleadsNoOther(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := misledWorld(t, simlog.Tiles)
		log.Set(simlog.Dark)
		time.Sleep(2 * time.Minute)
		log.Set()
		w.noneStaysAstray(log, w.auditors...)
	})
}

func TestAStrangersWitnessCallKeepsNoAuditorOnAFork(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := logOfSize(simlog.Tiles, 1000)
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
		w.BootAll()
		w.pollenReaches(time.Minute, 1000)
		w.call(w.auditors[0], log.Fork("victim", 1000), 1000, 1100)
		w.noneStaysAstray(log, w.auditors[0])
	})
}

func TestALieAtItsFirstPollKeepsNoAuditorOnAFork(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := logOfSize(simlog.Tiles, 1000)
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
		log.Show(log.Fork("victim", 900).Lead(100), w.auditors[0])
		w.BootAll()
		time.Sleep(10 * time.Second)
		log.Show(log.Branch, w.auditors[0])
		w.noneStaysAstray(log, w.auditors[0])
	})
}

func TestAForkThatAnIdleLogProvesOnlyForItsVictimIsNeverConsistent(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _, branch := idleLogWithVictim(t, simlog.Tiles)
		w.held(0, branch.Head())
		for _, name := range w.auditors {
			if w.Verdict(name, w.Open(branch.Head().Note)) == api.Consistent {
				t.Errorf("%s calls the forked head consistent", name)
			}
		}
	})
}

func TestTwoFirstCallsThatExtendAPinBeginOneBranch(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := logOfSize(simlog.Tiles, 500)
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log, NoURL: true})
		w.Amend(pinning(log.Tree(300)))
		w.BootAll()
		time.Sleep(5 * time.Second)
		var cosigned [2]bool
		var calling sync.WaitGroup
		for i, branch := range []*simlog.Branch{log.Branch, log.Fork("fork", 400)} {
			calling.Go(func() { cosigned[i] = w.cosign(w.auditors[i], branch, int64(500+i)) })
		}
		calling.Wait()
		var symptom error
		if cosigned[0] && cosigned[1] {
			symptom = errors.New("both branches are cosigned")
		} else if !cosigned[0] && !cosigned[1] {
			t.Fatal("neither branch is cosigned")
		}
		knownbug.Expect(t, "K190", symptom)
	})
}

func TestAChosenFirstHeadOutlivesTheDiskOfAVoter(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const askVote peer.Method[map[string]any, struct{}] = "judge.vote"
		w, log := unpolledWorldAtRest(t)
		proposer, voter, third := w.auditors[0], w.auditors[1], w.auditors[2]
		chosen := pledge.ClaimOf(w.Open(log.Sign(500).Note))
		motion := map[string]any{"Log": chosen.Log, "Serial": w.Directory().Serial(), "Ballot": map[string]int{"Round": 1}, "First": chosen}
		must.Get(askVote.Call(t.Context(), w.Node(proposer).Env.Net, voter, motion))
		must.Get(askVote.Call(t.Context(), w.Node(voter).Env.Net, proposer, motion))
		w.Crash(proposer)
		w.wipe(voter)
		time.Sleep(time.Minute)
		if w.cosign(third, log.Fork("fork", 100), 600) {
			t.Fatal("a rival of the head that two of three auditors chose is cosigned")
		}
		w.mustCosign(third, log.Branch, 600)
	})
}

func TestARelayThatFollowedAMisledAuditorIsSoonBackOnTheTrueBranch(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := misledWorld(t, simlog.Tiles)
		name := w.relays[0]
		w.Net.Partition(func(from, to string) bool { return from == name && slices.Contains(w.auditors[1:], to) })
		w.Within(2*time.Minute, "the relay is on the fork", func() bool { return w.logStatus(name).Size == 1100 })
		w.Net.Partition(nil)
		w.pollenReaches(2*time.Minute, log.Grow(200).Size)
		if took := w.Within(10*time.Minute, "the relay is back", func() bool { return w.logStatus(name).Size == log.Size() }); took > 30*time.Second {
			t.Errorf("its mirror stays on the fork for %v after the pollen has passed that", took.Round(time.Second))
		}
	})
}

func TestANewAuditorKnowsAProvenHeadThoughTheLogHasGoneBack(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const joiner = "auditor-new"
		log := logOfSize(simlog.Tiles, 1000)
		w := newWorld(t, 3, 1, directory.Timing{}, sim.Log{Log: log})
		w.BootAll()
		w.pollenReaches(time.Minute, 1000)
		proven := log.Grow(500)
		w.allFind(time.Minute, proven, api.Consistent)
		log.Show(log.Fork("the true history", 1e6).Lead(-500))
		w.addNodes(directory.Auditor, []string{joiner}, true)
		w.Within(time.Minute, "the new auditor is ready", func() bool { return w.answersReady(joiner) })
		time.Sleep(3 * time.Minute)
		if got := w.Verdict(joiner, w.Open(proven.Note)); got != api.Consistent {
			t.Errorf("the new auditor calls the proven head %q", got)
		}
	})
}

func TestAStrangersWitnessCallKeepsNoAuditorOnAForkOfALogWithoutAURL(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := unpolledWorldAtRest(t)
		for _, name := range w.auditors {
			w.mustCosign(name, log.Branch, 500)
		}
		w.mustCosign(w.auditors[0], log.Fork("victim", 500), 600)
		time.Sleep(10 * time.Second)
		next := log.Grow(200)
		for _, name := range w.auditors {
			w.cosign(name, log.Branch, next.Size)
		}
		time.Sleep(time.Minute)
		var symptom error
		if got := w.Verdict(w.auditors[0], w.Open(next.Note)); got == api.Conflicting {
			symptom = errors.New("the auditor calls the true head conflicting")
		} else if got != api.Consistent {
			t.Errorf("the true head is %q", got)
		}
		knownbug.Expect(t, "K189", symptom)
	})
}

func TestWhileALogIsDarkOnlyTheAuditorThatItLiedToCallsTheForkConsistent(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := misledWorld(t, simlog.Tiles)
		log.Set(simlog.Dark)
		time.Sleep(2 * time.Minute)
		var symptom error
		for _, name := range w.auditors[1:] {
			if w.Verdict(name, w.Open(log.Fork("victim", 1000).Sign(1100).Note)) == api.Consistent {
				symptom = errors.New("another auditor calls it consistent on that one's word")
			}
		}
		knownbug.Expect(t, "K97", symptom)
	})
}

func TestARelayThatAnotherRelayLedOntoAForkProvesNothingThereAndComesBack(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := misledWorld(t, simlog.Tiles)
		leader, led := w.relays[0], w.relays[1]
		w.Net.Partition(func(from, to string) bool {
			return from == leader && slices.Contains(w.auditors[1:], to) || from == led && (slices.Contains(w.auditors, to) || to == w.relays[2])
		})
		w.Within(5*time.Minute, "the relay is on the fork", func() bool { return w.logStatus(led).Size == 1100 })
		w.Net.Partition(nil)
		w.provesToNoClient(log.Fork("victim", 1000).Sign(1100))
		w.pollenReaches(2*time.Minute, log.Grow(200).Size)
		w.Within(30*time.Second, "the relay is back", func() bool { return w.logStatus(led).Size == log.Size() })
	})
}

func TestADepartedAuditorsPledgeOutlivesDisksLostInTurn(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := logOfSize(simlog.Tiles, 500)
		w := newWorld(t, 4, 2, directory.Timing{}, sim.Log{Log: log, NoURL: true})
		nodes, former, later := w.Directory().Spec().Nodes, w.auditors[0], w.auditors[1]
		leaveOut := func(name string) {
			w.Amend(func(spec *directory.Spec) {
				spec.Quorum = 1
				spec.Nodes = slices.DeleteFunc(slices.Clone(nodes), func(n directory.Node) bool { return n.Name == name })
			})
		}
		leaveOut(later)
		w.BootAll()
		w.Within(time.Minute, "size 500 is cosigned", func() bool { return w.cosign(former, log.Branch, 500) })
		time.Sleep(10 * time.Second)
		w.mustCosign(former, log.Branch, 600)
		w.Crash(former)
		leaveOut(former)
		for _, name := range w.relays {
			w.Boot(name)
		}
		for _, name := range w.relays { // None is ready before the successor runs, so these disks are lost, not replaced.
			w.wipe(name)
			time.Sleep(time.Minute)
		}
		w.Boot(later)
		time.Sleep(time.Minute)
		var symptom error
		if w.cosign(later, log.Fork("fork", 550), 700) {
			symptom = errors.New("the successor has cosigned a fork of the last cosigned head")
		}
		knownbug.Expect(t, "K190", symptom)
	})
}
