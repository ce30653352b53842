package cli

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/shared/directory"
)

func newVkeyCommand() *cobra.Command {
	var mldsa bool
	cmd := &cobra.Command{
		Use:   "vkey NODE_DIR",
		Short: "Print the key that verifies an auditor's cosignatures",
		Long: `Vkey prints an auditor's public key as a note verifier key, the form that a log
or a client needs in order to use the auditor as a witness.`,
		Example:           `  treepollen vkey net/auditor-1`,
		Args:              wantArgs(1, 1, "an auditor's folder"),
		ValidArgsFunction: completeFolders,
		RunE: func(cmd *cobra.Command, args []string) error {
			folder, err := nodedir.Load(args[0])
			if err != nil {
				return err
			}
			// A node that has yet to join has no directory, and so no role.
			if d, err := folder.Directory(slog.New(slog.DiscardHandler)); err == nil {
				if self, _ := d.Node(folder.Config.Name); self.Role == directory.Relay {
					return fmt.Errorf("%s is a relay, and only auditors cosign", self.Name)
				}
			}
			key := head.CosignerKey(folder.Config.Name, nodedir.Public(folder.Key))
			if mldsa {
				key = head.NewCosigner(folder.Config.Name, folder.Key).MLDSAKey()
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), key)
			return err
		},
	}
	cmd.Flags().BoolVar(&mldsa, "ml-dsa", false, "print its ML-DSA-44 key, not its Ed25519 key; a witness call gets a cosignature of each")
	return cmd
}
