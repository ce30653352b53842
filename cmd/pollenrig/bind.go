package main

import (
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/run"
)

func newBindCommand() *cobra.Command {
	f := planFlags{firstPort: plan.FirstPort}
	var stores string
	var epoch int64
	cmd := &cobra.Command{
		Use:   "bind SCENARIO.toml",
		Short: "Bind a scenario's history ahead of its runs",
		Long: `Bind fills a folder with the almanac's pages, for "pollenrig run --stores". Runs with
the same seed and logs then add only what the logs have signed since.

For a run on many machines, bind on each of them, with the same --epoch.`,
		Example: "  pollenrig bind scenarios/sites/mature.toml --stores /var/tmp/pages --epoch 1800000000",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			p, err := f.plan(cmd, args[0])
			if err != nil {
				return err
			}
			at := time.Now()
			if cmd.Flags().Changed("epoch") {
				at = time.Unix(epoch, 0)
			}
			return run.Bind(run.Config{Plan: p, Stores: stores, Log: slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))}, at)
		},
	}
	cmd.Flags().Uint64Var(&f.seed, "seed", 0, "decides the logs' keys and entries (default: the scenario's)")
	cmd.Flags().StringVar(&stores, "stores", "", "folder for the pages")
	cmd.Flags().Int64Var(&epoch, "epoch", 0, "Unix time at which the logs have the scenario's sizes, if the folder is new (default: now)")
	must.Do(cmd.MarkFlagRequired("stores"))
	return cmd
}
