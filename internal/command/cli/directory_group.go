package cli

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/shared/directory"
)

func newDirectoryProposeCommand(keeper *nodedir.Keeper) *cobra.Command {
	var force bool
	cmd := &cobra.Command{
		Use:   "propose FILE",
		Short: "Write the source as a proposal, for several keepers to sign",
		Long: `Propose takes the place of sign once directory.toml begins with

  keepers = ["KEY", "KEY", "KEY"]
  keepers_needed = 2

It signs nothing. FILE goes from keeper to keeper, and each runs review and approve.
To add, remove or replace a keeper, change those lines and propose.`,
		Example: `  treepollen directory propose --dir alice proposal.json`,
		Args:    wantArgs(1, 1, "a new file for the proposal"),
		RunE: func(cmd *cobra.Command, args []string) error {
			p, err := keeper.Propose(force)
			if err != nil {
				return err
			}
			data, err := p.Bytes()
			if err != nil {
				return err
			}
			if err := writeOutput(cmd.OutOrStdout(), args[0], data); err != nil {
				return err
			}
			printProposal(cmd.OutOrStdout(), p)
			return nil
		},
	}
	addSigningFlags(cmd, keeper, &force)
	return cmd
}

func newDirectoryReviewCommand(keeper *nodedir.Keeper) *cobra.Command {
	return &cobra.Command{
		Use:     "review FILE",
		Short:   "List what a proposal changes, and the code that approves it",
		Example: `  treepollen directory review --dir bob proposal.json`,
		Args:    wantArgs(1, 1, "a proposal's file"),
		RunE: func(cmd *cobra.Command, args []string) error {
			p, own, err := keeper.Review(args[0])
			if err != nil {
				return err
			}
			out := cmd.OutOrStdout()
			if own == nil && p.Last() != nil {
				fmt.Fprintln(out, `Your folder has no edition to compare with ("directory pull" gets one), so here is all that you would sign:`)
				printLines(out, append(directory.ChangesInFull(nil, p.Next()), ""))
			}
			printProposal(out, p)
			return nil
		},
	}
}

func newDirectoryApproveCommand(keeper *nodedir.Keeper) *cobra.Command {
	var force bool
	cmd := &cobra.Command{
		Use:   "approve FILE CODE",
		Short: "Add your signature to a proposal that you have reviewed",
		Long: `Approve signs the proposal in FILE, if it is the one for which review printed CODE.
It then says who must sign next. The last to sign gets the edition in their folder,
and pushes it.`,
		Example: `  treepollen directory approve --dir bob proposal.json "$CODE"`,
		Args:    wantArgs(2, 2, `a proposal's file, and the code that "directory review" prints`),
		RunE: func(cmd *cobra.Command, args []string) error {
			keeper.SetAside = printSetAside(cmd.OutOrStdout())
			p, d, err := keeper.Approve(args[0], args[1], force)
			switch {
			case err != nil:
				return err
			case d == nil:
				fmt.Fprintln(cmd.OutOrStdout(), "Approved. Pass the file on.")
				printAwaited(cmd.OutOrStdout(), p)
			default:
				printSigned(cmd, d)
			}
			return nil
		},
	}
	addSigningFlags(cmd, keeper, &force)
	cmd.Flags().BoolVar(&keeper.Instead, "instead", false, "approve this in place of a proposal that was given up")
	return cmd
}

func newDirectoryPullCommand(keeper *nodedir.Keeper) *cobra.Command {
	var keyText string
	cmd := &cobra.Command{
		Use:   "pull URL | FILE",
		Short: "Bring a keeper's folder up to the edition that others have signed",
		Long: `Pull verifies a node's edition, saves it in --dir, and rewrites directory.toml to match.
A source that you had edited is kept as directory.toml.before-SERIAL.`,
		Example: `  treepollen directory pull --dir carol https://auditor.example`,
		Args:    wantArgs(1, 1, "a node's URL, or a file"),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			var pinned ed25519.PublicKey
			if keyText != "" {
				if pinned, err = parseKeeperFlag(keyText); err != nil {
					return err
				}
			}
			keeper.SetAside = printSetAside(cmd.OutOrStdout())
			d, err := keeper.Pull(pinned, func(key ed25519.PublicKey) (*directory.Directory, error) {
				return findDirectory(cmd.Context(), keeper.Dir, args, key)
			})
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "The folder has %s.\n", describeDirectory(d))
			return nil
		},
	}
	cmd.Flags().StringVar(&keyText, "keeper", "", "the `key` that the network's nodes pin, for a folder with no edition yet")
	return cmd
}

func newDirectoryKeyCommand(keeper *nodedir.Keeper) *cobra.Command {
	var own bool
	cmd := &cobra.Command{
		Use:     "key",
		Short:   "Print the key that nodes and clients pin",
		Long:    `Key prints the key of the keepers that directory.toml names, or else the folder's own.`,
		Example: `  KEEPER=$(treepollen directory key --dir alice)`,
		Args:    noArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			private, err := keeper.Key()
			if err != nil {
				return err
			}
			key := nodedir.Public(private)
			if !own {
				group, err := keeper.Group()
				if err != nil {
					return err
				} else if !group.IsZero() {
					key = group.Key()
				}
			}
			fmt.Fprintln(cmd.OutOrStdout(), directory.FormatKey(key))
			return nil
		},
	}
	cmd.Flags().BoolVar(&own, "own", false, "print this keeper's own public key, to list in keepers")
	return cmd
}

func printProposal(out io.Writer, p *directory.Proposal) {
	next := p.Next()
	fmt.Fprintf(out, "Proposed: %s, under the key %s.\n", describeDirectory(next), directory.FormatKey(next.Keeper()))
	if last := p.Last(); last != nil {
		fmt.Fprintf(out, "Changes from directory %d, under the key %s:\n", last.Serial(), directory.FormatKey(last.Keeper()))
	}
	printLines(out, directory.ChangesInFull(p.Last(), next))
	printRisks(out, next)
	if group := next.Keepers(); group.Needed == len(group.Members) {
		fmt.Fprintln(out, "Warning: every keeper must sign, so a lost key cannot be replaced.")
	} else if group.Needed == 1 {
		fmt.Fprintln(out, "Warning: each keeper can sign alone, and so can a thief of any one key.")
	}
	for _, err := range []error{p.CheckApplicants(false), p.CheckStep()} {
		if err != nil {
			fmt.Fprintf(out, "Warning: %v.\n", err)
		}
	}
	printAwaited(out, p)
	fmt.Fprintf(out, "The code for \"directory approve\" is %s\n", p.Code())
}

func printAwaited(out io.Writer, p *directory.Proposal) {
	what, awaited := "The edition", p.Awaited()
	if p.AwaitsHandover() {
		what = "First, the change of keepers"
	}
	fmt.Fprintf(out, "%s needs %d more of:\n  %s\n", what, awaited.Needed, strings.Join(awaited.Members, "\n  "))
}

func printSetAside(out io.Writer) func(path string) {
	return func(path string) { fmt.Fprintf(out, "Your earlier source is in %s.\n", path) }
}
