package run

import (
	"crypto/ed25519"
	"errors"
	"math"
	"net/netip"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/rig/hostile"
	"keelstone.example/treepollen/internal/rig/load"
	"keelstone.example/treepollen/internal/rig/observe"
	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/scenario"
	"keelstone.example/treepollen/internal/rig/simlog"
)

func (m *machine) openRecords() error {
	count := 1
	if m.isDriver() && (m.task == allTasks || m.task == clientsTask) {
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
	node := record.Node{Name: n.Name, Role: string(n.Role), URL: n.URL, Key: n.Key, Malicious: n.Malicious != nil}
	if n.NewKey != nil {
		node.NewKey = n.NewKey[ed25519.SeedSize:]
	}
	for _, key := range []ed25519.PrivateKey{n.Private, n.NewKey} {
		if key != nil && node.Role == record.Auditor {
			node.MLDSAKeys = append(node.MLDSAKeys, head.NewCosigner(n.Name, key).MLDSAKey())
		}
	}
	return node
}

// leastQuorum is the documented default for the directory with the fewest auditors.
func (m *machine) leastQuorum() int {
	quorum := 3
	for _, edition := range m.Plan.Editions {
		quorum = min(quorum, len(edition.Directory.Auditors())/2+1)
	}
	return quorum
}

// steadyRing names the auditors in ring order, or none if an edition of the directory changes that.
func (m *machine) steadyRing() (ring []string) {
	for i, edition := range m.Plan.Editions {
		var names []string
		for _, auditor := range edition.Directory.Auditors() {
			names = append(names, auditor.Name)
		}
		if i > 0 && !slices.Equal(names, ring) {
			return nil
		}
		ring = names
	}
	return ring
}

func (m *machine) declare() {
	if !m.leads() {
		return
	}
	ring := m.steadyRing()
	for _, n := range m.Plan.Nodes {
		node := recordOf(n)
		node.Rank = 1 + slices.Index(ring, n.Name)
		m.records[0].Node(node)
	}
	for _, l := range m.Plan.Logs {
		sim := m.logs[l]
		m.records[0].Log(record.Log{
			Origin: l.Origin, Keys: []string{sim.Key()}, HeadsPerHour: l.HeadsPerHour, Quorum: m.leastQuorum(),
			SignsPerHour: m.signsPerHour(l), Unpolled: l.NoURL, Withholds: m.withholds(l), Transient: !l.Permanent(),
			Folds: m.Plan.Folds(), Window: m.Plan.Scenario.Network.Window.Duration, FollowOneIn: m.Plan.FollowOneIn(),
		})
	}
}

func (m *machine) signsPerHour(l *plan.Log) int {
	if m.signsFloods(l) || slices.Contains(l.Quirks, simlog.ResignTimestamp) {
		return math.MaxInt32 // as many as it is asked for
	}
	return int(time.Hour / l.SignEvery.Duration)
}

func (m *machine) signsFloods(l *plan.Log) bool {
	return slices.ContainsFunc(m.Plan.Floods, func(f plan.Flood) bool { return f.Of == l && f.Kind != scenario.Replay })
}

func (m *machine) withholds(l *plan.Log) bool {
	return l.Withholds() || m.signsFloods(l) ||
		slices.ContainsFunc(m.Plan.Forks, func(f plan.Fork) bool { return f.Log == l && f.Shape == scenario.Dark })
}

// invalidHeads lists the heads with bad signatures that clients and malicious relays send.
func (m *machine) invalidHeads() [][]byte {
	heads := load.BadHeads(m.logs[m.Plan.Logs[0]])[:2]
	for _, log := range m.logs {
		heads = append(heads, hostile.Forgeries(log)...)
	}
	return heads
}

// scanDisks searches what the nodes wrote for client addresses and for heads that they had to refuse.
func (m *machine) scanDisks() error {
	needles := observe.Needles{Heads: m.invalidHeads(), Clients: []netip.Prefix{load.Addresses}}
	var scans errgroup.Group
	scans.SetLimit(min(16, runtime.GOMAXPROCS(0)))
	for name, paths := range m.fleet.Files() {
		scans.Go(func() error { return observe.Scan(m.records[0], name, needles, paths...) })
	}
	return scans.Wait()
}
