// Package fleet runs one machine's share of a plan's nodes as real processes, strikes them with the
// plan's faults, and measures what they cost.
//
// Faults may overlap, so none of them starts or stops a process itself. Each only adds itself to
// the faults in force on a node, and the node is then brought in line with all of them.
package fleet

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/procs"
	"keelstone.example/treepollen/internal/rig/past"
	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/scenario"
	"keelstone.example/treepollen/internal/rig/timeline"
)

// retirement is how long a node keeps running after the directory has dropped it.
const retirement = 2 * time.Second

// Config says which nodes to run, and with what.
type Config struct {
	Plan    *plan.Plan
	Machine int
	Data    string        // holds a folder for each node
	Almanac *past.Almanac // if set, what the nodes start with
	Stored  string        // if set, the store that auditors start with
	Out     string        // receives the end of each node's log
	Epoch   time.Time     // of the simulated logs
	Began   time.Time     // the run, if that was after Epoch
	Rig     string        // the pollenrig binary
	Product string        // if set, the treepollen binary, for every node that needs nothing rigged
	// OwnCores keeps the targets of malicious relays, and this process, from sharing a core.
	OwnCores bool
	// ProfileAt has the moments from which a few nodes leave a CPU profile in Out.
	ProfileAt []time.Duration
}

// A Fleet is the nodes of one machine.
type Fleet struct {
	config Config
	nodes  []*node
}

// Start starts the nodes that are in the first directory. Folders that exist already are used as
// they are, so a machine that lost its power comes back on its own data.
func Start(config Config) (*Fleet, error) {
	f := &Fleet{config: config}
	proxies, err := trustedProxies(config)
	if err == nil && config.Plan.Scenario.Load.TLS {
		err = installCertificate(config)
	}
	if err != nil {
		return nil, err
	}
	given := pageSizes(config.Almanac)
	var preparing errgroup.Group
	preparing.SetLimit(runtime.GOMAXPROCS(0))
	for _, planned := range config.Plan.Nodes {
		if planned.Machine != config.Machine {
			continue
		}
		n := &node{Node: planned, dir: filepath.Join(config.Data, planned.Name), absent: planned.Joins != plan.Always}
		n.given, f.nodes = given, append(f.nodes, n)
		preparing.Go(func() error {
			if err := n.prepare(config, proxies); err != nil {
				return fmt.Errorf("%s: %w", n.Name, err)
			}
			return nil
		})
	}
	if err := preparing.Wait(); err != nil {
		return nil, err
	}
	if config.OwnCores {
		if err := f.dealCores(); err != nil {
			return nil, err
		}
	}
	f.each(func(n *node) { n.change(func() {}) })
	return f, nil
}

func (f *Fleet) each(do func(*node)) {
	var all sync.WaitGroup
	for _, n := range f.nodes {
		all.Go(func() { do(n) })
	}
	all.Wait()
}

// WaitReady waits until every honest node of the first directory says that it is ready.
func (f *Fleet) WaitReady(ctx context.Context) error {
	for _, n := range f.nodes {
		if n.Joins == plan.Always && n.Malicious == nil {
			if err := procs.WaitReady(ctx, n.URL); err != nil {
				return errors.Join(fmt.Errorf("%s: %w", n.Name, err), errors.New(string(n.logTail(1<<10))))
			}
		}
	}
	return nil
}

// Run carries out the timed faults and directory changes, and measures, until ctx ends. Zero is the
// end of the warm-up.
func (f *Fleet) Run(ctx context.Context, zero time.Time) {
	var all sync.WaitGroup
	all.Go(func() { f.measure(ctx, zero) })
	all.Go(func() { f.plot(ctx, zero) })
	for _, n := range f.nodes {
		all.Go(func() { n.serveTenure(ctx, zero) })
		all.Go(func() { n.follow(ctx, timeline.Cut(zero, f.config.Plan.Scenario.Duration.Duration)) })
		for _, at := range f.config.ProfileAt {
			all.Go(func() { n.profile(ctx, f.config.Out, zero, at) })
		}
		if f.countsMoves(n) && n.Joins == plan.Always {
			all.Go(func() { n.backUpAt(ctx, zero.Add(f.config.Plan.LastEdition().At-time.Second)) })
		} else if struckBy(f.config.Plan, n.Node, scenario.OldDisk) {
			all.Go(func() { n.backUpAt(ctx, zero) })
		}
	}
	for _, fault := range f.config.Plan.Faults {
		all.Go(func() { f.Strike(ctx, fault, zero.Add(fault.At)) })
	}
	all.Wait()
}

// Strike applies a fault to this machine's nodes at a moment, and undoes it when its time is up.
func (f *Fleet) Strike(ctx context.Context, fault plan.Fault, at time.Time) {
	if !clock.Sleep(ctx, time.Until(at)) || time.Since(at) > fault.For {
		return
	}
	var all sync.WaitGroup
	for _, n := range f.nodes {
		if n.touchedBy(fault) {
			all.Go(func() {
				n.begin(&fault)
				if clock.Sleep(ctx, fault.For-time.Since(at)) {
					n.end(&fault)
				}
			})
		}
	}
	all.Wait()
}

// Stop ends the nodes, and returns what each cost and what went wrong with it.
func (f *Fleet) Stop() []Usage {
	f.each(func(n *node) { n.stop(f.config.Out) })
	usage := make([]Usage, len(f.nodes))
	for i, n := range f.nodes {
		usage[i] = n.usage
	}
	return usage
}

func (n *node) serveTenure(ctx context.Context, zero time.Time) {
	if n.Joins != plan.Always && clock.Sleep(ctx, time.Until(zero.Add(n.Joins))) {
		n.change(func() { n.absent = false })
	}
	if n.NewKey != nil && clock.Sleep(ctx, time.Until(zero.Add(n.Rekeys-time.Second))) {
		n.change(func() { n.report(n.addKey()) })
	}
	if n.Leaves != plan.Never && clock.Sleep(ctx, time.Until(zero.Add(n.Leaves+retirement))) {
		n.change(func() { n.absent = true })
	}
}

// addKey does an operator's part in a change of keys.
func (n *node) addKey() error {
	folder, err := nodedir.Load(n.dir)
	if err != nil || folder.Key.Equal(n.NewKey) {
		return err
	}
	return folder.AddKey(n.NewKey, n.Role)
}

// Files lists what each honest node has written, by the node's name.
func (f *Fleet) Files() map[string][]string {
	files := map[string][]string{}
	for _, n := range f.nodes {
		if n.Malicious == nil && exists(n.dataDir()) {
			own, _ := n.listData()
			files[n.Name] = append(own, n.command.LogFile)
		}
	}
	return files
}
