package cli

import (
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/command/loglist"
)

func newLogsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "logs",
		Short: "Make a logs file from well-known logs or published lists",
		Example: `  treepollen logs add --out logs.toml go rekor
  treepollen logs import --out logs.toml log_list.json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(newLogsAddCommand(), newLogsImportCommand())
	return cmd
}

func newLogsAddCommand() *cobra.Command {
	names := strings.Join(loglist.KnownNames(), ", ")
	return writesLogs(&cobra.Command{
		Use:   "add NAME...",
		Short: "Write the entries of well-known logs",
		Long: `Add writes the origins, keys and addresses that this program knows for:
` + names + `.

It contacts nobody. The head budgets are generous estimates.`,
		Example: `  treepollen logs add --out logs.toml go rekor
  treepollen logs add --base logs.toml --out new.toml sigsum`,
		Args: wantArgs(1, math.MaxInt, "one or more of "+names),
	}, func(_ *cobra.Command, name string) (loglist.List, error) { return loglist.Known(name) })
}

func newLogsImportCommand() *cobra.Command {
	var offline bool
	cmd := writesLogs(&cobra.Command{
		Use:   "import LIST...",
		Short: "Turn published lists of logs into a logs file",
		Long: `Import reads lists that you have downloaded ("-" is standard input): Google's CT log
list, version 3, the witness network's logs/v0, Sigstore's trusted_root.json, and
policies in the format of c2sp.org/tlog-policy or of Sigsum.
It leaves out retired, test and mimic CT logs, and names all that it leaves out.

It fetches one head from each address in a list, to learn which API the log serves.
A log that gives none has the API that its list states. Sigstore's states none, so
such a log gets no url.

A log that is in --base or in an earlier list stays as it is, unless --update names
it. Whoever can add a key to a log can forge evidence against it.

Head budgets are twice the expected rate: 36000 an hour for a CT log, and from qpd for
the witness network. That list has no addresses, so add a url to each log that
should be polled.`,
		Example: `  treepollen logs import --out logs.toml log_list.json trusted_root.json
  treepollen logs import --base logs.toml --out new.toml witness-list.txt`,
		Args: wantArgs(1, math.MaxInt, "one or more lists"),
	}, func(cmd *cobra.Command, path string) (loglist.List, error) {
		data, err := readInput(cmd, path)
		if err != nil {
			return loglist.List{}, err
		}
		list, err := loglist.Parse(path, data)
		if offline {
			return list.Ask(cmd.Context(), loglist.Nobody), err
		}
		return list.Ask(cmd.Context(), loglist.Everybody), err
	})
	cmd.Flags().BoolVar(&offline, "offline", false, "contact no log")
	return cmd
}

// writesLogs makes cmd merge the list that each argument stands for, and write the result.
func writesLogs(cmd *cobra.Command, listOf func(*cobra.Command, string) (loglist.List, error)) *cobra.Command {
	var base, out string
	var merger loglist.Merger
	cmd.Flags().StringVar(&base, "base", "", "a logs `file` to add to; its logs are kept as they are")
	cmd.Flags().StringVar(&out, "out", "", "write to this new `file`, not to standard output")
	cmd.Flags().StringArrayVar(&merger.Update, "update", nil, "let the log with this `origin` take further keys, a larger budget, a missing url, another api and distrust")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if base != "" {
			configs, err := loadLogConfigs(base)
			if err != nil {
				return err
			}
			merger.AddBase(configs)
		}
		for _, arg := range args {
			list, err := listOf(cmd, arg)
			if err != nil {
				return err
			}
			merger.Add(list)
		}
		printNotes(cmd, merger.Notes)
		text, err := formatMerged(&merger)
		if err != nil {
			return err
		}
		return writeOutput(cmd.OutOrStdout(), out, text)
	}
	return cmd
}

func formatMerged(merger *loglist.Merger) ([]byte, error) {
	if len(merger.Logs()) == 0 {
		return nil, errors.New("the lists hold no usable log, and a logs file needs one")
	}
	if err := merger.CheckBase(); err != nil {
		return nil, err
	}
	logs, err := head.NewLogs(merger.Logs())
	if err != nil {
		return nil, err
	}
	for _, origin := range merger.Update {
		if _, ok := logs.ByOrigin(origin); !ok {
			return nil, fmt.Errorf("--update: no log has the origin %q", origin)
		}
	}
	return head.FormatLogs(merger.Logs())
}
