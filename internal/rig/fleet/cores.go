package fleet

import (
	"fmt"
	"os"
	"slices"
	"sync"

	"keelstone.example/treepollen/internal/rig/plan"
)

// dealCores gives each target a core, as it would have on a machine of its own. Otherwise an attack
// slows its targets just by keeping the machine busy. The other nodes share the cores that are left.
func (f *Fleet) dealCores() error {
	cores, err := allowedCores()
	if err != nil {
		return err
	}
	targets := slices.DeleteFunc(slices.Clone(f.nodes), func(n *node) bool {
		return !slices.ContainsFunc(f.config.Plan.Nodes, func(other *plan.Node) bool {
			return other.Malicious != nil && slices.Contains(other.Malicious.Targets, n.Name)
		})
	})
	// This process also plays the logs, which get their polls in bursts, and its lateness counts as latency.
	driverCores := max(len(cores)/3, 2)
	own := driverCores + len(targets)
	if len(cores) <= own {
		return fmt.Errorf("cores of their own for the clients and %d targets take more than the %d that there are", len(targets), len(cores))
	}
	for _, n := range f.nodes {
		n.cores = cores[own:]
	}
	for i, n := range targets {
		n.cores = cores[driverCores+i:][:1]
	}
	return pin(os.Getpid(), cores[:driverCores])
}

// KeepApart deals the nodes in turn to the last count cores that this process may use, and keeps it to the others.
// Of several, the first is for the busiest relay alone.
func (f *Fleet) KeepApart(count int) error {
	cores, err := givenCores()
	if err != nil {
		return err
	}
	left := len(cores) - count
	if left < 1 {
		return fmt.Errorf("%d cores for the nodes and one for the clients are more than the %d that there are", count, len(cores))
	}
	for i, n := range f.nodes {
		n.change(func() {
			if n.cores = cores[left:][:1]; i > 0 && count > 1 {
				n.cores = cores[left+1+(i-1)%(count-1):][:1]
			}
			if n.process != nil {
				n.report(pin(n.process.Pid(), n.cores))
			}
		})
	}
	return pin(os.Getpid(), cores[:left])
}

// givenCores are those from before the first KeepApart.
var givenCores = sync.OnceValues(allowedCores)
