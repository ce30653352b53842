package scenarios_test

import (
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/semaphore"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/scenario"
)

// coresPerRun is what the small scenarios are written for. journal/ci-time.md has what each uses.
const coresPerRun = 2

// coresFor doubles that for a large network, and for limits of a few seconds. On too few cores even
// a sound product misses deadlines, which would also pass for a sabotage's doing.
func coresFor(name string) int {
	s := must.Get(scenario.Read(pathOf(name)))
	if want := s.Expect; s.Network.Relays >= 60 || want.AckWithin.Duration+want.Exposure.Duration+want.Held.Duration+want.AfterHeal.Duration > 0 {
		return 2 * coresPerRun
	}
	return coresPerRun
}

// cores are those that one run has to itself, by number. None means the whole machine.
type cores []string

var wholeMachine cores

func (c cores) command(t *testing.T, args ...string) *exec.Cmd {
	if len(c) > 0 {
		args = slices.Concat([]string{"taskset", "-c", strings.Join(c, ",")}, args)
	}
	return exec.CommandContext(t.Context(), args[0], args[1:]...)
}

type corePool struct {
	turns *semaphore.Weighted
	free  chan string
}

var pool = sync.OnceValue(func() corePool {
	p := corePool{semaphore.NewWeighted(int64(runtime.NumCPU())), make(chan string, runtime.NumCPU())}
	for _, core := range must.Get(must.Get(procfs.Self()).NewStatus()).CpusAllowedList[:runtime.NumCPU()] {
		p.free <- strconv.FormatUint(core, 10)
	}
	return p
})

// takeCores waits until count cores are free, or all that there are.
func takeCores(t *testing.T, count int) cores {
	taken := make(cores, min(count, runtime.NumCPU()))
	must.Do(pool().turns.Acquire(t.Context(), int64(len(taken))))
	for i := range taken {
		taken[i] = <-pool().free
	}
	return taken
}

func (c cores) giveBack() {
	for _, core := range c {
		pool().free <- core
	}
	pool().turns.Release(int64(len(c)))
}

// A queue runs subtests side by side, each on cores and a loopback address of its own. Unlike parallel
// subtests they start in order, and their times leave out the wait.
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

func (q *queue) run(name string, count int, test func(*testing.T, cores)) {
	own := takeCores(q.t, count)
	q.Go(func() {
		defer own.giveBack()
		q.t.Run(name, func(t *testing.T) { test(t, own) })
	})
}

// runAndLogCost shows how near a run comes to filling its cores.
func runAndLogCost(t *testing.T, cmd *exec.Cmd) error {
	t.Helper()
	start := time.Now()
	err := cmd.Run()
	if state := cmd.ProcessState; state != nil {
		t.Logf("COST: %.1f cores", (state.UserTime()+state.SystemTime()).Seconds()/time.Since(start).Seconds())
	}
	return err
}
