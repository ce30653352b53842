package run

import (
	"errors"
	"net/netip"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/treepollen/internal/rig/hostile"
	"keelstone.example/treepollen/internal/rig/load"
	"keelstone.example/treepollen/internal/rig/observe"
	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/record"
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
			SizeHourAgo: sim.SizeAt(m.epoch.Add(-time.Hour)), SizeAtStart: sim.SizeAt(m.epoch), Transient: !l.Permanent(),
		})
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
