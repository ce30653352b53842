package main

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/run"
	"keelstone.example/treepollen/internal/rig/scenario"
)

type planFlags struct {
	seed      uint64
	machines  string
	firstPort int
}

func (f *planFlags) register(cmd *cobra.Command) {
	cmd.Flags().Uint64Var(&f.seed, "seed", 0, "decides keys, placement, arrivals, forks and random faults (default: the scenario's)")
	cmd.Flags().StringVar(&f.machines, "machines", "", "hosts and their jobs, such as 'driver=load[0-3],relay=r[0-59],auditor=a[0-11]'")
	cmd.Flags().IntVar(&f.firstPort, "first-port", plan.FirstPort, "where the run's ports begin; runs that share machines need ranges of their own")
}

func (f *planFlags) plan(cmd *cobra.Command, path string) (*plan.Plan, error) {
	s, err := scenario.Read(path)
	if err != nil {
		return nil, err
	}
	if cmd.Flags().Changed("seed") {
		s.Seed = f.seed
	}
	machines := plan.ThisMachine()
	if f.machines != "" {
		if machines, err = plan.ParseMachines(f.machines); err != nil {
			return nil, err
		}
	}
	for i := range machines {
		machines[i].FirstPort = f.firstPort
	}
	return plan.New(s, machines)
}

func newPlanCommand() *cobra.Command {
	var f planFlags
	cmd := &cobra.Command{
		Use:     "plan SCENARIO.toml",
		Short:   "Check a scenario, and print where each node would run and what would happen when",
		Example: "  pollenrig plan scenarios/power-cuts.toml --machines 'driver=big,relay=small[1-20],auditor=small[21-24]'",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			p, err := f.plan(cmd, args[0])
			if err != nil {
				return err
			}
			return printPlan(cmd.OutOrStdout(), p)
		},
	}
	f.register(cmd)
	return cmd
}

func printPlan(w io.Writer, p *plan.Plan) error {
	table, s := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0), p.Scenario
	fmt.Fprint(table, "node\tmachine\turl\tcustodians\n")
	for i, n := range p.Nodes {
		var custodians []string
		if i < s.Network.Relays {
			custodians = plan.Names(p.Custodians(n))
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\n", n.Name, n.Machine, n.URL, strings.Join(custodians, " "))
	}
	fmt.Fprintf(table, "\nThe run takes %d ports from %d.\n", p.Ports(), p.Machines[0].FirstPort)
	fmt.Fprintf(table, "Times count from the end of a warm-up of %v. Over many machines, the run ends by %v.\n",
		s.Warmup, s.Duration.Duration+s.Settle.Duration+run.Linger(p))
	for _, f := range p.Forks {
		fmt.Fprintf(table, "%v\t%s: %s, of %s, at %s\n", f.At, f.Name, f.Shape, f.Log.Name, f.Relay.Name)
	}
	for _, f := range p.AllFaults() {
		fmt.Fprintf(table, "%v\t%v\n", f.At, f)
	}
	for _, e := range p.Editions[1:] {
		fmt.Fprintf(table, "%v\tdirectory %d\n", e.At, e.Directory.Serial())
	}
	return table.Flush()
}
