package run

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/procs"
	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/scenario"
)

// startFaultRecords records the timed faults of all machines, since theirs may lose their records.
func (m *machine) startFaultRecords(c *crew) {
	for _, f := range m.Plan.Faults {
		c.start(func(ctx context.Context) { m.recordFault(ctx, f, m.zero.Add(f.At)) })
	}
	for _, f := range m.Plan.Rolls {
		m.rolling.Add(1)
		c.start(func(ctx context.Context) { m.roll(ctx, c, f) })
	}
	for _, n := range m.Plan.Nodes {
		if n.Joins != plan.Always {
			m.noteFault(n, record.Down, m.epoch, m.zero.Add(n.Joins))
		}
		if n.Leaves != plan.Never {
			m.noteFault(n, record.Down, m.zero.Add(n.Leaves), time.Time{})
		}
	}
	for _, l := range m.Plan.Logs {
		if l.Leaves != plan.Never {
			m.records[0].Log(record.Log{Origin: l.Origin, Left: m.zero.Add(l.Leaves)})
		}
	}
}

// roll strikes one node after the other, as an operator does who trusts /readyz and waits for nothing else.
func (m *machine) roll(ctx context.Context, c *crew, all plan.Fault) {
	if !m.until(ctx, all.At) {
		return
	}
	for _, n := range all.Nodes {
		one, now := all, time.Now()
		one.Nodes = []*plan.Node{n}
		c.start(func(ctx context.Context) { m.recordFault(ctx, one, now) })
		if m.fleet.Strike(ctx, one, now); procs.WaitReady(ctx, n.URL) != nil {
			return
		}
	}
	m.rolling.Add(-1)
}

func (m *machine) auditorsThatLoseDisks() int {
	losers := map[string]bool{}
	for _, f := range m.Plan.Faults {
		for _, n := range f.Nodes {
			if n.Role == record.Auditor && plan.LosesData(f.Kind) {
				losers[n.Name] = true
			}
		}
	}
	return len(losers)
}

// noteFault takes a zero to for a fault that is not over. Whoever notes its end sees to the probes.
func (m *machine) noteFault(n *plan.Node, kind record.FaultKind, from, to time.Time) {
	m.records[0].Fault(record.Fault{Node: n.Name, Kind: kind, From: from, To: to})
	m.suspects.add(n, to)
}

func (m *machine) recordFault(ctx context.Context, f plan.Fault, from time.Time) {
	if !clock.Sleep(ctx, time.Until(from)) {
		return
	}
	m.Log.Info("fault", "what", f.String())
	write := func(to time.Time) {
		nodes, kinds := m.meaningOf(f)
		for _, n := range nodes {
			for _, kind := range kinds {
				m.noteFault(n, kind, from, to)
			}
		}
	}
	write(time.Time{})
	if clock.Sleep(ctx, f.For-time.Since(from)) {
		write(time.Now())
	}
}

// meaningOf says what a fault excuses, and of whom.
func (m *machine) meaningOf(f plan.Fault) ([]*plan.Node, []record.FaultKind) {
	switch {
	case f.Kind == scenario.SlowLink, f.OfLinks() && len(f.Nodes)+len(f.From) < len(m.Plan.Nodes):
		return f.Nodes, []record.FaultKind{record.Hindered}
	case f.OfLinks() && len(f.Nodes) > len(f.From):
		return f.From, []record.FaultKind{record.Cut}
	case f.OfLinks():
		return f.Nodes, []record.FaultKind{record.Cut}
	case plan.LosesData(f.Kind):
		return f.Nodes, []record.FaultKind{record.Down, record.DiskLost}
	case f.Kind == scenario.Pause:
		return f.Nodes, []record.FaultKind{record.Paused}
	case scenario.FailsTheDisk(f.Kind): // a node may stop, and so forget what it has not acknowledged
		return f.Nodes, []record.FaultKind{record.Paused, record.Stopping}
	case f.Kind == scenario.ClockStep:
		return f.Nodes, []record.FaultKind{record.ClockWrong}
	}
	return f.Nodes, []record.FaultKind{record.Down}
}

// keepPulse touches a file every second. If the machine is stopped from outside and started again,
// that tells from when its nodes were down.
func (m *machine) keepPulse(ctx context.Context) {
	path := filepath.Join(m.Out, fmt.Sprintf("machine-%d.pulse", m.Machine))
	if last, err := os.Stat(path); err == nil && last.ModTime().After(m.epoch) {
		m.Log.Info("carrying on", "down_for", time.Since(last.ModTime()).Round(time.Second))
		for _, n := range m.Plan.Nodes {
			if n.Machine == m.Machine {
				m.noteFault(n, record.Down, last.ModTime(), time.Now())
			}
		}
	}
	for alive := !m.alone(); alive; alive = clock.Sleep(ctx, time.Second) {
		if err := os.WriteFile(path, []byte("\n"), 0o600); err != nil {
			m.Log.Error("no pulse", "err", err)
		}
	}
}
