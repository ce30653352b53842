package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"path/filepath"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/shared/directory"
)

func newDirectoryPushCommand(keeper *nodedir.Keeper) *cobra.Command {
	var force bool
	cmd := &cobra.Command{
		Use:   "push URL...",
		Short: "Hand the latest edition to running nodes",
		Long: `Push sends the signed directory in --dir to each node given. One honest node is
enough, since nodes pass it on. Push needs no key: nodes check the signature.
It refuses an edition that gives more than two relays or two auditors new places,
as one from a restored backup may.`,
		Example: `  treepollen directory push --dir net http://127.0.0.1:7000`,
		Args:    wantArgs(1, math.MaxInt, "the URL of at least one node"),
		RunE: func(cmd *cobra.Command, urls []string) error {
			signed, err := nodedir.ReadFile(filepath.Join(keeper.Dir, nodedir.DirectoryFile))
			if err != nil {
				return err
			}
			var failures []error
			for _, url := range urls {
				if err := pushDirectory(cmd.Context(), url, signed, force); err != nil {
					failures = append(failures, err)
				} else {
					fmt.Fprintf(cmd.OutOrStdout(), "%s has the directory.\n", url)
				}
			}
			return errors.Join(failures...)
		},
	}
	cmd.Flags().BoolVar(&force, "force", false, "push an edition that may lose acknowledged heads")
	return cmd
}

func editionAt(ctx context.Context, url string) ([]byte, error) {
	return askNode(ctx, http.MethodGet, url, directoryPath+"?shards=1", nil)
}

func pushDirectory(ctx context.Context, url string, signed []byte, force bool) error {
	inUse, err := editionAt(ctx, url)
	if err != nil && !force {
		return fmt.Errorf("reading the edition in use: %w", err)
	}
	if err := directory.CheckPush(inUse, signed); err != nil && !force {
		return fmt.Errorf("%s: %w. Save the node's %s?shards=1 as the keeper's %q, and sign again (--force pushes it all the same)",
			url, err, directoryPath, nodedir.DirectoryFile)
	}
	answer, err := askNode(ctx, http.MethodPost, url, directoryPath, signed)
	if err != nil {
		// Its peers may have been quicker.
		if held, _ := editionAt(ctx, url); len(held) > 0 && directory.SameFile(held, signed) {
			return nil
		}
		return err
	}
	var taken struct{ Directory uint64 }
	if json.Unmarshal(answer, &taken) != nil || taken.Directory == 0 {
		return fmt.Errorf("%s did not answer as a node does", url)
	}
	return nil
}
