package witness_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

// The log shows each life of the auditor one of two branches, and calls it with
// both, while disks are lost and restored and the directory grows.
func TestRandomFaultsNeverSplitTheCosignatures(t *testing.T) {
	seeds := uint64(1)
	if os.Getenv("TREEPOLLEN_LONG") == "1" {
		seeds = 8
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) { runRandomFaults(t, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func runRandomFaults(t *testing.T, random *rand.Rand) {
	log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 200})
	branches := []*simlog.Branch{log.Branch, log.Fork("fork", 100)}
	n := sim.New(t, 5, 1, sim.Log{Log: log})
	n.BootAll()
	expectCosigned(t, n, log.Branch, 200)
	backups, cosigned := []*kv.Memory{kv.NewMemory()}, 0
	for step := range 40 {
		relays := n.Names(directory.Relay)
		relay := relays[random.IntN(len(relays))]
		switch random.IntN(6) {
		case 0:
			backups = append(backups, n.Disk(subject).CrashImage())
		case 1, 2:
			log.Show(branches[random.IntN(2)], subject)
			n.SetDisk(subject, backups[random.IntN(len(backups))].CrashImage())
			n.Boot(subject)
		case 3:
			n.Crash(relay)
			time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond)
			n.Boot(relay)
		case 4:
			n.SetDisk("relay-0", kv.NewMemory())
			n.Boot("relay-0")
		case 5:
			name := fmt.Sprintf("newcomer-%d", step)
			d := n.Amend(func(spec *directory.Spec) { spec.Nodes = append(spec.Nodes, hosttest.Node(name, directory.Relay)) })
			_ = n.Node(relay).Env.Directory.Offer(d.Bytes())
			n.Boot(name)
		}
		time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond)
		size := log.Grow(10).Size
		if offer(n, branches[1], size) {
			t.Fatalf("step %d: cosigned the fork", step)
		}
		if offer(n, log.Branch, size) {
			cosigned++
		}
		if h := latestCosigned(n, log); !h.IsZero() && h.Tree() != log.Tree(h.Size()) {
			t.Fatalf("step %d: cosigned the fork unasked", step)
		}
	}
	if cosigned == 0 {
		t.Error("the auditor cosigned nothing, so the run shows nothing")
	}
}
