package run

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/fleet"
	"keelstone.example/treepollen/internal/rig/load"
)

const (
	pastFile = "history.json"
	// upToDate is how young the heads may be that are left to the warm-up.
	upToDate = 30 * time.Second
)

// past says what a set of stores has been taught.
type past struct {
	Network string    `json:"network"` // all of the scenario that the stores depend on
	Host    string    `json:"host"`
	Epoch   time.Time `json:"epoch"` // of the logs
	Through time.Time `json:"through"`
}

func pastOf(stores string) (saved past, err error) {
	data, err := os.ReadFile(filepath.Join(stores, pastFile))
	if err == nil {
		err = json.Unmarshal(data, &saved)
	}
	return saved, err
}

// HostOf returns the loopback address at which saved stores expect their peers, if there are any.
func HostOf(stores string) string {
	if saved, err := pastOf(stores); stores != "" && err == nil && net.ParseIP(saved.Host).IsLoopback() {
		return saved.Host
	}
	return ""
}

// readPast reports whether there are stores to start from.
func (m *machine) readPast() (found bool, err error) {
	s := m.Plan.Scenario
	network := fmt.Sprintf("seed %d, %+v, logs %+v, from %s", s.Seed, s.Network, s.Logs, m.Plan.Nodes[0].URL)
	m.past = past{network, m.Plan.Machines[0].Host, m.epoch, m.epoch.Add(-s.Network.History.Duration)}
	switch {
	case s.Network.History.Duration > 0 && !m.alone():
		return false, errors.New("network.history needs a run without --machines or --drivers")
	case m.Stores == "":
		return false, nil
	case s.Network.History.Duration == 0:
		return false, errors.New("--stores needs a scenario with network.history")
	}
	if entries, err := os.ReadDir(m.Stores); errors.Is(err, fs.ErrNotExist) || err == nil && len(entries) == 0 {
		return false, nil
	}
	saved, err := pastOf(m.Stores)
	if err != nil {
		return false, fmt.Errorf("%s is neither empty nor a finished set of stores: %w", m.Stores, err)
	}
	if saved.Network != m.past.Network {
		return false, fmt.Errorf("the stores in %s are of another network: %s", m.Stores, saved.Network)
	}
	m.past = saved
	return true, nil
}

// makeStores runs the network in m.Stores for as long as it takes to learn its history.
func (m *machine) makeStores(ctx context.Context) error {
	nodes, err := fleet.Start(fleet.Config{Plan: m.Plan, Data: m.Stores, Out: m.Out, Rig: m.Rig, Product: m.Product})
	if err != nil {
		return err
	}
	err = m.prepareNodes(ctx, nodes)
	for _, u := range nodes.Stop() {
		for _, trouble := range u.Troubles {
			err = errors.Join(err, fmt.Errorf("%s: %s", u.Name, trouble))
		}
	}
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(m.Stores, pastFile), must.Get(json.Marshal(m.past)), 0o600)
}

// prepareNodes returns when the nodes are ready, and know the scenario's history up to now.
func (m *machine) prepareNodes(ctx context.Context, nodes *fleet.Fleet) error {
	ready, cancel := context.WithTimeout(ctx, readyLimit)
	defer cancel()
	if err := nodes.WaitReady(ready); err != nil || m.Plan.Scenario.Network.History.Duration == 0 {
		return err
	}
	clients := load.New(load.Config{Plan: m.Plan, Logs: m.logs, Records: m.records})
	defer clients.Close()
	var taught atomic.Int64
	progress := newCrew(ctx)
	defer progress.stop()
	progress.start(func(ctx context.Context) {
		for more := true; more; {
			more = clock.Sleep(ctx, 30*time.Second)
			m.Log.Info("teaching the history", "heads", taught.Load())
		}
	})
	for time.Since(m.past.Through) > upToDate {
		now := time.Now()
		if err := clients.Teach(ctx, m.past.Through, now, &taught); err != nil {
			return err
		}
		m.past.Through = now
	}
	return nil
}
