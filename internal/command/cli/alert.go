package cli

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/internal/auditor/alert"
	"keelstone.example/treepollen/internal/command/nodedir"
)

func newAlertCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "alert",
		Short: "Check a node's alerts",
		Long: `A node runs alert_command and calls alert_webhook, both set in node.toml, when it
has too little traffic or cannot do its job. An auditor also does when a log
forks, passes its head budget or withholds proofs.`,
		Example: `  treepollen alert test net/auditor-1`,
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(&cobra.Command{
		Use:   "test NODE_DIR",
		Short: "Send a test alert",
		Long: `Test sends one alert of the kind "test" to the command and the webhook in
NODE_DIR/node.toml, and exits with 0 only if each took it. The node need not
be running. Run it as the node's user, so that the command has the same rights.`,
		Example:           `  treepollen alert test net/auditor-1`,
		Args:              wantArgs(1, 1, "a node's folder"),
		ValidArgsFunction: completeFolders,
		RunE:              func(cmd *cobra.Command, args []string) error { return sendTestAlert(cmd, args[0]) },
	})
	return cmd
}

func sendTestAlert(cmd *cobra.Command, dir string) (failures error) {
	config, err := nodedir.LoadConfig(dir)
	if err != nil {
		return err
	}
	sinks := alert.Sinks(config.AlertCommand, dir, config.AlertWebhook)
	if len(sinks) == 0 {
		return fmt.Errorf("%s sets neither alert_command nor alert_webhook", filepath.Join(dir, nodedir.ConfigFile))
	}
	test := alert.NewTest(config.Name, time.Now())
	for _, sink := range sinks {
		if err := alert.Send(cmd.Context(), sink, test); err != nil {
			failures = errors.Join(failures, fmt.Errorf("the %s failed: %w", sink.Name(), err))
		} else {
			fmt.Fprintf(cmd.OutOrStdout(), "the %s took the test alert %s\n", sink.Name(), test.ID)
		}
	}
	return failures
}
