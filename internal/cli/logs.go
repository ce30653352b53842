package cli

import (
	"errors"
	"fmt"
	"math"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/loglist"
	"keelstone.example/treepollen/internal/plaintext"
)

func newLogsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "logs",
		Short:   "Make a logs file from published lists",
		Example: `  treepollen logs import --out logs.toml log_list.json`,
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(newLogsImportCommand())
	return cmd
}

func newLogsImportCommand() *cobra.Command {
	var base, out string
	cmd := &cobra.Command{
		Use:   "import LIST...",
		Short: "Turn Google's CT log list or the witness network's list into a logs file",
		Long: `Import reads lists that you have downloaded ("-" is standard input): Google's CT log
list, version 3, and the witness network's logs/v0. It leaves out retired logs and
says so. A log that is in several lists gets all its keys.

Head budgets are twice the expected rate: 7200 an hour for a CT log, and from qpd for
the witness network. That list has no addresses, so add a url to each log that
should be polled.`,
		Example: `  treepollen logs import --out logs.toml log_list.json witness-list.txt
  treepollen logs import --base logs.toml --out new.toml log_list.json`,
		Args: wantArgs(1, math.MaxInt, "one or more lists"),
		RunE: func(cmd *cobra.Command, paths []string) error {
			configs, err := importLists(cmd, base, paths)
			if err != nil {
				return err
			}
			text, err := head.FormatLogs(configs)
			if err != nil {
				return err
			}
			return writeOutput(cmd.OutOrStdout(), out, text)
		},
	}
	cmd.Flags().StringVar(&base, "base", "", "a logs `file` to add to; its logs and URLs are kept")
	cmd.Flags().StringVar(&out, "out", "", "write to this new `file`, not to standard output")
	return cmd
}

func importLists(cmd *cobra.Command, base string, paths []string) (configs []head.LogConfig, err error) {
	if base != "" {
		if configs, err = loadLogConfigs(base); err != nil {
			return nil, err
		}
	}
	for _, path := range paths {
		data, err := readInput(cmd, path)
		if err != nil {
			return nil, err
		}
		list, err := loglist.Parse(path, data)
		if err != nil {
			return nil, err
		}
		for _, why := range list.Skipped {
			fmt.Fprintln(cmd.ErrOrStderr(), "left out:", plaintext.Escape(why))
		}
		configs = append(configs, list.Logs...)
	}
	if configs = loglist.Merge(configs); len(configs) == 0 {
		return nil, errors.New("the lists hold no usable log")
	}
	_, err = head.NewLogs(configs)
	return configs, err
}
