package sim_test

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/pledge"
)

func pinning(tree head.Tree) func(*directory.Spec) {
	return func(spec *directory.Spec) { spec.Logs[0].Pin = fmt.Sprint(tree.N, " ", tree.Hash) }
}

func TestRivalFirstCallsEndInOneBranchThoughVotesAreLost(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 500})
				w := newWorld(t, 3, 2+int(seed%4), directory.Timing{}, sim.Log{Log: log, NoURL: true})
				var mu sync.Mutex
				random, cosigned := rand.New(rand.NewPCG(seed, 0)), map[int64]bool{}
				w.Prepare = func(env *host.Env) {
					env.Net = walled{env.Net, func(_, method string) bool {
						mu.Lock()
						lost, delay := random.IntN(4) == 0, time.Duration(random.IntN(200))*time.Millisecond
						if mu.Unlock(); method != "judge.vote" {
							return false
						}
						time.Sleep(delay)
						return lost
					}}
				}
				w.BootAll()
				time.Sleep(5 * time.Second)
				var calling sync.WaitGroup
				for i, auditor := range w.auditors {
					branch, size := log.Fork(auditor, 100), int64(500+i)
					calling.Go(func() {
						for range 5 {
							if w.cosign(auditor, branch, size) {
								mu.Lock()
								cosigned[size] = true
								mu.Unlock()
							}
						}
					})
				}
				if calling.Wait(); len(cosigned) != 1 {
					t.Fatalf("the cosigned sizes are %v", cosigned)
				}
				w.everyAuditor(30*time.Second, "all follow that branch", func(name string) bool { return cosigned[w.logStatus(name).Size] })
				time.Sleep(time.Second) // The last votes arrive.
			})
		})
	}
}

func TestAMinorityBeginsNoBranchButProvesForksAndSaysWhy(t *testing.T) {
	for name, retired := range map[string]bool{"no url": false, "retired": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 500})
				w, fork := newWorld(t, 4, 3, directory.Timing{}, sim.Log{Log: log, NoURL: !retired}), log.Fork("victim", 100).Sign(500)
				if retired {
					w.Amend(retire)
					fork = log.Fork("another victim", 100).Sign(300)
				}
				w.startBusy()
				alone := w.auditors[0]
				w.Crash(w.auditors[1])
				w.Crash(w.auditors[2])
				if !retired && w.cosign(alone, log.Branch, 500) {
					t.Fatal("one auditor of three gives the first cosignature")
				}
				w.mustGive(w.relays[0], fork)
				w.Within(time.Minute, "the fork is proven", func() bool { return w.Proves(alone, w.Open(fork.Note)) })
				w.Within(time.Minute, "the auditor says why it waits", func() bool { return strings.Contains(w.Status(alone).Problem, "majority") })
				w.Boot(w.auditors[1])
				w.Within(time.Minute, "the wait ends", func() bool { return !strings.Contains(w.Status(alone).Problem, "majority") })
			})
		})
	}
}

func TestAPinLetsOneAuditorBeginAndBindsThoseThatWereAway(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 500})
		w := newWorld(t, 4, 3, directory.Timing{}, sim.Log{Log: log, NoURL: true})
		w.Amend(pinning(log.Tree(300)))
		w.startBusy()
		w.Crash(w.auditors[1])
		w.Crash(w.auditors[2])
		early := log.Fork("before the pin", 100)
		w.mustGive(w.relays[0], early.Sign(450))
		if time.Sleep(30 * time.Second); w.cosign(w.auditors[0], early, 460) || w.logStatus(w.auditors[0]).Size != 0 {
			t.Fatal("a branch has begun off the pin")
		}
		w.mustCosign(w.auditors[0], log.Branch, 500)
		w.Crash(w.auditors[0])
		w.Boot(w.auditors[1])
		w.Boot(w.auditors[2])
		if time.Sleep(time.Minute); w.cosign(w.auditors[1], log.Fork("after the pin", 400), 600) {
			t.Fatal("a fork of the other auditor's head is cosigned")
		}
		w.mustCosign(w.auditors[1], log.Branch, 700)
	})
}

func TestARelayCannotMakeUpAPredecessor(t *testing.T) { makeUpAPredecessor(t, false) }

func TestALeavingRelayCannotMakeUpAPredecessor(t *testing.T) { makeUpAPredecessor(t, true) }

func makeUpAPredecessor(t *testing.T, leaves bool) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 500})
		w := newWorld(t, 7, 1, directory.Timing{}, sim.Log{Log: log, NoURL: true})
		w.BootAll()
		if leaves { // Among the six that stay, none may lie.
			w.amend(w.relays[1], func(spec *directory.Spec) {
				spec.Nodes[slices.IndexFunc(spec.Nodes, func(n directory.Node) bool { return n.Name == w.relays[0] })].Leaving = true
			})
			w.awaitEdition()
		}
		key := hosttest.Key("no auditor")
		p := pledge.Pledge{Mark: pledge.Mark{Life: 1, Number: 1}, Claims: []pledge.Claim{pledge.ClaimOf(w.Open(log.Fork("victim", 100).Sign(400).Note))}}
		p.Signature = ed25519.Sign(key, slices.Concat([]byte("treepollen pledge 2\n"), peer.Encode(p)))
		var b kv.Batch
		b.Set(kv.Key(kv.SpaceWitness, key[ed25519.SeedSize:]), peer.Encode(p))
		w.Disk(w.relays[0]).Write(&b)
		w.mustCosign(w.auditors[0], log.Branch, 500)
	})
}

func TestAChosenFirstHeadStandsThoughItsProposerDiedAndTheVotersRestarted(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const askVote peer.Method[map[string]any, struct{}] = "judge.vote"
		w, log := unpolledWorldAtRest(t)
		chosen := pledge.ClaimOf(w.Open(log.Sign(500).Note))
		motion := map[string]any{"Log": chosen.Log, "Serial": w.Directory().Serial(), "Ballot": map[string]int{"Round": 1}, "First": chosen}
		if _, err := askVote.Call(t.Context(), w.Node(w.auditors[0]).Env.Net, w.auditors[1], motion); err != nil {
			t.Fatal(err)
		}
		w.Crash(w.auditors[0])
		w.Boot(w.auditors[1])
		w.Boot(w.auditors[2])
		time.Sleep(30 * time.Second)
		if w.cosign(w.auditors[2], log.Fork("fork", 100), 600) {
			t.Fatal("a second first head is cosigned")
		}
		w.mustCosign(w.auditors[2], log.Branch, 700)
	})
}

// An auditor can learn the branch from another before its first head comes through the feed.
func TestAFirstCallIsTiedToABranchThatHasNoPublicHeadYet(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := unpolledWorldAtRest(t)
		w.beginUnasked(w.auditors[0], log.Sign(500))
		if w.cosign(w.auditors[0], log.Fork("fork", 100), 400) {
			t.Fatal("a rival first head is cosigned")
		}
		w.mustCosign(w.auditors[0], log.Branch, 600)
	})
}
