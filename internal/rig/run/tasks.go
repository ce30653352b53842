package run

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
)

// The tasks of a driver. In a run with an agreed start each has its own process, so that a storm
// of clients slows neither the logs nor the observer. The clients' process starts the other two.
const (
	clientsTask  = "clients"
	logsTask     = "logs"
	observerTask = "observer"
	allTasks     = "all"
)

// An order goes to a task on its standard input. The task answers the last with what it has measured.
type order struct {
	// Find has heads for the observer to look for.
	Find [][]byte `json:",omitempty"`
	// EndBy makes this the last order.
	EndBy time.Time `json:",omitzero"`
}

// A child is a task's process.
type child struct {
	name    string
	cmd     *exec.Cmd
	orders  io.WriteCloser
	answer  io.Reader
	sending *crew
	queued  clock.Signal

	mu   sync.Mutex
	find [][]byte
}

// startChild repeats this process's command for a task. That ends when its input does, so it never outlives this one.
func (m *machine) startChild(ctx context.Context, task string) (*child, error) {
	c := &child{name: task, cmd: exec.Command(m.Rig, slices.Insert(slices.Clone(m.Args), 1, "--task="+task)...), queued: clock.NewSignal()}
	c.cmd.Stderr = os.Stderr
	var inErr, outErr error
	c.orders, inErr = c.cmd.StdinPipe()
	c.answer, outErr = c.cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, c.cmd.Start()); err != nil {
		return nil, fmt.Errorf("starting the %s: %w", task, err)
	}
	c.sending = newCrew(ctx)
	c.sending.start(func(ctx context.Context) {
		for c.queued.Wait(ctx, time.Hour) && c.send(time.Time{}) == nil {
		}
	})
	return c, nil
}

// Find never waits for the child, which would make a hand-in look slow.
func (c *child) Find(head []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.find = append(c.find, head)
	c.queued.Raise()
}

func (c *child) send(endBy time.Time) error {
	c.mu.Lock()
	next := order{c.find, endBy}
	c.find = nil
	c.mu.Unlock()
	return json.NewEncoder(c.orders).Encode(next)
}

func (c *child) finish(ctx context.Context, by time.Time) (result measured, err error) {
	defer context.AfterFunc(ctx, func() { _ = c.orders.Close() })() // The answer is then missing.
	c.sending.stop()
	if err = c.send(by); err == nil {
		err = json.NewDecoder(c.answer).Decode(&result)
	}
	if err = errors.Join(err, c.cmd.Wait()); err != nil {
		return result, fmt.Errorf("the process of the %s: %w", c.name, err)
	}
	return result, nil
}

// RunTask is the whole life of a task's process.
func RunTask(ctx context.Context, config Config, task string, orders io.Reader, answer io.Writer) error {
	m, err := newMachine(config, task)
	if err != nil {
		return err
	}
	m.zero = m.Start.Add(m.Plan.Scenario.Warmup.Duration)
	result, err := m.doTask(ctx, orders)
	if err = errors.Join(err, m.closeRecords()); err != nil {
		return err
	}
	return json.NewEncoder(answer).Encode(result)
}

func (m *machine) doTask(ctx context.Context, orders io.Reader) (result measured, err error) {
	ctx, abandon := context.WithCancel(ctx)
	defer abandon()
	var task task
	switch m.task {
	case logsTask:
		task, err = m.serveLogs(ctx)
	case observerTask:
		task = m.startWatching(ctx)
	default:
		err = fmt.Errorf("there is no task %q", m.task)
	}
	if err != nil {
		return result, err
	}
	stage := newCrew(ctx)
	defer stage.stop()
	m.startQuirks(stage)
	m.startLogChanges(stage)
	m.startTraces(stage)
	measure := m.startMeasuring(stage)
	decoder := json.NewDecoder(orders)
	var last order
	for last.EndBy.IsZero() {
		last = order{}
		if err := decoder.Decode(&last); err != nil {
			return result, fmt.Errorf("the %s has lost its driver: %w", m.task, err)
		}
		for _, head := range last.Find {
			m.observer.Load().Find(head)
		}
	}
	go func() {
		_ = decoder.Decode(new(order)) // It returns once the driver is gone.
		abandon()
	}()
	result, err = task.finish(ctx, last.EndBy)
	stage.stop()
	result.add(measure())
	return result, err
}

// A task is the logs or the observer, in this process or another.
type task interface {
	finish(ctx context.Context, by time.Time) (measured, error)
}
