package run

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/rig/observe"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/shared/api"
)

// calmPolls is the time between polls in a run that times nothing. Feeds keep what they list.
const calmPolls = 10 * time.Second

// watching says what this machine's observer is to watch, if it is a driver.
func (m *machine) watching() observe.Config {
	forged, follows := map[string]bool{}, m.Plan.Follows()
	for _, note := range m.invalidHeads() {
		forged[string(note)] = true
	}
	// A current head may be unresolved for a moment when an auditor lists it, and every auditor must.
	current := map[string]int64{}
	for l, sim := range m.logs {
		if !m.withholds(l) {
			current[l.Origin] = sim.SizeAt(m.epoch.Add(-2 * time.Hour))
		}
	}
	config := observe.Config{
		OffBranch: m.offBranch, CosignedEvery: m.Plan.CosignedEvery(),
		Follows: func(origin string, size int64, note []byte) bool {
			least, known := current[origin]
			return known && size >= least || follows(note) || forged[string(note)]
		},
	}
	// The checker excuses the loss of a head with its three homes only once it has seen it resolved.
	config.AwaitsVerdicts = m.auditorsThatLoseDisks() >= 3
	if m.Plan.Folds() {
		config.Window = m.Plan.Scenario.Network.Window.Duration
	}
	if m.Plan.IsCalm() {
		config.AuditorEvery, config.RelayEvery = calmPolls, calmPolls
	}
	for i, n := range m.Plan.Nodes {
		if n.Role == record.Auditor {
			config.Auditors, config.Lookups = append(config.Auditors, n.Name), append(config.Lookups, recordOf(n))
		}
		if n.Malicious == nil && m.clients.IsMine(i) {
			config.Nodes = append(config.Nodes, recordOf(n))
		}
	}
	return config
}

// drive plays the clients and watches this driver's share of the nodes, until the run has settled.
func (m *machine) drive(ctx context.Context) (err error) {
	config := m.watching()
	observer := observe.New(m.records[0], config)
	m.observer.Store(observer)
	watchers, visitors := newCrew(ctx), newCrew(ctx)
	watchers.start(func(ctx context.Context) { observer.Run(ctx) })
	watchers.start(func(ctx context.Context) { m.watchForks(ctx, observer) })
	visitors.start(m.clients.Run)
	m.startTags(visitors)
	m.startFloods(visitors)
	err = m.settle(ctx)
	visitors.stop()
	watchers.stop()
	if err != nil {
		return err
	}
	if !m.alone() { // Later, other machines' nodes are gone, or are those of the next run.
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, m.end().Add(Linger(m.Plan)))
		defer cancel()
	}
	m.part.Fates = m.clients.Fates()
	for _, a := range m.askers {
		m.records[0].Asked(a.summary())
	}
	m.askForForgers(ctx, config.Nodes)
	observer.Sweep(ctx)
	m.part.Seconds = m.clients.Seconds()
	m.part.Tallies, err = m.clients.Tallies()
	return err
}

// acknowledged has the observer look for a head, if this machine has one.
func (m *machine) acknowledged(head []byte) {
	m.noteAcknowledged(head)
	if observer := m.observer.Load(); observer != nil {
		observer.Find(head)
	}
}

func (m *machine) offBranch(origin string, size int64, root string) bool {
	for l, sim := range m.logs {
		if l.Origin == origin {
			return sim.Root(size).String() != root
		}
	}
	return false
}

// askForForgers asks all nodes at once, since each that hangs takes the whole timeout.
func (m *machine) askForForgers(ctx context.Context, nodes []record.Node) {
	named := make([][]string, len(nodes))
	var all sync.WaitGroup
	for i, n := range nodes {
		all.Go(func() { named[i] = forgersNamedBy(ctx, n.URL) })
	}
	all.Wait()
	for i, n := range nodes {
		m.part.Forgers[n.Name] = named[i]
	}
}

// forgersNamedBy returns nothing for a node that is down.
func forgersNamedBy(ctx context.Context, url string) []string {
	var status api.Status
	if body, err := call(ctx, nodeClient, http.MethodGet, url+"/v1/status", nil); err != nil || json.Unmarshal(body, &status) != nil {
		return nil
	}
	return status.Forgers
}
