package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/relay/custody"
	"keelstone.example/treepollen/internal/shared/directory"
)

func newDirectoryShowCommand(keeper *nodedir.Keeper) *cobra.Command {
	var keyText string
	cmd := &cobra.Command{
		Use:   "show [FILE | URL]",
		Short: "Verify a signed directory and list what it holds",
		Long: `Show lists the directory in --dir, in a file, or in use at a node, with the nodes
in ring order. It takes the keeper's key from --keeper, or else from --dir, which
may be the keeper's folder or a node's.`,
		Example: `  treepollen directory show --dir net
  treepollen directory show --keeper "$KEEPER" https://auditor.example`,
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
			printDirectory(cmd.OutOrStdout(), d)
			return nil
		},
	}
	cmd.Flags().StringVar(&keyText, "keeper", "", "the keeper's public `key`")
	return cmd
}

func findKeeperKey(keeper nodedir.Keeper, text string) (ed25519.PublicKey, error) {
	if text != "" {
		return parseKeeperFlag(text)
	}
	if isNodeFolder(keeper.Dir) {
		config, err := nodedir.LoadConfig(keeper.Dir)
		return config.Keeper, err
	}
	return keeper.Signer()
}

func isNodeFolder(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, nodedir.ConfigFile))
	return err == nil
}

func findDirectory(ctx context.Context, dir string, args []string, keeper ed25519.PublicKey) (*directory.Directory, error) {
	switch {
	case len(args) == 0 && !isNodeFolder(dir):
		return nodedir.ReadDirectory(filepath.Join(dir, nodedir.DirectoryFile), keeper)
	case len(args) == 0:
		folder := nodedir.Folder{Dir: dir, Config: nodedir.Config{Keeper: keeper}}
		return folder.Directory(slog.Default())
	case strings.Contains(args[0], "://"):
		signed, err := askNode(ctx, http.MethodGet, args[0], directoryPath+"?shards=1", nil)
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

// warnOfFewRelays names the one promise that the smallest network cannot keep.
func warnOfFewRelays(out io.Writer, relays int) {
	if relays < 4 {
		fmt.Fprintln(out, "Warning: with three relays, each can read the others' pending heads, though no client's address. From four on, none can alone.")
	}
}

func printRisks(out io.Writer, d *directory.Directory) {
	fmt.Fprintf(out, "The network would not survive the loss, at once, of:\n  %s\n", strings.Join(d.Losses(), "\n  "))
	printSites(out, d)
	var leaving, rekeyed []string
	for _, node := range d.Spec().Nodes {
		if node.Leaving {
			leaving = append(leaving, node.Name)
		} else if node.OldKey != nil {
			rekeyed = append(rekeyed, node.Name)
		}
	}
	if len(leaving) > 0 {
		fmt.Fprintf(out, "Leaving, and to be removed once all nodes are ready: %s.\n", strings.Join(leaving, ", "))
	}
	if len(rekeyed) > 0 {
		fmt.Fprintf(out, "Nodes whose old_key is still accepted: %d, such as %s.\n", len(rekeyed), rekeyed[0])
	}
	if names := d.PlacedByName(); len(names) > 0 {
		fmt.Fprintf(out, "Relays that could have chosen their places by their names: %d, such as %s.\n"+
			"To draw one's place anew, remove it, and add it in a later edition.\n", len(names), names[0])
	}
}

// printSites lets the keeper see an applicant that claims another's URL.
func printSites(out io.Writer, d *directory.Directory) {
	for _, node := range d.Spec().Nodes {
		relays := d.SiteRelays(node.Name)
		if relays == nil || relays[0].Name != node.Name {
			continue
		}
		var names []string
		for _, relay := range relays {
			names = append(names, relay.Name)
		}
		fmt.Fprintf(out, "Relays that count as one, since they share %s: %s.\n", node.URL, strings.Join(names, ", "))
	}
	if sites, _ := d.CountSites(); sites < directory.MinRelays {
		fmt.Fprintln(out, "Warning: with under three URLs, relays that share one hold each other's copies and key shares.")
	}
}

func printDirectory(out io.Writer, d *directory.Directory) {
	sizes := custody.SizesFor(len(d.Holding()))
	fmt.Fprintf(out, "%s\nkeeper:  %s\n", describeDirectory(d), directory.FormatKey(d.Keeper()))
	if group := d.Keepers(); !group.IsZero() {
		fmt.Fprintf(out, "  which stands for any %d of:\n  %s\n", group.Needed, strings.Join(group.Members, "\n  "))
	}
	fmt.Fprintf(out, "quorum:  %d\ntiming:  %v\n", d.Quorum(), d.Timing())
	fmt.Fprintf(out, "custody: %d copies beside the relay's own; it takes %d to open one\n\n", sizes.Copies, sizes.Threshold)
	var logs, nodes [][]any
	for _, log := range d.Logs().All() {
		logs = append(logs, []any{log.Origin, log.API, log.HeadsPerHour, cmp.Or(log.URL, "-"), standingOf(log)})
	}
	printTable(out, "LOG\tAPI\tHEADS/HOUR\tURL\tSTATE", logs)
	for _, node := range slices.Concat(d.Relays(), d.Auditors()) {
		nodes = append(nodes, []any{node.Name, node.Role, node.Addr, cmp.Or(node.URL, "-"), cmp.Or(node.Zone, "-"), cmp.Or(node.Operator, "-")})
	}
	fmt.Fprintln(out)
	printTable(out, "NODE\tROLE\tADDR\tURL\tZONE\tOPERATOR", nodes)
	fmt.Fprintln(out)
	printRisks(out, d)
}

func standingOf(log *head.Log) string {
	switch {
	case log.Distrusted && log.Retired:
		return "distrusted, retired"
	case log.Distrusted:
		return "distrusted"
	case log.Retired:
		return "retired"
	default:
		return "-"
	}
}
