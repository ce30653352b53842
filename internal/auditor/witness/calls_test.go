package witness_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/mirror"
	"keelstone.example/treepollen/internal/shared/pledge"
)

// call asks an auditor to cosign a size of a branch, with the true proof from the old size.
func call(n *sim.Network, auditor string, branch *simlog.Branch, old, size int64) int {
	body := fmt.Appendf(nil, "old %d\n", old)
	if old <= size {
		for _, hash := range branch.Proof(old, size) {
			body = fmt.Appendln(body, hash)
		}
	}
	return n.Request(auditor, http.MethodPost, "/add-checkpoint", fmt.Appendf(body, "\n%s", branch.Sign(size).Note)).Code
}

func expectCode(t *testing.T, got, want int) {
	t.Helper()
	if got != want {
		t.Errorf("got %d, want %d", got, want)
	}
}

func expectFork(n *sim.Network) {
	n.Within(10*time.Second, "every auditor reports the fork", sim.Every(n.Names(directory.Auditor), func(name string) bool { return len(n.Forks(name)) > 0 }))
}

// eachBlindSpot runs a test for both kinds of log of which auditors know only its witness calls.
func eachBlindSpot(t *testing.T, auditors int, test func(*testing.T, *sim.Network, *simlog.Log)) {
	for name, noURL := range map[string]bool{"no url": true, "a dark url": false} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log"})
				log.Set(simlog.Dark)
				n := sim.New(t, 3, auditors, sim.Log{Log: log, NoURL: noURL})
				n.BootAll()
				test(t, n, log)
			})
		})
	}
}

func TestTwoWitnessedHistoriesAreAForkThoughTheyShareNoSize(t *testing.T) {
	eachBlindSpot(t, 2, func(t *testing.T, n *sim.Network, log *simlog.Log) {
		expectCode(t, call(n, "auditor-0", log.Branch, 0, 1000), http.StatusOK)
		time.Sleep(5 * time.Second)
		n.Within(time.Second, "both have cosigned", func() bool {
			return call(n, "auditor-1", log.Branch, 0, 1000) == http.StatusOK || call(n, "auditor-1", log.Branch, 1000, 1000) == http.StatusOK
		})
		var calls sync.WaitGroup
		calls.Go(func() { expectCode(t, call(n, "auditor-0", log.Branch, 1000, 1501), http.StatusOK) })
		calls.Go(func() { expectCode(t, call(n, "auditor-1", log.Fork("other", 1003), 1000, 1835), http.StatusOK) })
		calls.Wait()
		expectFork(n)
	})
}

func TestARefusedCallStillShowsItsFork(t *testing.T) {
	for name, c := range map[string]struct {
		cosigned          []int64
		common, old, size int64
		code              int
	}{
		"the loser of a race":           {[]int64{1000, 1500}, 1200, 1000, 1500, http.StatusConflict},
		"a loser of another size":       {[]int64{1000, 1500}, 1003, 1000, 1835, http.StatusConflict},
		"a loser from a power of two":   {[]int64{1024, 3000}, 1030, 1024, 2500, http.StatusConflict},
		"after a rollback":              {[]int64{1000, 2000}, 900, 1000, 1500, http.StatusConflict},
		"a rollback that names its end": {[]int64{1000, 2000}, 900, 2000, 1000, http.StatusBadRequest},
		"a proof from another root":     {[]int64{2000}, 1900, 2000, 2500, http.StatusUnprocessableEntity},
	} {
		t.Run(name, func(t *testing.T) {
			eachBlindSpot(t, 2, func(t *testing.T, n *sim.Network, log *simlog.Log) {
				var old int64
				for _, size := range c.cosigned {
					expectCode(t, call(n, subject, log.Branch, old, size), http.StatusOK)
					old = size
				}
				expectCode(t, call(n, subject, log.Fork("fork", c.common), c.old, c.size), c.code)
				expectFork(n)
			})
		})
	}
}

func TestAHeadThatWasRefusedFirstIsStillFollowedByAll(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log"})
		n := sim.New(t, 3, 2, sim.Log{Log: log, NoURL: true})
		n.BootAll()
		expectCode(t, call(n, subject, log.Branch, 0, 100), http.StatusOK)
		expectCode(t, call(n, subject, log.Branch, 0, 150), http.StatusConflict)
		expectCode(t, call(n, subject, log.Branch, 100, 150), http.StatusOK)
		n.Within(time.Second, "the other auditor follows", func() bool {
			status := n.Status("auditor-1").Logs[0] // A tip shows just before the verdicts that it brings.
			return status.Size == 150 && status.Unresolved == 0
		})
		if status := n.Status("auditor-1").Logs[0]; status.Unresolved != 0 || status.Forks != 0 {
			t.Errorf("an honest log has %+v", status)
		}
	})
}

func TestRefusedHeadsOfALogWithoutAURLStayOffRelays(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log"})
		n := sim.New(t, 3, 2, sim.Log{Log: log, NoURL: true})
		n.BootAll()
		expectCode(t, call(n, subject, log.Branch, 0, 100), http.StatusOK)
		unprovable := log.SignRoot(1<<40, simlog.Hash{1}, time.Now())
		code, _ := addCheckpoint(n, 100, nil, unprovable.Note)
		expectCode(t, code, http.StatusUnprocessableEntity)
		time.Sleep(5 * time.Second)
		if n.Verdict("auditor-1", n.Open(unprovable.Note)) == "" {
			t.Error("the other auditor lacks the head")
		}
		if strings.Contains(n.Request("relay-0", http.MethodGet, "/v1/feed", nil).Body.String(), unprovable.Root.String()) {
			t.Error("a relay stores the head")
		}
	})
}

func TestHungHoldersCostEachCallTwoSeconds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		logs := make([]sim.Log, 14)
		for i := range logs {
			logs[i] = sim.Log{Log: simlog.New(simlog.Config{Origin: fmt.Sprint("example.com/log", i)}), NoURL: true}
		}
		n := sim.New(t, 3, 1, logs...)
		n.BootAll()
		for _, relay := range n.Names(directory.Relay) {
			n.Endpoint(relay).Pause()
			defer n.Endpoint(relay).Resume()
		}
		var calls sync.WaitGroup
		for _, log := range logs {
			calls.Go(func() {
				start := time.Now()
				if code := call(n, subject, log.Branch, 0, 100); code != http.StatusServiceUnavailable || time.Since(start) > 2100*time.Millisecond {
					t.Errorf("got %d after %v", code, time.Since(start))
				}
			})
		}
		calls.Wait()
	})
}

func TestARestartedWitnessNeverSaysThatItHasCosignedNothing(t *testing.T) {
	eachBlindSpot(t, 1, func(t *testing.T, n *sim.Network, log *simlog.Log) {
		code := func() int {
			return n.Request(subject, http.MethodGet, fmt.Sprintf("/%x/checkpoint", sha256.Sum256([]byte(log.Origin()))), nil).Code
		}
		expectCode(t, code(), http.StatusNotFound)
		expectCode(t, call(n, subject, log.Branch, 0, 100), http.StatusOK)
		for _, disk := range []*kv.Memory{n.Disk(subject).CrashImage(), kv.NewMemory()} {
			n.SetDisk(subject, disk)
			n.Boot(subject)
			n.Within(30*time.Second, "the head is back", func() bool {
				if code() == http.StatusNotFound {
					t.Fatal("the auditor says that it never cosigned")
				}
				return latestCosigned(n, log).Size() == 100
			})
		}
	})
}

func TestABadEmptyTreeOfAStrangerIsNotJudged(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := sim.New(t, 3, 1, sim.Log{Log: simlog.New(simlog.Config{Origin: "example.com/log"}), NoURL: true})
		n.BootAll()
		for origin, want := range map[string]int{"example.com/other": http.StatusNotFound, "example.com/log": http.StatusForbidden} {
			code, _ := addCheckpoint(n, 0, nil, simlog.New(simlog.Config{Origin: origin, Seed: 1}).SignRoot(0, head.Hash{1}, time.Now()).Note)
			expectCode(t, code, want)
		}
	})
}

func TestCosigningResumesWhenALongPollIsCorrected(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 100})
		n := sim.New(t, 3, 1, sim.Log{Log: log})
		n.BootAll()
		for _, poll := range []time.Duration{30 * time.Minute, 2 * time.Second} {
			d := n.Amend(func(spec *directory.Spec) { spec.Timing.Poll = poll })
			if err := n.Node(subject).Env.Directory.Offer(d.Bytes()); err != nil {
				t.Fatal(err)
			}
			time.Sleep(15 * time.Second)
		}
		log.Grow(50)
		n.Within(10*time.Second, "size 150 is cosigned", func() bool { return latestCosigned(n, log).Size() == 150 })
	})
}

func TestNoSmallerTreeIsCosignedAfterAnotherProcessHasPledgedALargerOne(t *testing.T) {
	eachBlindSpot(t, 1, func(t *testing.T, n *sim.Network, log *simlog.Log) {
		expectCode(t, call(n, subject, log.Branch, 0, 1000), http.StatusOK)
		standby := n.Node(subject).Env
		standby.Store = kv.NewMemory()
		book := pledge.NewBook(standby)
		if _, err := book.Recall(t.Context()); err != nil {
			t.Fatal(err)
		}
		if err := book.Make(t.Context(), []pledge.Claim{pledge.ClaimOf(n.Open(log.Sign(2000).Note))}); err != nil {
			t.Fatal(err)
		}
		if call(n, subject, log.Branch, 1000, 1000) == http.StatusOK {
			t.Error("cosigned size 1000 after size 2000")
		}
	})
}

func TestAPledgeBindsThoughItsLastCopyIsOutOfReach(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, log := cosignedWorld(t, 5, false)
		fork := mislead(log)
		n.Crash("relay-4")
		wipe(n, "relay-0", "relay-1", "relay-2", "relay-3", subject)
		expectRefused(t, n, fork, 2*time.Minute)
		if code, text := addCheckpoint(n, 0, nil, fork.Sign(130).Note); code != http.StatusServiceUnavailable || !strings.Contains(text, "relay-4") {
			t.Errorf("got %d %q, which does not name the holder", code, text)
		}
		n.Boot("relay-4")
		expectRefused(t, n, fork, 30*time.Second)
	})
}

func TestAnOldPledgeDoesNotStandInForOneThatIsOutOfReach(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log"})
		n := sim.New(t, 5, 1, sim.Log{Log: log, NoURL: true})
		n.BootAll()
		expectCosigned(t, n, log.Branch, 100)
		backup := n.Disk(subject).CrashImage()
		expectCosigned(t, n, log.Branch, 120)
		n.SetDisk(subject, backup)
		n.Crash("relay-4")
		wipe(n, "relay-0", "relay-1", "relay-2", "relay-3")
		n.Boot(subject)
		expectRefused(t, n, log.Fork("fork", 110), 2*time.Minute)
		n.Boot("relay-4")
		expectCosigned(t, n, log.Branch, 140)
	})
}

func TestANewAuditorCosignsThoughAHolderNeverAnswers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log"})
		n := sim.New(t, 5, 1, sim.Log{Log: log, NoURL: true})
		for _, name := range []string{"relay-0", "relay-1", "relay-2", "relay-3", subject} {
			n.Boot(name)
		}
		expectCosigned(t, n, log.Branch, 100)
		wipe(n, subject)
		expectCosigned(t, n, log.Branch, 120)
	})
}

func TestAPledgeBindsThoughEveryCopyIsLost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, log := cosignedWorld(t, 3, false)
		fork := mislead(log)
		wipe(n, "relay-0", "relay-1", "relay-2", subject)
		time.Sleep(time.Minute)
		if offer(n, fork, 130) {
			t.Fatal("the auditor has cosigned a second branch")
		}
		if problem := n.Status(subject).Problem; !strings.Contains(problem, "give it a new key") {
			t.Errorf("the problem is %q", problem)
		}
		listNewKeys(n, true)
		switchKeys(n, true)
		expectCosigned(t, n, fork, 130)
	})
}

func TestEmptyDisksThatSkipAnEditionVouchForNoKey(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, log := cosignedWorld(t, 3, false)
		fork := mislead(log)
		n.Crash(subject)
		wipe(n, "relay-0", "relay-1", "relay-2")
		time.Sleep(5 * time.Second)
		// For all that these disks know, the key has cosigned under the edition that they skip.
		n.Amend(func(spec *directory.Spec) {
			for i, node := range spec.Nodes {
				if node.Name == subject {
					spec.Nodes[i].Key = hosttest.Node("new "+subject, node.Role).Key
				}
			}
		})
		push(n, func(*directory.Spec) {})
		n.Prepare = func(env *host.Env) { env.Key = hosttest.Key("new " + env.Self) }
		wipe(n, subject)
		expectRefused(t, n, fork, time.Minute)
		if problem := n.Status(subject).Problem; !strings.Contains(problem, "give it a new key") {
			t.Errorf("the problem is %q", problem)
		}
	})
}

func TestAKeyWhoseHoldersSawItListedCosignsWithoutItsMark(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, log := cosignedWorld(t, 3, false)
		listNewKeys(n, false)
		n.Prepare = func(env *host.Env) { env.Key = hosttest.Key("new " + env.Self) }
		wipe(n, subject)
		expectCosigned(t, n, log.Branch, 140)
	})
}

func wipe(n *sim.Network, names ...string) {
	for _, name := range names {
		n.SetDisk(name, kv.NewMemory())
	}
	for _, name := range names {
		n.Boot(name)
	}
}

func TestACrashBeforeThePledgeDoesNotFreezeTheBranch(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log"})
		n := sim.New(t, 3, 1, sim.Log{Log: log, NoURL: true})
		n.BootAll()
		expectCosigned(t, n, log.Branch, 100)
		// This is all that the call for size 111 had done.
		h := n.Open(log.Sign(111).Note)
		n.Node(subject).Auditor.Judge.UseLink(mirror.Link{From: log.Tree(100), To: h, Proof: log.Proof(100, 111)}, true)
		n.Boot(subject)
		expectCosigned(t, n, log.Branch, 150)
		if size := n.Status(subject).Logs[0].Size; size != 150 {
			t.Errorf("size 150 is cosigned, and the branch has size %d", size)
		}
	})
}

func TestAProblemWithHoldersDoesNotLastForALongPoll(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 120})
		n := sim.New(t, 3, 1, sim.Log{Log: log})
		amend(n, func(spec *directory.Spec) { spec.Timing.Poll = time.Minute })
		complains := func() bool { return strings.Contains(n.Status(subject).Problem, "cannot pledge") }
		for _, name := range n.Names(directory.Relay) {
			n.Crash(name)
		}
		log.Grow(10)
		n.Within(5*time.Minute, "the auditor has a problem", complains)
		for _, name := range n.Names(directory.Relay) {
			n.Boot(name)
		}
		n.Within(20*time.Second, "the problem ends", func() bool { return !complains() })
	})
}
