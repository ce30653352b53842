package run

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/rig/observe"
	"keelstone.example/treepollen/internal/rig/record"
)

const (
	// cosignedRate is how many cosigned notes a second the record takes, from all nodes together.
	cosignedRate = 50
	// calmPolls is the time between polls in a run that times nothing. Feeds keep what they list.
	calmPolls = 10 * time.Second
)

// drive plays the clients and watches this driver's share of the nodes, until the run has settled.
func (m *machine) drive(ctx context.Context) (err error) {
	config := observe.Config{OffBranch: m.offBranch, CosignedEvery: time.Duration(len(m.Plan.Nodes)) * time.Second / cosignedRate}
	if m.Plan.IsCalm() {
		config.AuditorEvery, config.RelayEvery = calmPolls, calmPolls
	}
	for i, n := range m.Plan.Nodes {
		if n.Role == record.Auditor {
			config.Auditors = append(config.Auditors, n.Name)
		}
		if n.Malicious == nil && m.clients.IsMine(i) {
			config.Nodes = append(config.Nodes, recordOf(n))
		}
	}
	observer := observe.New(m.records[0], config)
	watchers, visitors := newCrew(ctx), newCrew(ctx)
	watchers.start(func(ctx context.Context) { observer.Run(ctx) })
	watchers.start(func(ctx context.Context) { m.watchForks(ctx, observer) })
	visitors.start(m.clients.Run)
	m.startTags(visitors)
	err = m.settle(ctx)
	visitors.stop()
	watchers.stop()
	if err != nil {
		return err
	}
	// The sweep may take all the time that other machines keep their nodes up.
	m.askForForgers(ctx, config.Nodes)
	observer.Sweep(ctx)
	m.part.Seconds = m.clients.Seconds()
	m.part.Tallies, err = m.clients.Tallies()
	return errors.Join(err, m.askForProofs(ctx))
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
