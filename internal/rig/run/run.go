// Package run carries out one machine's part of a plan, and leaves its record in a folder.
//
// A run on one machine is the case in which that machine has every job. It differs in
// that it begins when the nodes are ready, instead of at an agreed time.
package run

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/rig/fleet"
	"keelstone.example/treepollen/internal/rig/load"
	"keelstone.example/treepollen/internal/rig/observe"
	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/report"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/rig/timeline"
)

const readyLimit = 2 * time.Minute

// Linger is how long nodes and logs stay up after the settling time, for other machines' last look at them.
// That look takes longer in a large network.
func Linger(p *plan.Plan) time.Duration {
	return min(max(20*time.Second, time.Duration(len(p.Nodes))*time.Second/8), time.Minute)
}

// Config says which part to carry out.
type Config struct {
	Plan    *plan.Plan
	Machine int
	Start   time.Time // when the warm-up begins; zero if this machine is the only one
	Data    string    // for the nodes' folders
	Out     string    // for the record
	Stores  string    // if set, keeps the pages of the scenario's history, for later runs
	Rig     string    // the pollenrig binary
	Args    []string  // with which Rig was started, beginning with "run"
	Product string    // the treepollen binary, if nodes are to run that
	// WholeSettle keeps the run going even if nothing is left to wait for.
	WholeSettle bool
	Log         *slog.Logger

	// See fleet.Config for these.
	OwnCores  bool
	ProfileAt []time.Duration
}

type machine struct {
	Config
	task     string    // of this process
	epoch    time.Time // when the run began
	past     history
	zero     time.Time // the end of the warm-up
	logs     map[*plan.Log]*simlog.Log
	records  []*record.Writer
	fleet    *fleet.Fleet
	clients  *load.Clients
	part     report.Part
	suspects suspects
	askers   []*askers
	measured measured
	// watch is set at a driver, and observer in the process that observes.
	watch    atomic.Pointer[watch]
	observer atomic.Pointer[observe.Observer]

	acknowledgements acknowledgements
	// rolling counts the faults in turn that are not yet through all their nodes.
	rolling atomic.Int32
	// earlyEnd is set once it is known that the run needs less than its settling time.
	earlyEnd atomic.Pointer[time.Time]
}

func newMachine(config Config, task string) (*machine, error) {
	m := &machine{Config: config, task: task, epoch: config.Start, logs: map[*plan.Log]*simlog.Log{}, part: report.NewPart(config.Plan, config.Machine)}
	if m.alone() {
		m.epoch, m.task = time.Now(), allTasks
	}
	var err error
	if m.past, err = readPast(m.Plan.Scenario, m.Stores, m.epoch); err != nil {
		return nil, err
	}
	m.part.Epoch = m.past.Epoch
	m.simulateLogs()
	return m, m.openRecords()
}

// Run returns an error only if the part could not be carried out. What the record shows is for
// package report to say.
func Run(ctx context.Context, config Config) error {
	m, err := newMachine(config, clientsTask)
	if err != nil {
		return err
	}
	logs, err := m.startLogs(ctx)
	if err == nil {
		err = m.runNodes(ctx)
		if logs != nil {
			err = errors.Join(err, m.finish(ctx, logs, time.Now()))
		}
	}
	if err = errors.Join(err, m.closeRecords()); err != nil {
		return err
	}
	m.part.Spent, m.part.Rig, m.part.Forgers = m.measured.Spent, m.measured.Rig, m.measured.Forgers
	return m.part.Write(m.Out)
}

func (m *machine) runNodes(ctx context.Context) error {
	almanac, err := m.bindPast(ctx)
	if err != nil {
		return err
	}
	filled, err := m.fillStore()
	if err != nil {
		return err
	}
	m.declare()
	m.fleet, err = fleet.Start(fleet.Config{
		Plan: m.Plan, Machine: m.Machine, Data: m.Data, Almanac: almanac, Stored: filled, Out: m.Out,
		Epoch: m.past.Epoch, Began: m.epoch, Rig: m.Rig, Product: m.Product, OwnCores: m.OwnCores, ProfileAt: m.ProfileAt,
	})
	if err != nil {
		return err
	}
	if err = m.fixZero(ctx); err == nil {
		err = m.play(ctx)
	}
	if m.part.Usage = m.fleet.Stop(); err == nil && m.Plan.TakesCensus() {
		m.part.Census, err = m.fleet.TakeCensus(m.part.Until.Add(-copyTime))
	}
	if err == nil && m.Plan.Scenario.Expect.Signatures > 0 {
		m.part.Signatures, err = m.fleet.FindSignatures(m.acknowledgements.heads)
	}
	if err != nil {
		return err
	}
	return m.scanDisks()
}

// copyTime is how long a head may be on its way to its holders.
const copyTime = 10 * time.Second

func (m *machine) alone() bool    { return m.Start.IsZero() }
func (m *machine) isDriver() bool { return slices.Contains(m.Plan.Drivers, m.Machine) }

func (m *machine) servesLogs() bool { return m.task == allTasks || m.task == logsTask }

// isMine reports whether the i-th of some chores falls to this driver.
func (m *machine) isMine(i int) bool { return m.Plan.Drivers[i%len(m.Plan.Drivers)] == m.Machine }

// leads is true of one machine, which does what must be done only once.
func (m *machine) leads() bool { return m.Plan.Drivers[0] == m.Machine }

func (m *machine) fixZero(ctx context.Context) error {
	start := m.Start
	if m.alone() {
		ready, cancel := context.WithTimeout(ctx, readyLimit)
		defer cancel()
		if err := m.fleet.WaitReady(ready); err != nil {
			return err
		}
		start = time.Now()
		m.Log.Info("nodes are ready", "nodes", len(m.Plan.Nodes), "after", time.Since(m.epoch).Round(time.Millisecond))
	}
	m.zero = start.Add(m.Plan.Scenario.Warmup.Duration)
	m.part.Until = m.zero.Add(m.Plan.Scenario.Duration.Duration)
	if time.Now().After(m.end().Add(Linger(m.Plan))) {
		return fmt.Errorf("the run that starts at %v is over", start)
	}
	if m.isDriver() && time.Now().After(m.zero.Add(time.Second)) {
		return errors.New("a driver must be started before the warm-up ends")
	}
	return nil
}

// until waits for a moment of the plan, and reports whether the run is still on.
func (m *machine) until(ctx context.Context, at time.Duration) bool {
	return clock.Sleep(ctx, time.Until(m.zero.Add(at)))
}

// A crew is goroutines that are stopped together.
type crew struct {
	ctx    context.Context
	cancel context.CancelFunc
	all    sync.WaitGroup
}

func newCrew(ctx context.Context) *crew {
	c := new(crew)
	c.ctx, c.cancel = context.WithCancel(ctx)
	return c
}

func (c *crew) start(job func(context.Context)) { c.all.Go(func() { job(c.ctx) }) }

func (c *crew) stop() {
	c.cancel()
	c.all.Wait()
}

func (m *machine) play(ctx context.Context) error {
	clients := load.Config{Plan: m.Plan, Machine: m.Machine, Logs: m.logs, Records: m.records, Zero: m.zero, Acknowledged: m.acknowledged}
	if listen, _ := m.Plan.SpanPort(m.Machine); listen != "" {
		clients.Pass = m.passSpan
	}
	m.clients = load.New(clients)
	defer m.clients.Close()
	stage := newCrew(ctx)
	measure := m.startMeasuring(stage)
	var host timeline.Machine
	var distance time.Duration
	defer func() {
		stage.stop()
		m.measured.add(measure())
		m.part.Hosts, m.part.Limits.RoundTrip = []timeline.Machine{host}, distance
	}()
	stage.start(func(ctx context.Context) { m.fleet.Run(ctx, m.zero) })
	stage.start(func(ctx context.Context) {
		host = m.schedule().WatchMachine(ctx, m.Machine, m.Plan.Machines[m.Machine].Host)
	})
	stage.start(m.keepPulse)
	stage.start(m.probeSuspects)
	m.startForks(stage)
	m.startTraces(stage)
	m.startLogChanges(stage)
	m.startQuirks(stage)
	if m.leads() {
		m.startFaultRecords(stage)
		stage.start(m.issueDirectories)
		stage.start(m.makeRollCalls)
		stage.start(func(ctx context.Context) { distance = m.longestRoundTrip(ctx) })
	}
	work := m.settle
	if m.isDriver() {
		work = m.drive
	}
	if err := work(ctx); err != nil {
		return err
	}
	if m.rolling.Load() > 0 {
		m.part.Troubles = append(m.part.Troubles, "a fault in turn did not get through its nodes")
	}
	if !m.alone() {
		clock.Sleep(ctx, time.Until(m.end().Add(Linger(m.Plan))))
	}
	return context.Cause(ctx)
}
