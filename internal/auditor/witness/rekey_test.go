package witness_test

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// push gives a running network its next edition.
func push(n *sim.Network, change func(*directory.Spec)) {
	must.Do(n.Node("relay-0").Env.Directory.Offer(n.Amend(change).Bytes()))
	time.Sleep(3 * time.Second)
}

func listNewKeys(n *sim.Network, overlap bool) {
	push(n, func(spec *directory.Spec) {
		for i, node := range spec.Nodes {
			if node.Role != directory.Auditor {
				continue
			}
			if spec.Nodes[i].Key = hosttest.Node("new "+node.Name, node.Role).Key; overlap {
				spec.Nodes[i].OldKey = node.Key
			}
		}
	})
}

func switchKeys(n *sim.Network, keepsOldKey bool, changes ...func(*host.Env)) {
	n.Prepare = func(env *host.Env) {
		if !strings.HasPrefix(env.Self, "auditor") {
			return
		}
		for _, change := range changes {
			change(env)
		}
		if keepsOldKey {
			env.OldKey = env.Key
		}
		env.Key, env.KeyIsNew = hosttest.Key("new "+env.Self), true
	}
	for _, name := range n.Names(directory.Auditor) {
		n.Boot(name)
	}
}

func pollenSize(n *sim.Network) int64 {
	grain, _ := n.Node("relay-0").Relay.Pollen().Of(n.Directory().Logs().All()[0].ID())
	return grain.Head.Size()
}

func TestANewKeyIsBoundByWhatTheOldOneCosigned(t *testing.T) {
	for name, c := range map[string]struct{ overlap, keepsOldKey, losesDisk bool }{
		"as planned":             {overlap: true, keepsOldKey: true},
		"the overlap has ended":  {keepsOldKey: true},
		"only the new key stays": {overlap: true, losesDisk: true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 100})
				n := sim.New(t, 4, 3, sim.Log{Log: log})
				n.BootAll()
				time.Sleep(5 * time.Second)
				expectCosigned(t, n, log.Branch, 111)
				if listNewKeys(n, c.overlap); c.losesDisk {
					n.SetDisk(subject, kv.NewMemory())
				}
				switchKeys(n, c.keepsOldKey)
				expectRefused(t, n, log.Fork("fork", 110), 20*time.Second)
				if size := latestCosigned(n, log).Size(); size != 111 {
					t.Errorf("the latest cosigned size is %d", size)
				}
				expectCosigned(t, n, log.Branch, 140)
			})
		})
	}
}

func TestANewKeyWaitsForTheLastCopyOfTheOldOnesPledge(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, log := cosignedWorld(t, 5, false)
		n.Crash("relay-4")
		wipe(n, "relay-0", "relay-1", "relay-2", "relay-3")
		fork := mislead(log)
		listNewKeys(n, true)
		switchKeys(n, true)
		expectRefused(t, n, fork, time.Minute)
		if status := n.Status(subject); status.Ready || !strings.Contains(status.Problem, "relay-4") {
			t.Errorf("ready is %t, and the problem is %q", status.Ready, status.Problem)
		}
		n.Boot("relay-4")
		expectRefused(t, n, fork, 30*time.Second)
		expectCosigned(t, n, log.Branch, 140)
	})
}

func TestAKeyWithNoTieToTheOldOneBeginsAnew(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, log := cosignedWorld(t, 4, false)
		other := mislead(log)
		listNewKeys(n, false)
		switchKeys(n, false)
		expectCosigned(t, n, other, 130)
	})
}

type unreachable struct{}

func (unreachable) RoundTrip(*http.Request) (*http.Response, error) {
	return nil, errors.New("the log has shut down")
}

func TestThePollenOfALogThatHasShutDownOutlivesNewKeys(t *testing.T) {
	for name, retired := range map[string]bool{"retired": true, "dark": false} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				n := sim.New(t, 4, 3, sim.Log{Log: simlog.New(simlog.Config{Origin: "example.com/log", Size: 100})})
				n.BootAll()
				n.Within(time.Minute, "there is pollen", func() bool { return pollenSize(n) == 100 })
				push(n, func(spec *directory.Spec) { spec.Logs[0].Retired = retired })
				listNewKeys(n, true)
				switchKeys(n, true, func(env *host.Env) { env.LogClient.Transport = unreachable{} })
				time.Sleep(30 * time.Second)
				if grains := n.Node("relay-0").Relay.Pollen().Grains; len(grains) != 1 || !quorumOf(t, n, 2).Met(grains[0].Head, grains[0].Note) {
					t.Errorf("the pollen is %v", grains)
				}
			})
		})
	}
}

func TestThePollenOfALogThatHasShutDownOutlivesLostKeys(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := sim.New(t, 4, 1, sim.Log{Log: simlog.New(simlog.Config{Origin: "example.com/log", Size: 100})})
		n.BootAll()
		n.Within(time.Minute, "there is pollen", func() bool { return pollenSize(n) == 100 })
		listNewKeys(n, false)
		switchKeys(n, false, func(env *host.Env) { env.LogClient.Transport = unreachable{} })
		if time.Sleep(time.Minute); pollenSize(n) == 0 {
			t.Error("the log has no pollen")
		}
	})
}

func TestAPinAfterATheftNamesTheRemedyThatBringsCosigningBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const origin = "example.com/log"
		log := simlog.New(simlog.Config{Origin: origin, Size: 100})
		stolen := simlog.New(simlog.Config{Origin: origin, Size: 100, KeyOf: "example.com/stolen-key"})
		n := sim.New(t, 4, 1, sim.Log{Log: log})
		n.Amend(func(spec *directory.Spec) { spec.Logs[0].Keys = []string{stolen.Key()} })
		n.BootAll()
		time.Sleep(5 * time.Second)
		expectCosigned(t, n, stolen.Fork("thief", 103), 200)
		push(n, func(spec *directory.Spec) { spec.Logs[0].Keys = nil })
		pinned := n.Open(log.Grow(200).Note)
		push(n, func(spec *directory.Spec) { spec.Logs[0].Pin = fmt.Sprint(300, " ", log.Root(300)) })
		expectRemedy := func(when string) {
			if time.Sleep(time.Minute); !strings.Contains(n.Status(subject).Problem, "give it a new key") {
				t.Errorf("%s the problem is %q", when, n.Status(subject).Problem)
			}
		}
		expectRemedy("after the pin")
		if verdict := n.Verdict(subject, pinned); verdict != api.Consistent {
			t.Errorf("a running auditor calls the pinned head %q", verdict)
		}
		n.Boot(subject)
		expectRemedy("after a restart")
		var stopped error
		if pollenSize(n) != 300 {
			stopped = errors.New("the log has no new pollen until the auditor gets a new key")
		}
		knownbug.Expect(t, "K200", stopped)
		listNewKeys(n, true)
		switchKeys(n, true)
		n.Within(time.Minute, "the true head is the pollen", func() bool { return pollenSize(n) == 300 && n.Status(subject).Problem == "" })
	})
}

func TestAKeyThatIsListedAgainIsBoundByWhatTheOtherCosignedMeanwhile(t *testing.T) {
	for name, redone := range map[string]bool{"undone": false, "undone and redone": true} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 100})
				n := sim.New(t, 4, 3, sim.Log{Log: log})
				n.BootAll()
				time.Sleep(5 * time.Second)
				first := slices.Clone(n.Directory().Spec().Nodes)
				rekey := func() {
					listNewKeys(n, true)
					switchKeys(n, true)
				}
				undo := func() {
					push(n, func(spec *directory.Spec) { spec.Nodes = first })
					n.Prepare = func(env *host.Env) { env.UnlistedKey = hosttest.Node("new "+env.Self, directory.Auditor).Key }
					for _, name := range n.Names(directory.Auditor) {
						n.Boot(name)
					}
				}
				rekey()
				time.Sleep(10 * time.Second)
				last := undo
				if redone {
					undo()
					last = rekey
				}
				expectCosigned(t, n, log.Branch, 111)
				last()
				expectRefused(t, n, log.Fork("fork", 110), 20*time.Second)
				expectCosigned(t, n, log.Branch, 140)
			})
		})
	}
}

func TestNewDisksCopyTheOldKeysPledgeDuringAnOverlap(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, log := cosignedWorld(t, 4, false)
		fork := mislead(log)
		listNewKeys(n, true)
		for _, name := range n.Names(directory.Relay) {
			wipe(n, name)
			time.Sleep(30 * time.Second)
		}
		switchKeys(n, true)
		expectRefused(t, n, fork, 30*time.Second)
		expectCosigned(t, n, log.Branch, 140)
	})
}

func TestPollenBelowAWitnessedHeadOutlivesNewKeys(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 100})
		n := sim.New(t, 4, 1, sim.Log{Log: log})
		n.BootAll()
		n.Within(time.Minute, "there is pollen", func() bool { return pollenSize(n) == 100 })
		expectCosigned(t, n, log.Branch, 111)
		passed := clock.Now()
		n.Boot(subject)
		time.Sleep(time.Minute)
		listNewKeys(n, true)
		switchKeys(n, true)
		if time.Sleep(time.Minute); pollenSize(n) != 100 {
			t.Fatalf("the pollen has size %d", pollenSize(n))
		}
		words := strings.Fields(string(n.Node("relay-0").Relay.Pollen().Grains[0].Note))
		signature := must.Get(base64.StdEncoding.DecodeString(words[len(words)-1]))
		if at := time.Unix(int64(binary.BigEndian.Uint64(signature[4:])), 0); at.After(passed) || passed.Sub(at) > time.Minute {
			t.Errorf("it is cosigned as the largest at %v, and was passed at %v", at, passed)
		}
	})
}

func TestANewKeyWithNoOverlapLetsAnOutvotedAuditorCosignAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 100})
		n := sim.New(t, 4, 3, sim.Log{Log: log})
		n.BootAll()
		time.Sleep(10 * time.Second)
		expectCosigned(t, n, log.Fork("victim", 100), 200)
		log.Grow(200)
		n.Within(time.Minute, "it names the remedy", func() bool { return strings.Contains(n.Status(subject).Problem, "new key with no overlap") })
		listNewKeys(n, false)
		switchKeys(n, false)
		time.Sleep(time.Minute)
		expectCosigned(t, n, log.Branch, log.Grow(50).Size)
		if problem := n.Status(subject).Problem; problem != "" {
			t.Errorf("its problem is %q", problem)
		}
	})
}
