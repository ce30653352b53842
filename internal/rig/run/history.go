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

	"github.com/gofrs/flock"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/relay/library"
	"keelstone.example/treepollen/internal/rig/past"
	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/scenario"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/almanac"
)

const pastFile = "history.json"

// PastEnds is how long before an agreed start the history ends, on all machines alike. The nodes get their pages and start in that time.
func PastEnds(p *plan.Plan) time.Duration {
	nodes := make([]int, len(p.Machines))
	for _, n := range p.Nodes {
		nodes[n.Machine]++
	}
	return 10*time.Second + time.Duration(len(p.Nodes))*40*time.Millisecond + time.Duration(slices.Max(nodes))*200*time.Millisecond
}

// history says whose pages a folder has.
type history struct {
	Logs  string    `json:"logs"`  // all of the scenario that the pages depend on
	Epoch time.Time `json:"epoch"` // of the logs
}

// readPast takes the logs' epoch from the saved pages, if there are any.
func readPast(s *scenario.Scenario, stores string, epoch time.Time) (history, error) {
	wanted := history{fmt.Sprintf("seed %d, logs %+v", s.Seed, s.AllLogs()), epoch}
	if stores == "" {
		return wanted, nil
	}
	if s.Stored.Log != "" {
		wanted.Logs += fmt.Sprintf(", stored %+v", s.Stored)
	} else if s.Network.History.Duration == 0 {
		return wanted, errors.New("--stores needs a scenario with network.history")
	}
	path := filepath.Join(stores, pastFile)
	if entries, err := os.ReadDir(stores); errors.Is(err, fs.ErrNotExist) || err == nil && len(entries) == 0 {
		return wanted, errors.Join(os.MkdirAll(stores, 0o750), os.WriteFile(path, must.Get(json.Marshal(wanted)), 0o600))
	}
	var saved history
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &saved)
	}
	if err != nil {
		return wanted, fmt.Errorf("%s is neither empty nor a folder of saved pages: %w", stores, err)
	}
	if saved.Logs != wanted.Logs {
		return wanted, fmt.Errorf("the pages in %s are of other logs: %s", stores, saved.Logs)
	}
	return saved, nil
}

// Bind fills config.Stores with the scenario's history, so that runs need add only what the logs have signed since.
// If the folder is new, epoch becomes that of its logs. All machines of a run must have the same.
func Bind(config Config, epoch time.Time) (err error) {
	m := &machine{Config: config, logs: map[*plan.Log]*simlog.Log{}}
	if m.past, err = readPast(m.Plan.Scenario, m.Stores, epoch); err != nil {
		return err
	}
	m.simulateLogs()
	if m.Plan.Scenario.Stored.Log != "" {
		_, err = m.fillStore()
		return err
	}
	_, err = m.bindUntil(time.Now())
	return err
}

// bindPast returns nil for a scenario without a history, and on a machine without nodes.
func (m *machine) bindPast(ctx context.Context) (*past.Almanac, error) {
	if m.Plan.Scenario.Network.History.Duration == 0 || !slices.ContainsFunc(m.Plan.Nodes, func(n *plan.Node) bool { return n.Machine == m.Machine }) {
		return nil, nil
	}
	if m.alone() {
		return m.bindUntil(time.Now())
	}
	end := m.Start.Add(-PastEnds(m.Plan))
	a, err := m.bindUntil(end)
	if err == nil && !clock.Sleep(ctx, time.Until(end)) { // No node may know a head before its log has signed it.
		err = context.Cause(ctx)
	}
	return a, err
}

func (m *machine) bindUntil(now time.Time) (a *past.Almanac, err error) {
	network, began := m.Plan.Scenario.Network, time.Now()
	config := past.Config{
		Folder: cmp.Or(m.Stores, filepath.Join(m.Data, "history")), Logs: m.Plan.LastEdition().Directory.Logs(),
		From: now.Add(-network.History.Duration), To: now,
		// Relays leave some of their room for the pages to come.
		Room: library.Room(network.DiskBudgetMiB<<20) / 10 * 9,
	}
	for _, l := range m.Plan.Logs {
		if !slices.Contains(network.Afresh, l.Name) && !l.NoURL {
			config.Sims = append(config.Sims, m.logs[l])
		}
	}
	lock := flock.New(filepath.Join(config.Folder, "lock")) // Parts on one machine may share the folder.
	if err := errors.Join(os.MkdirAll(config.Folder, 0o750), lock.Lock()); err != nil {
		return nil, err
	}
	defer lock.Close()
	a, err = past.Bind(config)
	if err == nil && m.task == allTasks { // That may have taken minutes, in which the logs went on.
		config.To = time.Now()
		a, err = past.Bind(config)
	}
	if err == nil {
		heads, bytes := almanac.Total(a.Pages())
		m.Log.Info("the history is bound", "heads", heads, "mib", bytes>>20, "after", time.Since(began).Round(time.Millisecond))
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
