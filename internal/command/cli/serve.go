package cli

import (
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/internal/command/daemon"
)

func newServeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "serve NODE_DIR",
		Short: "Run one relay or auditor",
		Long: `Serve runs the node in NODE_DIR in the foreground, until SIGTERM or Ctrl-C. It
logs to standard error, and takes no notice of SIGHUP.

The settings are in NODE_DIR/node.toml, and the directory says whether the node
is a relay or an auditor. All that the node writes is under NODE_DIR/data. If
that folder is lost, the node fills a new one from its peers.`,
		Example:           `  treepollen serve net/relay-1`,
		Args:              wantArgs(1, 1, "a node's folder"),
		ValidArgsFunction: completeFolders,
		RunE: func(cmd *cobra.Command, args []string) error {
			// Not Ignore, which an alert's command would inherit. SIGPIPE comes when the log's reader has gone.
			signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP, syscall.SIGPIPE)
			return daemon.Run(cmd.Context(), args[0], daemon.Options{Log: cmd.ErrOrStderr(), Version: version()})
		},
	}
}
