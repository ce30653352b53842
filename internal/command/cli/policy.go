package cli

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/shared/directory"
)

func newDirectoryPolicyCommand(keeper *nodedir.Keeper) *cobra.Command {
	var keyText, out string
	cmd := &cobra.Command{
		Use:   "policy [FILE | URL]",
		Short: "Write a tlog-policy that requires the network's auditors",
		Long: `Policy writes the logs, auditors and quorum of a signed directory in the format of
c2sp.org/tlog-policy, for logs that ask witnesses and for verifiers of tlog-proofs.
It finds and verifies the directory as "show" does, and names each log that is
distrusted, or has a key that the format cannot list.`,
		Example: `  treepollen directory policy --dir net
  treepollen directory policy --keeper "$KEEPER" --out network.policy https://auditor.example`,
		Args: wantArgs(0, 1, "at most one file or URL"),
		RunE: func(cmd *cobra.Command, args []string) error {
			key, err := findKeeperKey(*keeper, keyText)
			if err != nil {
				return err
			}
			d, err := findDirectory(cmd.Context(), keeper.Dir, args, key)
			if err != nil {
				return err
			}
			return writePolicy(cmd, d, out)
		},
	}
	cmd.Flags().StringVar(&keyText, "keeper", "", "the keeper's public `key`")
	cmd.Flags().StringVar(&out, "out", "", "write to this new `file`, not to standard output")
	return cmd
}

func writePolicy(cmd *cobra.Command, d *directory.Directory, path string) error {
	var witnesses []head.Witness
	for _, auditor := range d.Auditors() {
		witnesses = append(witnesses, head.Witness{Key: head.CosignerKey(auditor.Name, auditor.Key), URL: auditor.URL})
	}
	if len(witnesses) == 0 {
		return errors.New("the directory lists no auditor for a policy to require")
	}
	policy, leftOut := head.FormatPolicy(d.Logs(), witnesses, d.Quorum())
	for _, log := range d.Logs().All() {
		switch {
		case log.Distrusted:
			fmt.Fprintf(cmd.ErrOrStderr(), "left out: %q is distrusted\n", log.Origin)
		case slices.Contains(leftOut, log.Origin):
			fmt.Fprintf(cmd.ErrOrStderr(), "left out: each key of %q that is not its own, or not named after its origin\n", log.Origin)
		case log.API != head.APIRFC6962 && hasBareCTKey(log):
			fmt.Fprintf(cmd.ErrOrStderr(), "%q is written as a CT log; if it signs notes, other programs need its verifier key in the directory\n", log.Origin)
		}
	}
	return writeOutput(cmd.OutOrStdout(), path, fmt.Appendf(nil, "# From treepollen directory %d.\n%s", d.Serial(), policy))
}

func hasBareCTKey(log *head.Log) bool {
	config := log.Config()
	return len(log.CTLogIDs()) > 0 && slices.ContainsFunc(append(config.Keys, config.Key), func(key string) bool {
		_, err := head.VerifierKey(log.Origin, key)
		return err == nil
	})
}

func readQuorum(cmd *cobra.Command, path string) (*head.Quorum, error) {
	data, err := readInput(cmd, path)
	if err != nil {
		return nil, fmt.Errorf("--policy: %w", err)
	}
	policy, err := head.ParsePolicy(path, data)
	if err != nil {
		return nil, err
	}
	quorum, err := policy.Quorum()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return quorum, nil
}
