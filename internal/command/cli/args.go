package cli

import (
	"crypto/ed25519"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/internal/shared/directory"
)

// wantArgs checks the number of arguments, and says what they should have been.
func wantArgs(least, most int, what string) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < least || len(args) > most {
			return fmt.Errorf("%s takes %s (see '%s --help')", cmd.Name(), what, cmd.CommandPath())
		}
		return nil
	}
}

var noArgs = wantArgs(0, 0, "no arguments")

func requireFlags(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
}

func completeFolders(*cobra.Command, []string, string) ([]cobra.Completion, cobra.ShellCompDirective) {
	return nil, cobra.ShellCompDirectiveFilterDirs
}

// duration is a flag that reads what the directory's source does.
type duration time.Duration

func (d *duration) Set(text string) error {
	value, err := directory.ParseDuration(text)
	*d = duration(value)
	return err
}

func (d *duration) String() string { return directory.FormatDuration(time.Duration(*d)) }

func (*duration) Type() string { return "duration" }

func addProxyFlag(cmd *cobra.Command, proxies *[]string) {
	cmd.Flags().StringSliceVar(proxies, "trusted-proxy", nil, "believe X-Forwarded-For from front proxies in this `CIDR` (may be repeated)")
}

func parseKeeperFlag(text string) (ed25519.PublicKey, error) {
	key, err := directory.ParseKey(text)
	if err != nil {
		return nil, fmt.Errorf("--keeper: %w", err)
	}
	return key, nil
}
