package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/shared/directory"
)

func newDirectoryHandoverCommand(keeper *nodedir.Keeper) *cobra.Command {
	var to string
	cmd := &cobra.Command{
		Use:   "handover --to KEY",
		Short: "Name the next keeper, so that nodes and clients follow by themselves",
		Long: `Handover prints the source of the next edition, with a signed line that names the
next keeper's public key. That keeper signs and pushes it. A node or client that
has taken it no longer believes the old key.`,
		Example: `  NEW=$(treepollen directory init --dir new)
  treepollen directory handover --dir old --to "$NEW" > new/directory.toml
  treepollen directory sign --dir new
  treepollen directory push --dir new https://auditor.example`,
		Args: noArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			next, err := directory.ParseKey(to)
			if err != nil {
				return fmt.Errorf("--to: %w", err)
			}
			source, err := keeper.HandOver(next)
			if err != nil {
				return err
			}
			return writeOutput(cmd.OutOrStdout(), "", source)
		},
	}
	cmd.Flags().StringVar(&to, "to", "", "the next keeper's public `key`")
	requireFlags(cmd, "to")
	return cmd
}
