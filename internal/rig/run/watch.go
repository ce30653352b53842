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

// A watch is a driver's observer, in this process or another.
type watch interface {
	task
	Find(head []byte)
}

// watching is an observer in this process.
type watching struct {
	*observe.Observer
	nodes   []record.Node
	polling *crew
}

func (m *machine) startWatching(ctx context.Context) watch {
	config := m.watchConfig()
	w := &watching{observe.New(m.records[0], config), config.Nodes, newCrew(ctx)}
	w.polling.start(w.Run)
	w.polling.start(func(ctx context.Context) { m.watchForks(ctx, w.Observer) })
	m.observer.Store(w.Observer)
	return w
}

// finish takes a last look at the nodes. A zero time lets that take as long as it needs.
func (w *watching) finish(ctx context.Context, by time.Time) (measured, error) {
	w.polling.stop()
	if !by.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, by)
		defer cancel()
	}
	forgers := askForForgers(ctx, w.nodes)
	w.Sweep(ctx)
	return measured{Forgers: forgers}, nil
}

// find has the observer look for a head, if this machine has one.
func (m *machine) find(head []byte) {
	if w := m.watch.Load(); w != nil {
		(*w).Find(head)
	}
}

// calmPolls is the time between polls in a run that times nothing. Feeds keep what they list.
const calmPolls = 10 * time.Second

// watchConfig says what this machine's observer is to watch, if it is a driver.
func (m *machine) watchConfig() observe.Config {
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
	if m.Plan.Scenario.Expect.LookUpLater {
		config.LookUpFrom = m.zero.Add(m.Plan.Scenario.Duration.Duration)
	}
	if m.Plan.IsCalm() {
		config.AuditorEvery, config.RelayEvery = calmPolls, calmPolls
	}
	for i, n := range m.Plan.Nodes {
		if n.Role == record.Auditor {
			config.Auditors, config.Lookups = append(config.Auditors, n.Name), append(config.Lookups, recordOf(n))
		}
		if n.Malicious == nil && m.isMine(i) {
			config.Nodes = append(config.Nodes, recordOf(n))
		}
	}
	return config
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
func askForForgers(ctx context.Context, nodes []record.Node) map[string][]string {
	named := make([][]string, len(nodes))
	var all sync.WaitGroup
	for i, n := range nodes {
		all.Go(func() { named[i] = forgersNamedBy(ctx, n.URL) })
	}
	all.Wait()
	forgers := map[string][]string{}
	for i, n := range nodes {
		forgers[n.Name] = named[i]
	}
	return forgers
}

// forgersNamedBy returns nothing for a node that is down.
func forgersNamedBy(ctx context.Context, url string) []string {
	var status api.Status
	if body, err := call(ctx, nodeClient, http.MethodGet, url+"/v1/status", nil); err != nil || json.Unmarshal(body, &status) != nil {
		return nil
	}
	return status.Forgers
}
