// Package plan turns a scenario and a seed into everything that will happen: keys, addresses,
// directories, and the moment and target of each fork and fault.
//
// It is a pure function, and that is how the rig spreads over machines without a controller: each
// machine computes the whole plan, and carries out its own part by its own clock.
package plan

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/rig/scenario"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

// A run takes one port for each driver, and then some for each node. From the default FirstPort,
// they stay below 16384.
const (
	FirstPort    = 7000
	portsPerNode = 4
)

// Always and Never lie before and after every moment of a run.
const (
	Always = time.Duration(math.MinInt64 / 2)
	Never  = time.Duration(math.MaxInt64 / 2)
)

// A Plan is one run of a scenario. Its times count from the end of the warm-up.
type Plan struct {
	Scenario *scenario.Scenario
	Machines []Machine
	Drivers  []int // indexes into Machines
	Keeper   ed25519.PublicKey
	Nodes    []*Node // the relays by popularity, then the auditors
	Logs     []*Log  // by popularity
	Editions []Edition
	Forks    []Fork
	Tags     []Tags
	Floods   []Flood
	Faults   []Fault
	Rolls    []Fault // faults that go in turn, so that only their beginning is planned
}

// A Tenure is the time during which the directory lists a node or a log.
type Tenure struct{ Joins, Leaves time.Duration }

// Covers reports whether the tenure includes a moment, with a margin on both sides.
func (t Tenure) Covers(at, margin time.Duration) bool {
	return t.Joins+margin <= at && at < t.Leaves-margin
}

// Permanent reports whether the tenure is the whole run.
func (t Tenure) Permanent() bool { return t == Tenure{Always, Never} }

// A Node is a relay or an auditor, and where it runs.
type Node struct {
	directory.Node
	Tenure
	// Large is set if the node may use all the cores of its machine.
	Large     bool
	Private   ed25519.PrivateKey
	Machine   int
	Malicious *scenario.Malicious // nil for an honest node; its targets are plain names

	// From Rekeys on, the directory lists NewKey, and from Retires on it has the node leaving.
	Rekeys, Retires time.Duration
	NewKey          ed25519.PrivateKey // nil if it keeps its key

	Listen, PeerListen, MetricsListen string
	BehindGate                        string     // where the node listens when a gate has PeerListen
	DialFrom                          netip.Addr // set where nodes share a loopback interface
}

// A Log is a simulated log, and the driver that serves it.
type Log struct {
	scenario.Log
	Tenure
	Origin  string
	URL     string
	Machine int
	// Dedicated logs misbehave or come and go, so that forks land on them only when told to.
	Dedicated bool
	// Everywhere is set for a log that every driver serves.
	Everywhere bool
}

// New plans a run with the scenario's seed.
func New(s *scenario.Scenario, machines []Machine) (*Plan, error) {
	for _, job := range allJobs {
		if len(doing(machines, job)) == 0 {
			return nil, fmt.Errorf("no machine has the job %q", job)
		}
	}
	p := &Plan{Scenario: s, Machines: machines, Drivers: doing(machines, Driver)}
	p.placeNodes(directory.Relay, s.Network.Relays)
	p.placeNodes(directory.Auditor, s.Network.Auditors)
	p.placeLogs()
	for _, step := range []func() error{p.checkPorts, p.checkAfresh, p.signEditions, p.corruptRelays, p.planTags, p.planFloods, p.planForks, p.planFaults, p.checkExpectations} {
		if err := step(); err != nil {
			return nil, fmt.Errorf("scenario %s: %w", s.Name, err)
		}
	}
	return p, nil
}

func (p *Plan) secret(purpose string) [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "pollenrig %d %s", p.Scenario.Seed, purpose))
}

func (p *Plan) key(name string) (ed25519.PublicKey, ed25519.PrivateKey) {
	seed := p.secret("key " + name)
	private := ed25519.NewKeyFromSeed(seed[:])
	return ed25519.PublicKey(private[ed25519.SeedSize:]), private
}

// Rand returns a source that depends on the seed and the purpose alone.
func (p *Plan) Rand(purpose string) *rand.Rand { return rand.New(rand.NewChaCha8(p.secret(purpose))) }

// placeNodes deals nodes to the emptiest machines. The order is shuffled, or the busiest relays
// would all be in the region that is listed first. Machines are dealt into zones in turn, as nodes are.
func (p *Plan) placeNodes(role directory.Role, count int) {
	hosts := doing(p.Machines, string(role))
	var own []int
	if large := p.Scenario.Network.Large; role == directory.Relay && len(hosts) > large {
		own, hosts = hosts[:large], hosts[large:]
	}
	zones, zoneOf := p.Scenario.Network.Zones, map[int]int{}
	for i, index := range hosts {
		zoneOf[index] = i % max(zones, 1)
	}
	p.Rand("placement").Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	load := make([]int, len(p.Machines))
	for _, n := range p.Nodes {
		load[n.Machine]++
	}
	for rank := 1; rank <= count; rank++ {
		fitting := hosts
		if zones > 0 && len(hosts) >= zones {
			fitting = slices.DeleteFunc(slices.Clone(hosts), func(index int) bool { return zoneOf[index] != (rank-1)%zones })
		}
		index := slices.MinFunc(fitting, func(a, b int) int { return load[a] - load[b] })
		if empty := slices.IndexFunc(hosts, func(i int) bool { return load[i] == 0 }); load[index] > 0 && empty >= 0 {
			index = hosts[empty] // The zones are not quite equal.
		}
		if rank <= len(own) {
			index = own[rank-1]
		}
		load[index]++
		n := p.newNode(fmt.Sprintf("%s-%d", role, rank), role, index)
		n.Large = role == directory.Relay && rank <= p.Scenario.Network.Large
		if zones > 0 {
			n.Zone = fmt.Sprint("zone-", (rank-1)%zones+1)
		}
		p.Nodes = append(p.Nodes, n)
	}
}

func (p *Plan) newNode(name string, role directory.Role, index int) *Node {
	machine, serial := p.Machines[index], len(p.Nodes)
	port := len(p.Drivers) + serial*portsPerNode
	public, private := p.key(name)
	n := &Node{
		Node:   directory.Node{Name: name, Role: role, Key: public, URL: "http://" + machine.address(port), Addr: machine.address(port + 1)},
		Tenure: Tenure{Always, Never},
		Rekeys: Never, Retires: Never,
		Private: private, Machine: index,
		Listen: machine.listen(port), PeerListen: machine.listen(port + 1),
		MetricsListen: machine.private(port + 2), BehindGate: machine.private(port + 3),
	}
	if role == directory.Relay && p.Scenario.Load.TLS {
		n.URL = "https://" + machine.address(port)
	}
	if machine.IsLoopback() {
		n.DialFrom = netip.AddrFrom4([4]byte{127, 1, byte(serial / 250), byte(1 + serial%250)})
	}
	return n
}

func (p *Plan) placeLogs() {
	for i, l := range p.Scenario.AllLogs() {
		driver := i % len(p.Drivers)
		log := &Log{
			Log: l, Tenure: Tenure{Always, Never}, Machine: p.Drivers[driver],
			Origin: OriginOf(l.Name),
		}
		if !l.NoURL {
			log.URL = p.DriverURL(p.Drivers[driver]) + "/" + l.Name + "/"
		}
		if host := p.Scenario.Network.LogHost; host != "" && i < p.Scenario.Network.StandardLogs {
			log.Everywhere, log.URL = true, "http://"+p.Machines[0].at(host, p.Ports()-1)+"/"+l.Name+"/"
		}
		log.Dedicated = l.Size < minForkable || log.Withholds()
		p.Logs = append(p.Logs, log)
	}
}

func isDishonest(q simlog.Quirk) bool {
	return slices.Contains([]simlog.Quirk{simlog.Dark, simlog.Hang, simlog.Withhold, simlog.FrozenTiles, simlog.CorruptTiles}, q)
}

// LogListen returns the addresses at which a driver serves its logs.
func (p *Plan) LogListen(machine int) []string {
	addresses := []string{p.Machines[machine].listen(slices.Index(p.Drivers, machine))}
	if p.Scenario.Network.LogHost != "" {
		addresses = append(addresses, p.Machines[machine].listen(p.Ports()-1))
	}
	return addresses
}

// DriverURL returns where others reach that address.
func (p *Plan) DriverURL(machine int) string {
	return "http://" + p.Machines[machine].address(slices.Index(p.Drivers, machine))
}

// SpanPort returns where a driver takes the clients of others that are late. Drivers that share a host have none.
func (p *Plan) SpanPort(machine int) (listen, url string) {
	hosts := map[string]bool{}
	for _, driver := range p.Drivers {
		hosts[p.Machines[driver].Host] = true
	}
	if len(hosts) < max(2, len(p.Drivers)) {
		return "", ""
	}
	offset := (slices.Index(p.Drivers, machine) + 1) % len(p.Drivers) // The next driver uses it only on its own host.
	return p.Machines[machine].listen(offset), "http://" + p.Machines[machine].address(offset)
}

// Ports returns how many ports the run takes, from each machine's first.
func (p *Plan) Ports() int { return len(p.Drivers) + len(p.Nodes)*portsPerNode + 1 }

func (p *Plan) checkPorts() error {
	for _, m := range p.Machines {
		if m.FirstPort < 1 || m.FirstPort > math.MaxUint16+1-p.Ports() {
			return fmt.Errorf("its %d ports cannot begin at %d", p.Ports(), m.FirstPort)
		}
	}
	return nil
}

// Simulate returns a replica of a log. Replicas with the same epoch sign the same heads.
func (p *Plan) Simulate(l *Log, epoch time.Time) *simlog.Log {
	return simlog.New(simlog.Config{
		Origin: l.Origin, Seed: p.Scenario.Seed, API: l.API, Timestamped: l.Timestamped,
		Size: l.Size, Epoch: epoch, Rate: l.Growth, Interval: l.SignEvery.Duration, KeepRequests: 1,
	})
}

func (p *Plan) corruptRelays() error {
	for _, m := range p.Scenario.Malicious {
		known, err := p.placesOf(m.Of, 0)
		if err != nil {
			return fmt.Errorf("malicious.%w", err)
		}
		targets, err := p.selectNodes(m.Targets, known)
		if err != nil {
			return fmt.Errorf("malicious.targets: %w", err)
		}
		m.Targets = Names(targets)
		liars, err := p.selectNodes(m.Nodes, known)
		if err != nil {
			return fmt.Errorf("malicious.nodes: %w", err)
		}
		for _, rank := range m.Ranks {
			liars = append(liars, p.Nodes[rank-1])
		}
		for _, n := range liars {
			if n.Role != directory.Relay {
				return fmt.Errorf("malicious.nodes: %s is not a relay", n.Name)
			}
			n.Malicious = &m
		}
	}
	return nil
}

func (p *Plan) checkAfresh() error {
	for _, name := range p.Scenario.Network.Afresh {
		if l, err := p.log(name); err != nil {
			return fmt.Errorf("network.afresh: %w", err)
		} else if l.API == simlog.Sigsum {
			return fmt.Errorf("network.afresh: the heads of %s have no room for a time", name)
		}
	}
	return nil
}

func (p *Plan) checkExpectations() error {
	expect := p.Scenario.Expect
	if (p.TakesCensus() || expect.Signatures > 0) && len(p.Machines) > 1 {
		return errors.New("expect: signatures, copies and moved_shares need a run on one machine")
	}
	for _, name := range slices.Concat(expect.OverBudget, expect.Withholding, expect.MayReport) {
		if _, err := p.log(name); err != nil {
			return fmt.Errorf("expect: %w", err)
		}
	}
	return nil
}

// IsCalm reports whether the run has nothing but public heads on honest, undisturbed nodes. Then
// it does not matter just when a node shows a head.
func (p *Plan) IsCalm() bool {
	s := p.Scenario
	return len(p.Forks)+len(p.Tags)+len(p.Floods)+len(p.AllFaults())+len(s.Malicious) == 0 && len(p.Editions) == 1 && s.Load.PrivateRate == 0
}

// TakesCensus reports whether the stores are read at the end.
func (p *Plan) TakesCensus() bool {
	return p.Scenario.Expect.Copies > 0 || p.Scenario.Expect.MovedShares > 0
}

// Folds reports whether heads can outlast the directory's window.
func (p *Plan) Folds() bool {
	window := p.Scenario.Network.Window.Duration
	return window > 0 && window < p.loaded()+p.Scenario.Settle.Duration
}

// Withholds reports whether nodes cannot get the log's proofs.
func (l *Log) Withholds() bool { return l.NoURL || slices.ContainsFunc(l.Quirks, isDishonest) }
