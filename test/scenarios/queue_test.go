package scenarios_test

import (
	"math"
	"os/exec"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/scenario"
)

// coresFor gives a run about half as much again as it uses (journal/ci-time.md). On too few cores even
// a sound product misses deadlines, which would also pass for a sabotage's doing.
func coresFor(name string) int {
	const handInsOfFirstCore, idleRelaysPerCore, floodedHeadsPerCore = 50, 30, 1000
	s := must.Get(scenario.Read(pathOf(name)))
	cores := 1 + math.Ceil(math.Sqrt(s.Load.PeakRate()/handInsOfFirstCore)) // More hand-ins share their frames and syncs.
	for _, flood := range s.Floods {
		cores += math.Ceil(flood.Rate / floodedHeadsPerCore)
	}
	return int(cores) + s.Network.Relays/idleRelaysPerCore
}

var freeCores = semaphore.NewWeighted(int64(runtime.NumCPU()))

// A queue runs subtests side by side, as far as there are cores. Unlike parallel subtests they start
// in order, and their times leave out the wait. Each run has a loopback address of its own.
type queue struct {
	t *testing.T
	sync.WaitGroup
}

// newQueue returns once the tests that need the whole machine have ended.
func newQueue(t *testing.T) *queue {
	t.Helper()
	requireLong(t)
	t.Parallel()
	return &queue{t: t}
}

func (q *queue) run(name string, cores int, test func(*testing.T)) {
	need := int64(min(cores, runtime.NumCPU()))
	must.Do(freeCores.Acquire(q.t.Context(), need))
	q.Go(func() {
		defer freeCores.Release(need)
		q.t.Run(name, test)
	})
}

// runAndLogCost shows whether coresFor is still right.
func runAndLogCost(t *testing.T, cmd *exec.Cmd) error {
	t.Helper()
	start := time.Now()
	err := cmd.Run()
	if state := cmd.ProcessState; state != nil {
		t.Logf("COST: %.1f cores", (state.UserTime()+state.SystemTime()).Seconds()/time.Since(start).Seconds())
	}
	return err
}
