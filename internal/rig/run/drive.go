package run

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/rig/observe"
	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/report"
)

// drive plays the clients and watches this driver's share of the nodes, until the run has settled.
func (m *machine) drive(ctx context.Context) (err error) {
	var watched []record.Node
	for i, n := range m.Plan.Nodes {
		if n.Malicious == nil && m.clients.IsMine(i) {
			watched = append(watched, recordOf(n))
		}
	}
	observer := observe.New(m.records[0], observe.Config{Nodes: watched})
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
	observer.Sweep(ctx)
	for _, n := range watched {
		m.part.Forgers[n.Name] = forgersNamedBy(ctx, n.URL)
	}
	m.part.Tallies, err = m.clients.Tallies()
	return err
}

// settle waits out the duration, and then the settling time or as much of it as is needed.
func (m *machine) settle(ctx context.Context) error {
	if m.until(ctx, 0) {
		m.Log.Info("warmed up")
	}
	if m.until(ctx, m.lastEvent()) {
		m.Log.Info("settling")
	}
	for clock.Sleep(ctx, min(2*time.Second, time.Until(m.end()))) && time.Now().Before(m.end()) {
		if !m.alone() {
			continue
		}
		if err := m.flushRecords(); err != nil {
			return err
		}
		if waiting, err := report.Waiting(m.part, m.Out); err != nil || !waiting {
			return err
		}
	}
	return context.Cause(ctx)
}

// lastEvent is the end of the duration, or of the last fault that is undone within the run.
func (m *machine) lastEvent() time.Duration {
	last := m.Plan.Scenario.Duration.Duration
	for _, f := range m.Plan.AllFaults() {
		if f.For != plan.Never {
			last = max(last, f.At+f.For)
		}
	}
	return min(last, m.end().Sub(m.zero))
}

var nodeClient = &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// forgersNamedBy returns nothing for a node that is down.
func forgersNamedBy(ctx context.Context, url string) []string {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/v1/status", nil)
	if err != nil {
		return nil
	}
	response, err := nodeClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	var status api.Status
	if json.NewDecoder(response.Body).Decode(&status) != nil {
		return nil
	}
	return status.Forgers
}
