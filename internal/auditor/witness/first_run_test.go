package witness_test

import (
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
)

func TestARunThatPledgedNothingLeavesTheKeyNew(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log"})
		n := sim.New(t, 5, 1, sim.Log{Log: log, NoURL: true})
		n.Boot(subject)
		time.Sleep(3 * time.Second)
		n.Crash(subject)
		for _, name := range []string{"relay-0", "relay-1", "relay-2", "relay-3", subject} {
			n.Boot(name)
		}
		expectCosigned(t, n, log.Branch, 100)
	})
}

func TestAWaitForTheLastCopyOfAPledgeShowsAsAProblem(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, _ := cosignedWorld(t, 5, false)
		n.Crash("relay-4")
		wipe(n, "relay-0", "relay-1", "relay-2", "relay-3", subject)
		time.Sleep(time.Minute)
		if problem := n.Status(subject).Problem; !strings.Contains(problem, "pledge") || !strings.Contains(problem, "relay-4") {
			t.Errorf("the problem is %q", problem)
		}
		n.Boot("relay-4")
		n.Within(time.Minute, "the problem ends", func() bool { return n.Status(subject).Problem == "" })
	})
}
