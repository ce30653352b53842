package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/plaintext"
	"keelstone.example/treepollen/internal/shared/directory"
)

const directoryPath = "/v1/directory"

func newDirectoryCommand() *cobra.Command {
	var keeper nodedir.Keeper
	cmd := &cobra.Command{
		Use:   "directory",
		Short: "Keep the signed list of a network's logs and nodes",
		Long: `The keeper of a network's directory works in a folder with three files:

  keeper.key       the private key that every node trusts
  directory.toml   the source, to edit by hand
  directory        the latest signed edition

"treepollen init" makes such a folder, and so does "treepollen directory init".
Where several keepers must sign, each has a folder, and they use propose, review,
approve and pull in place of sign.`,
		Example: `  cat entry.toml >> net/directory.toml
  treepollen directory sign --dir net
  treepollen directory push --dir net http://127.0.0.1:7000`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.PersistentFlags().StringVar(&keeper.Dir, "dir", ".", "the keeper's `folder`")
	cmd.AddCommand(
		newDirectoryInitCommand(&keeper),
		newDirectorySignCommand(&keeper),
		newDirectoryShowCommand(&keeper),
		newDirectoryStatusCommand(&keeper),
		newDirectoryPolicyCommand(&keeper),
		newDirectoryPushCommand(&keeper),
		newDirectoryHandoverCommand(&keeper),
		newDirectoryProposeCommand(&keeper),
		newDirectoryReviewCommand(&keeper),
		newDirectoryApproveCommand(&keeper),
		newDirectoryPullCommand(&keeper),
		newDirectoryKeyCommand(&keeper),
	)
	return cmd
}

func newDirectoryInitCommand(keeper *nodedir.Keeper) *cobra.Command {
	var logsFile string
	cmd := &cobra.Command{
		Use:   "init [--logs FILE]",
		Short: "Make the keeper's key, and a source without nodes",
		Long: `Init starts a network whose operators make their own keys. It prints the keeper's
public key, which each of them gives to "treepollen keygen". A keeper who takes over
a network needs no --logs.`,
		Example: `  treepollen directory init --dir keeper --logs logs.toml`,
		Args:    noArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			var spec directory.Spec
			if cmd.Flags().Changed("logs") {
				if spec.Logs, err = loadLogConfigs(logsFile); err != nil {
					return err
				}
			}
			key := nodedir.NewKey()
			if err := keeper.Create(key, spec); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), directory.FormatKey(nodedir.Public(key)))
			return nil
		},
	}
	cmd.Flags().StringVar(&logsFile, "logs", "", "the TOML `file` that lists the logs")
	return cmd
}

func newDirectorySignCommand(keeper *nodedir.Keeper) *cobra.Command {
	var force bool
	cmd := &cobra.Command{
		Use:   "sign",
		Short: "Sign the source as the next edition",
		Long: `Sign checks directory.toml, signs it under the next serial number, and lists what
changed. It draws a place for each new node, and says which losses the network
would not survive. To its peers a removed node is a crashed one, so sign refuses
a removal that the network would not survive, and a new salt. To remove many
nodes, mark them as leaving first.`,
		Example: `  treepollen directory sign --dir net`,
		Args:    noArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			d, changes, err := keeper.Sign(force)
			if err != nil {
				return err
			}
			printLines(cmd.OutOrStdout(), changes)
			printSigned(cmd, d)
			return nil
		},
	}
	addSigningFlags(cmd, keeper, &force)
	return cmd
}

func addSigningFlags(cmd *cobra.Command, keeper *nodedir.Keeper, force *bool) {
	cmd.Flags().BoolVar(force, "force", false, "sign a change that may lose acknowledged heads")
	cmd.Flags().BoolVar(&keeper.TakeUnsigned, "unsigned", false, "take new entries that their own keys have not signed")
}

func printLines(out io.Writer, lines []string) {
	for _, line := range lines {
		fmt.Fprintln(out, plaintext.Escape(line))
	}
}

func printSigned(cmd *cobra.Command, d *directory.Directory) {
	fmt.Fprintf(cmd.OutOrStdout(), "Signed %s.\n", describeDirectory(d))
	printRisks(cmd.OutOrStdout(), d)
	warnOfFewRelays(cmd.ErrOrStderr(), len(d.Holding()))
}
