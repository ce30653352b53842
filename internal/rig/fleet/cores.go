package fleet

import (
	"fmt"
	"os"
	"slices"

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
