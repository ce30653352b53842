package sim_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestAPledgeUnderARemovedKeyDecidesWhichAuditorIsFollowed(t *testing.T) {
	for name, c := range map[string]struct{ wiped, forked bool }{
		"an old disk, a fork": {forked: true}, "an empty disk, a fork": {wiped: true, forked: true},
		"an old disk, no fork": {}, "an empty disk, no fork": {wiped: true},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				const origin = "example.com/log"
				log := simlog.New(simlog.Config{Origin: origin, Size: 149})
				removed := simlog.New(simlog.Config{Origin: origin, Size: 149, KeyOf: "example.com/removed-key"})
				w := newWorld(t, 3, 2, directory.Timing{}, sim.Log{Log: log, NoURL: true})
				w.Amend(func(spec *directory.Spec) { spec.Logs[0].Keys = []string{removed.Key()} })
				w.BootAll()
				subject, other := w.auditors[0], w.auditors[1]
				w.mustCosign(subject, log.Branch, 149)
				time.Sleep(5 * time.Second)
				w.pledgeOnly(subject, removed.Sign(156))
				w.Crash(subject)
				if c.forked {
					w.mustCosign(other, log.Fork("fork", 150), 200)
				} else {
					w.mustCosign(other, log.Branch, 156)
					w.mustCosign(other, log.Branch, 200)
				}
				d := w.Amend(func(spec *directory.Spec) { spec.Logs[0].Keys = nil })
				for _, name := range append([]string{other}, w.relays...) {
					_ = w.Node(name).Env.Directory.Offer(d.Bytes()) // Another node may have been faster.
				}
				if c.wiped {
					w.SetDisk(subject, kv.NewMemory())
				}
				w.Boot(subject)
				time.Sleep(30 * time.Second)
				if size := w.logStatus(subject).Size; (size == 200) == c.forked {
					t.Fatalf("the branch has size %d", size)
				}
				// The log may first be asked for a proof from the other's tip, which it cannot give for a fork.
				w.Within(10*time.Second, "the true branch is cosigned", func() bool { return w.cosign(subject, log.Branch, 300) })
				w.Within(10*time.Second, "the branch goes on", func() bool { return w.logStatus(subject).Size == 300 })
			})
		})
	}
}

func TestAPledgeUnderARemovedKeyBindsAPolledMirror(t *testing.T) {
	for name, lead := range map[string]int64{"a fork past the pledge": 51, "a fork below the pledge": 4} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				const origin = "example.com/log"
				log := simlog.New(simlog.Config{Origin: origin, Size: 149})
				removed := simlog.New(simlog.Config{Origin: origin, Size: 149, KeyOf: "example.com/removed-key"})
				w := newWorld(t, 3, 1, directory.Timing{}, sim.Log{Log: log})
				w.Amend(func(spec *directory.Spec) { spec.Logs[0].Keys = []string{removed.Key()} })
				w.BootAll()
				auditor, fork := w.auditors[0], log.Fork("fork", 150).Lead(lead)
				time.Sleep(5 * time.Second)
				w.pledgeOnly(auditor, removed.Sign(156))
				w.SetDisk(auditor, kv.NewMemory())
				log.Show(fork, auditor)
				w.Amend(func(spec *directory.Spec) { spec.Logs[0].Keys = nil })
				w.BootAll()
				time.Sleep(time.Minute)
				if w.cosign(auditor, fork, 200) {
					t.Fatal("the fork is cosigned")
				}
				if size := w.logStatus(auditor).Size; size > 150 {
					t.Fatalf("the auditor follows the fork to size %d", size)
				}
				if lead > 7 { // The log withholds nothing, and the fork still shows against a client's head.
					w.notReported(15 * time.Minute)
					honest := log.Sign(170)
					w.giveAmongCrowds(honest)
					w.exposed(time.Minute, honest)
				}
				log.Grow(151)
				log.Show(log.Branch, auditor)
				w.Within(time.Minute, "the pledged branch is followed", func() bool { return w.logStatus(auditor).Size == 300 })
				w.Within(time.Minute, "it is cosigned", func() bool { return w.cosign(auditor, log.Branch, 300) })
			})
		})
	}
}

func TestAnHonestLogIsFollowedFromBelowAPledgeUnderARemovedKey(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				const origin = "example.com/log"
				log := simlog.New(simlog.Config{Origin: origin, API: kind, Size: 1000})
				removed := simlog.New(simlog.Config{Origin: origin, API: kind, Size: 1000, KeyOf: "example.com/removed-key"})
				w := newWorld(t, 3, 1, directory.Timing{}, sim.Log{Log: log})
				w.Amend(func(spec *directory.Spec) { spec.Logs[0].Keys = []string{removed.Key()} })
				w.BootAll()
				auditor, stale := w.auditors[0], log.Sign(700)
				time.Sleep(5 * time.Second)
				log.Grow(100)
				w.pledgeOnly(auditor, removed.Sign(1100))
				w.SetDisk(auditor, kv.NewMemory())
				w.Amend(func(spec *directory.Spec) { spec.Logs[0].Keys = nil })
				fresh := time.Now().Add(15 * time.Minute)
				w.frontOf(auditor, servingHead(func() []byte {
					if time.Now().After(fresh) {
						return nil
					}
					return stale.Note
				})).BootAll()
				w.Within(time.Minute, "the log is followed", func() bool { return w.logStatus(auditor).Size >= 700 })
				w.notReported(15 * time.Minute)
				log.Grow(100)
				w.Within(time.Minute, "the log is cosigned", func() bool { return w.cosign(auditor, log.Branch, 1200) })
			})
		})
	}
}
