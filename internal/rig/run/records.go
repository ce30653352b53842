package run

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/rig/hostile"
	"keelstone.example/treepollen/internal/rig/load"
	"keelstone.example/treepollen/internal/rig/observe"
	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/scenario"
)

func (m *machine) openRecords() error {
	count := 1
	if m.isDriver() {
		count += int(m.Plan.Scenario.Load.PeakRate()) / len(m.Plan.Drivers) / load.RatePerRecord
	}
	for range count {
		w, err := record.Create(m.Out)
		if err != nil {
			return err
		}
		m.records = append(m.records, w)
	}
	return nil
}

func (m *machine) eachRecord(do func(*record.Writer) error) (err error) {
	for _, w := range m.records {
		err = errors.Join(err, do(w))
	}
	return err
}

func (m *machine) flushRecords() error { return m.eachRecord((*record.Writer).Flush) }
func (m *machine) closeRecords() error { return m.eachRecord((*record.Writer).Close) }

func recordOf(n *plan.Node) record.Node {
	return record.Node{Name: n.Name, Role: string(n.Role), URL: n.URL, Key: n.Key, Malicious: n.Malicious != nil}
}

// leastQuorum is the documented default for the directory with the fewest auditors.
func (m *machine) leastQuorum() int {
	quorum := 3
	for _, edition := range m.Plan.Editions {
		quorum = min(quorum, len(edition.Directory.Auditors())/2+1)
	}
	return quorum
}

func (m *machine) declare() {
	if !m.leads() {
		return
	}
	for _, n := range m.Plan.Nodes {
		m.records[0].Node(recordOf(n))
	}
	for _, l := range m.Plan.Logs {
		sim := m.logs[l]
		m.records[0].Log(record.Log{
			Origin: l.Origin, Keys: []string{sim.Key()}, HeadsPerHour: l.HeadsPerHour, Quorum: m.leastQuorum(),
			SizeHourAgo: sim.SizeAt(m.epoch.Add(-time.Hour)), Transient: !l.Permanent(),
		})
	}
}

// startFaultRecords records the timed faults of all machines, since theirs may lose their records.
func (m *machine) startFaultRecords(c *crew) {
	for _, f := range m.Plan.Faults {
		c.start(func(ctx context.Context) { m.recordFault(ctx, f, m.zero.Add(f.At)) })
	}
	for _, n := range m.Plan.Nodes {
		if n.Joins != plan.Always {
			m.records[0].Fault(record.Fault{Node: n.Name, Kind: record.Down, From: m.epoch, To: m.zero.Add(n.Joins)})
		}
		if n.Leaves != plan.Never {
			m.records[0].Fault(record.Fault{Node: n.Name, Kind: record.Down, From: m.zero.Add(n.Leaves)})
		}
	}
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
				m.records[0].Fault(record.Fault{Node: n.Name, Kind: kind, From: from, To: to})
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
	case f.IsPartition() && len(f.Nodes)+len(f.From) < len(m.Plan.Nodes):
		return f.Nodes, []record.FaultKind{record.Hindered}
	case f.IsPartition() && len(f.Nodes) > len(f.From):
		return f.From, []record.FaultKind{record.Cut}
	case f.IsPartition():
		return f.Nodes, []record.FaultKind{record.Cut}
	case plan.LosesData(f.Kind):
		return f.Nodes, []record.FaultKind{record.Down, record.DiskLost}
	case f.Kind == scenario.Pause || f.Kind == scenario.FullDisk:
		return f.Nodes, []record.FaultKind{record.Paused}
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
				m.records[0].Fault(record.Fault{Node: n.Name, Kind: record.Down, From: last.ModTime(), To: time.Now()})
			}
		}
	}
	for alive := !m.alone(); alive; alive = clock.Sleep(ctx, time.Second) {
		if err := os.WriteFile(path, []byte("\n"), 0o600); err != nil {
			m.Log.Error("no pulse", "err", err)
		}
	}
}

// scanDisks searches what the nodes wrote for client addresses and for heads that they had to refuse.
func (m *machine) scanDisks() error {
	needles := observe.Needles{Heads: load.BadHeads(m.logs[m.Plan.Logs[0]])[:2], Clients: []netip.Prefix{load.Addresses}}
	for _, log := range m.logs {
		needles.Heads = append(needles.Heads, hostile.Forgeries(log)...)
	}
	var scans errgroup.Group
	scans.SetLimit(min(8, runtime.GOMAXPROCS(0)))
	for name, paths := range m.fleet.Files() {
		scans.Go(func() error { return observe.Scan(m.records[0], name, needles, paths...) })
	}
	return scans.Wait()
}
