package cli

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/safefile"
)

func newRekeyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "rekey NODE_DIR",
		Short: "Give a node a new key, which overlaps with its old one",
		Long: `Rekey moves a node's key to old.key, and makes a new node.key. It prints an entry
with both, and keeps a copy of that in NODE_DIR/entry.toml. Run it as the node's user.

Send the entry to the keeper, who puts it in place of the last one. The node goes on
under its old key until the directory lists the new one, and then switches by itself.`,
		Example:           `  treepollen rekey node > acme.toml`,
		Args:              wantArgs(1, 1, "a node's folder"),
		ValidArgsFunction: completeFolders,
		RunE: func(cmd *cobra.Command, args []string) error {
			folder, err := nodedir.Load(args[0])
			if err != nil {
				return err
			}
			node, err := folder.Rekey(slog.Default())
			if err != nil {
				return err
			}
			entry, err := node.SignedSource(folder.Key, folder.OldKey)
			if err != nil {
				return err
			}
			if err := safefile.Replace(folder.Path(entryFile), entry, 0o644); err != nil {
				return err
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "Send this entry to the keeper, and back up %s.\n", folder.Path(nodedir.KeyFile))
			_, err = cmd.OutOrStdout().Write(entry)
			return err
		},
	}
}
