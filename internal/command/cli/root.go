// Package cli is the treepollen command line, with one file for each command.
// Commands parse flags and print; the work is done in other packages.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime/debug"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/internal/machine/plaintext"
)

// release is set by scripts/release. Other builds take their version from Go.
var release string

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "treepollen",
		Short: "Catch a transparency log that shows different histories to different people",
		Long: `Treepollen is a gossip network for signed tree heads. Clients hand their heads
to relays, relays mix them in crowds, and auditors compare them and publish
evidence of any fork, which anyone can verify offline.`,
		Example: `  treepollen demo
  treepollen init --dir net --relays 5 --auditors 2 --logs logs.toml --base-port 7000
  treepollen up net`,
		Version:       version(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w (see '%s --help')", err, cmd.CommandPath())
	})
	root.AddCommand(
		newDemoCommand(),
		newInitCommand(),
		newServeCommand(),
		newUpCommand(),
		newStatusCommand(),
		newCheckCommand(),
		newSubmitCommand(),
		newVerifyCommand(),
		newReportCommand(),
		newJudgeCommand(),
		newLocateCommand(),
		newPollinateCommand(),
		newLogsCommand(),
		newKeygenCommand(),
		newRekeyCommand(),
		newDirectoryCommand(),
		newAlertCommand(),
		newVkeyCommand(),
	)
	return root
}

// exitError is a failure with an exit status of its own.
type exitError struct {
	error
	status int
}

// Main runs the command line and returns the exit status. SIGINT and SIGTERM
// cancel the command's context; a second one ends the process at once.
func Main(args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)

	root := newRootCommand()
	root.SetArgs(args)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	if err := root.ExecuteContext(ctx); err != nil {
		for line := range strings.SplitSeq(strings.TrimSpace("treepollen: "+err.Error()), "\n") {
			fmt.Fprintln(stderr, plaintext.Escape(strings.ReplaceAll(line, "\t", "  ")))
		}
		if exit, ok := errors.AsType[exitError](err); ok {
			return exit.status
		}
		return 1
	}
	return 0
}

func version() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
