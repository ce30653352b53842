package witness_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

const subject = "auditor-0"

// cosignedWorld is a network whose only auditor has cosigned size 120 and then lost its disk.
func cosignedWorld(t *testing.T, relays int, noURL bool) (*sim.Network, *simlog.Log) {
	log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 120})
	n := sim.New(t, relays, 1, sim.Log{Log: log, NoURL: noURL})
	n.BootAll()
	expectCosigned(t, n, log.Branch, 120)
	time.Sleep(time.Second)
	n.SetDisk(subject, kv.NewMemory())
	return n, log
}

// offer calls the witness as a log does, and reports whether it cosigned.
func offer(n *sim.Network, branch *simlog.Branch, size int64) bool {
	note := branch.Sign(size).Note
	code, body := addCheckpoint(n, 0, nil, note)
	var old int64
	if _, err := fmt.Sscan(body, &old); code == http.StatusConflict && err == nil && old <= size {
		code, _ = addCheckpoint(n, old, branch.Proof(old, size), note)
	}
	return code == http.StatusOK
}

func expectCosigned(t *testing.T, n *sim.Network, branch *simlog.Branch, size int64) {
	t.Helper()
	n.Within(time.Minute, fmt.Sprintf("size %d is cosigned", size), func() bool { return offer(n, branch, size) })
}

func expectRefused(t *testing.T, n *sim.Network, fork *simlog.Branch, span time.Duration) {
	t.Helper()
	for start := time.Now(); time.Since(start) < span; time.Sleep(500 * time.Millisecond) {
		if offer(n, fork, 130) {
			t.Fatalf("cosigned the fork after %v", time.Since(start))
		}
	}
}

// amend changes the directory while the auditor is down, and restarts every node.
func amend(n *sim.Network, change func(*directory.Spec)) {
	n.Amend(change)
	n.BootAll()
}

func TestPledgeOutlivesTheLogsKey(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, _ := cosignedWorld(t, 4, true)
		// Another seed gives another key, and another history.
		successor := simlog.New(simlog.Config{Origin: "example.com/log", Size: 130, Seed: 1})
		amend(n, func(spec *directory.Spec) { spec.Logs[0].Key = successor.Key() })
		expectRefused(t, n, successor.Branch, time.Minute)
	})
}

func TestCosigningGoesOnUnderANewKey(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const origin = "example.com/log"
		before := simlog.New(simlog.Config{Origin: origin, Size: 120, KeyOf: "example.com/old-key"})
		after := simlog.New(simlog.Config{Origin: origin, Size: 100_000})
		n := sim.New(t, 4, 1, sim.Log{Log: after})
		n.Amend(func(spec *directory.Spec) { spec.Logs[0].Key = before.Key() })
		n.BootAll()
		expectCosigned(t, n, before.Branch, 120)
		n.SetDisk(subject, kv.NewMemory())
		amend(n, func(spec *directory.Spec) { spec.Logs[0].Key = after.Key() })
		n.Within(time.Minute, "the polled head is cosigned unasked", func() bool { return latestCosigned(n, after).Size() == 100_000 })
	})
}

// mislead starts the auditor's new mirror on a fork, so that only the pledge can
// make it refuse.
func mislead(log *simlog.Log) *simlog.Branch {
	fork := log.Fork("fork", 110).Lead(10)
	log.Show(fork, subject)
	return fork
}

func TestPledgeIsFoundAfterAllHoldersHaveChanged(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, log := cosignedWorld(t, 5, false)
		newcomers, fork := displacers(n), mislead(log)
		amend(n, func(spec *directory.Spec) {
			for i := 1; i <= 4; i++ {
				spec.Nodes = append(spec.Nodes, hosttest.Node(fmt.Sprintf("auditor-%d", i), directory.Auditor))
			}
			spec.Nodes = append(spec.Nodes, newcomers...)
		})
		expectRefused(t, n, fork, 30*time.Second)
	})
}

// displacers finds five relays that come before all the old ones on the auditor's ring.
func displacers(n *sim.Network) (found []directory.Node) {
	spec, old := n.Directory().Spec(), n.Names(directory.Relay)
	for i := range 300 {
		spec.Nodes = append(spec.Nodes, hosttest.Node(fmt.Sprintf("newcomer-%d", i), directory.Relay))
	}
	d, err := directory.Sign(spec, hosttest.Key("anyone"))
	if err != nil {
		panic(err)
	}
	found = slices.Clone(d.After(subject, directory.Relay)[:5])
	if slices.ContainsFunc(found, func(node directory.Node) bool { return slices.Contains(old, node.Name) }) {
		panic("an old holder is still among the first five")
	}
	return found
}

func TestWipedHoldersDoNotOutvoteASlowOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, log := cosignedWorld(t, 3, false)
		fork := mislead(log)
		n.Crash("relay-2")
		for _, name := range []string{"relay-0", "relay-1"} {
			n.SetDisk(name, kv.NewMemory())
			n.Boot(name)
		}
		n.Boot(subject)
		expectRefused(t, n, fork, 10*time.Second)
		n.Boot("relay-2")
		expectRefused(t, n, fork, time.Minute)
	})
}

func TestOldDiskDoesNotStopCosigning(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log"})
		n := sim.New(t, 3, 1, sim.Log{Log: log, NoURL: true})
		n.BootAll()
		expectCosigned(t, n, log.Branch, 100)
		backup := n.Disk(subject).CrashImage()
		expectCosigned(t, n, log.Branch, 120)
		n.Crash(subject)
		time.Sleep(150 * time.Minute) // The link from 100 to 120 leaves the feeds.
		n.SetDisk(subject, backup)
		n.Boot(subject)
		expectRefused(t, n, log.Fork("fork", 110), 10*time.Second)
		expectCosigned(t, n, log.Branch, 140)
	})
}
