package cli

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/nodedir"
	"keelstone.example/treepollen/internal/plaintext"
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

"treepollen init" makes such a folder, and so does "treepollen directory init".`,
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
		newDirectoryPushCommand(&keeper),
	)
	return cmd
}

func newDirectoryInitCommand(keeper *nodedir.Keeper) *cobra.Command {
	var logsFile string
	cmd := &cobra.Command{
		Use:   "init --logs FILE",
		Short: "Make the keeper's key, and a source without nodes",
		Long: `Init starts a network whose operators make their own keys. It prints the keeper's
public key, which each of them gives to "treepollen keygen".`,
		Example: `  treepollen directory init --dir keeper --logs logs.toml`,
		Args:    noArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			logs, err := loadLogConfigs(logsFile)
			if err != nil {
				return err
			}
			key := nodedir.NewKey()
			if err := keeper.Create(key, directory.Spec{Logs: logs}); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), directory.FormatKey(nodedir.Public(key)))
			return nil
		},
	}
	cmd.Flags().StringVar(&logsFile, "logs", "", "the TOML `file` that lists the logs")
	requireFlags(cmd, "logs")
	return cmd
}

func newDirectorySignCommand(keeper *nodedir.Keeper) *cobra.Command {
	var force bool
	cmd := &cobra.Command{
		Use:   "sign",
		Short: "Sign the source as the next edition",
		Long: `Sign checks directory.toml, signs it under the next serial number, and lists what
changed. To its peers a removed relay is a crashed one, so sign refuses to remove
more than two in one edition, or to reorder the ring.`,
		Example: `  treepollen directory sign --dir net`,
		Args:    noArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			d, changes, err := keeper.Sign(force)
			if err != nil {
				return err
			}
			for _, change := range changes {
				fmt.Fprintln(cmd.OutOrStdout(), plaintext.Escape(change))
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Signed %s.\n", describeDirectory(d))
			return nil
		},
	}
	cmd.Flags().BoolVar(&force, "force", false, "sign a change that may lose acknowledged heads")
	return cmd
}

func newDirectoryShowCommand(keeper *nodedir.Keeper) *cobra.Command {
	var keyText string
	cmd := &cobra.Command{
		Use:   "show [FILE | URL]",
		Short: "Verify a signed directory and list what it holds",
		Long: `Show lists the directory in --dir, in a file, or in use at a node, with the nodes
in ring order. It takes the keeper's key from --keeper, or else from --dir, which
may be the keeper's folder or a node's.`,
		Example: `  treepollen directory show --dir net
  treepollen directory show --keeper "$KEEPER" https://relay.example`,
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
			printDirectory(cmd.OutOrStdout(), d, key)
			return nil
		},
	}
	cmd.Flags().StringVar(&keyText, "keeper", "", "the keeper's public `key`")
	return cmd
}

func newDirectoryPushCommand(keeper *nodedir.Keeper) *cobra.Command {
	return &cobra.Command{
		Use:   "push URL...",
		Short: "Hand the latest edition to running nodes",
		Long: `Push sends the signed directory in --dir to each node given. One honest node is
enough, since nodes pass it on. Push needs no key: nodes check the signature.`,
		Example: `  treepollen directory push --dir net http://127.0.0.1:7000`,
		Args:    wantArgs(1, math.MaxInt, "the URL of at least one node"),
		RunE: func(cmd *cobra.Command, urls []string) error {
			signed, err := nodedir.ReadFile(filepath.Join(keeper.Dir, nodedir.DirectoryFile))
			if err != nil {
				return err
			}
			var failures []error
			for _, url := range urls {
				if err := pushDirectory(cmd.Context(), url, signed); err != nil {
					failures = append(failures, err)
				} else {
					fmt.Fprintf(cmd.OutOrStdout(), "%s has the directory.\n", url)
				}
			}
			return errors.Join(failures...)
		},
	}
}

func pushDirectory(ctx context.Context, url string, signed []byte) error {
	answer, err := askNode(ctx, http.MethodPost, url, directoryPath, signed)
	if err != nil {
		// Its peers may have been quicker.
		if held, _ := askNode(ctx, http.MethodGet, url, directoryPath, nil); len(held) > 0 && directory.SameFile(held, signed) {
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

func findKeeperKey(keeper nodedir.Keeper, text string) (ed25519.PublicKey, error) {
	if text != "" {
		key, err := directory.ParseKey(text)
		if err != nil {
			return nil, fmt.Errorf("--keeper: %w", err)
		}
		return key, nil
	}
	if isNodeFolder(keeper.Dir) {
		config, err := nodedir.LoadConfig(keeper.Dir)
		return config.Keeper, err
	}
	key, err := keeper.Key()
	if err != nil {
		return nil, err
	}
	return nodedir.Public(key), nil
}

func isNodeFolder(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, nodedir.ConfigFile))
	return err == nil
}

func findDirectory(ctx context.Context, dir string, args []string, keeper ed25519.PublicKey) (*directory.Directory, error) {
	switch {
	case len(args) == 0:
		folder := nodedir.Folder{Dir: dir, Config: nodedir.Config{Keeper: keeper}}
		return folder.Directory(slog.Default())
	case strings.Contains(args[0], "://"):
		signed, err := askNode(ctx, http.MethodGet, args[0], directoryPath, nil)
		if err != nil {
			return nil, err
		}
		return directory.OpenNamed(args[0], signed, keeper)
	default:
		return nodedir.ReadDirectory(args[0], keeper)
	}
}

func describeDirectory(d *directory.Directory) string {
	return fmt.Sprintf("directory %d (logs: %d, relays: %d, auditors: %d)", d.Serial(), len(d.Logs().All()), len(d.Relays()), len(d.Auditors()))
}

func printDirectory(out io.Writer, d *directory.Directory, keeper ed25519.PublicKey) {
	sizing := d.Sizing()
	fmt.Fprintf(out, "%s\nkeeper:  %s\nquorum:  %d\ntiming:  %v\n", describeDirectory(d), directory.FormatKey(keeper), d.Quorum(), d.Timing())
	fmt.Fprintf(out, "custody: %d copies beside the relay's own; it takes %d to open one\n\n", sizing.Copies, sizing.F+1)
	var logs, nodes [][]any
	for _, log := range d.Logs().All() {
		logs = append(logs, []any{log.Origin, log.API, log.HeadsPerHour, log.URL})
	}
	printTable(out, "LOG\tAPI\tHEADS/HOUR\tURL", logs)
	for _, node := range slices.Concat(d.Relays(), d.Auditors()) {
		nodes = append(nodes, []any{node.Name, node.Role, node.Addr, node.URL})
	}
	fmt.Fprintln(out)
	printTable(out, "NODE\tROLE\tADDR\tURL", nodes)
}
