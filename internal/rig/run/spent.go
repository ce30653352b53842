package run

import (
	"context"
	"maps"
	"os"

	"keelstone.example/treepollen/internal/rig/procstat"
	"keelstone.example/treepollen/internal/rig/report"
	"keelstone.example/treepollen/internal/rig/timeline"
)

// measured is what one of a machine's processes adds to its part.
type measured struct {
	Spent   report.Spent
	Rig     []timeline.Process
	Forgers map[string][]string
}

func (m *measured) add(more measured) {
	if m.Forgers == nil {
		m.Forgers = map[string][]string{}
	}
	m.Spent.Add(1, more.Spent)
	m.Rig = append(m.Rig, more.Rig...)
	maps.Copy(m.Forgers, more.Forgers)
}

func (m *machine) schedule() timeline.Schedule {
	return timeline.Cut(m.zero, m.Plan.Scenario.Duration.Duration)
}

// startMeasuring notes what the duration takes of this process. Call the result once the crew has stopped.
func (m *machine) startMeasuring(c *crew) func() measured {
	var result measured
	c.start(func(ctx context.Context) {
		if m.until(ctx, 0) {
			result.Spent.Add(-1, m.spentSoFar())
			m.until(ctx, m.Plan.Scenario.Duration.Duration)
			result.Spent.Add(1, m.spentSoFar())
		}
	})
	if m.isDriver() {
		c.start(func(ctx context.Context) {
			result.Rig = append(result.Rig, m.schedule().WatchSelf(ctx, m.task, m.Plan.Machines[m.Machine].Host))
		})
	}
	return func() measured { return result }
}

func (m *machine) spentSoFar() (spent report.Spent) {
	self, _ := procstat.ReadTimes(os.Getpid()) // without /proc, no node has figures either
	spent.CPU = self.CPU()
	if m.clients != nil {
		spent.ClientBytes = m.clients.Bytes()
	}
	if observer := m.observer.Load(); observer != nil {
		spent.Polls, spent.LookUps = observer.Requests()
	}
	for _, a := range m.askers {
		for _, requests := range a.summary().Requests {
			spent.LogRequests += int64(requests)
		}
	}
	return spent
}
