package run

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/relay/library"
	"keelstone.example/treepollen/internal/rig/past"
	"keelstone.example/treepollen/internal/rig/plan"
)

const (
	pastFile = "history.json"
	// pastEnds is how long before an agreed start the history ends, so that all machines bind the same pages.
	pastEnds = 3 * time.Minute
)

// history says whose pages a folder has.
type history struct {
	Logs  string    `json:"logs"`  // all of the scenario that the pages depend on
	Epoch time.Time `json:"epoch"` // of the logs
}

// readPast takes the logs' epoch from the saved pages, if there are any.
func (m *machine) readPast() error {
	s := m.Plan.Scenario
	m.past = history{fmt.Sprintf("seed %d, logs %+v", s.Seed, s.AllLogs()), m.epoch}
	switch {
	case m.Stores == "":
		return nil
	case !m.alone() || len(s.Malicious) > 0:
		return errors.New("--stores needs a run without --machines, --drivers or malicious relays")
	case s.Network.History.Duration == 0:
		return errors.New("--stores needs a scenario with network.history")
	}
	path := filepath.Join(m.Stores, pastFile)
	if entries, err := os.ReadDir(m.Stores); errors.Is(err, fs.ErrNotExist) || err == nil && len(entries) == 0 {
		return errors.Join(os.MkdirAll(m.Stores, 0o750), os.WriteFile(path, must.Get(json.Marshal(m.past)), 0o600))
	}
	var saved history
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &saved)
	}
	if err != nil {
		return fmt.Errorf("%s is neither empty nor a folder of saved pages: %w", m.Stores, err)
	}
	if saved.Logs != m.past.Logs {
		return fmt.Errorf("the pages in %s are of other logs: %s", m.Stores, saved.Logs)
	}
	m.past = saved
	return nil
}

// bindPast returns nil for a scenario without a history, and on a machine without nodes.
func (m *machine) bindPast(ctx context.Context) (a *past.Almanac, err error) {
	network, now := m.Plan.Scenario.Network, time.Now()
	if network.History.Duration == 0 || !slices.ContainsFunc(m.Plan.Nodes, func(n *plan.Node) bool { return n.Machine == m.Machine }) {
		return a, nil
	}
	if !m.alone() {
		now = m.Start.Add(-pastEnds)
		if !clock.Sleep(ctx, time.Until(now)) {
			return nil, context.Cause(ctx)
		}
	}
	config := past.Config{
		Folder: cmp.Or(m.Stores, filepath.Join(m.Data, "history")), Logs: m.Plan.LastEdition().Directory.Logs(),
		From: now.Add(-network.History.Duration), To: now,
		// Relays leave some of their room for the pages to come.
		Room: library.Room(cmp.Or(network.DiskBudgetMiB<<20, host.DefaultDiskBudget)) / 10 * 9,
	}
	for _, l := range m.Plan.Logs {
		if !slices.Contains(network.Afresh, l.Name) && !l.NoURL {
			config.Sims = append(config.Sims, m.logs[l])
		}
	}
	if a, err = past.Bind(config); err == nil && m.alone() { // That may have taken minutes, in which the logs went on.
		config.To = time.Now()
		a, err = past.Bind(config)
	}
	if err == nil {
		var heads, bytes int64
		for _, label := range a.Pages() {
			heads, bytes = heads+int64(label.Heads), bytes+label.Bytes
		}
		m.Log.Info("the history is bound", "heads", heads, "mib", bytes>>20, "after", time.Since(now).Round(time.Millisecond))
	}
	return a, err
}

// acknowledgements has the followed heads that relays must have in the end.
type acknowledgements struct {
	mu    sync.Mutex
	heads [][]byte
}

func (m *machine) noteAcknowledged(head []byte) {
	if m.Plan.Scenario.Expect.Signatures > 0 && time.Until(m.zero.Add(m.Plan.Scenario.Duration.Duration)) > copyTime {
		m.acknowledgements.mu.Lock()
		defer m.acknowledgements.mu.Unlock()
		m.acknowledgements.heads = append(m.acknowledgements.heads, slices.Clone(head))
	}
}
