package cli

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/internal/command/nodedir"
)

type initFlags struct {
	network                    nodedir.Network
	relays, auditors, basePort int
	zones                      int
	logsFile                   string
	proxies                    []string
	asJSON                     bool
}

func newInitCommand() *cobra.Command {
	var f initFlags
	cmd := &cobra.Command{
		Use:   "init --dir D --logs FILE",
		Short: "Write a whole network that runs on this machine",
		Long: `Init writes the keys, the signed directory and one folder for each node of a
network on loopback. Each node takes three ports, from --base-port up.

The keeper's key and the directory's editable source stay in D, for
"treepollen directory". Init never overwrites a network.`,
		Example: `  treepollen init --dir net --relays 5 --auditors 2 --logs logs.toml --base-port 7000
  treepollen init --dir net --logs logs.toml --trusted-proxy 127.0.0.1/32 --lease 10s --json`,
		Args: noArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			err := f.run(cmd.OutOrStdout())
			if err == nil {
				warnOfFewRelays(cmd.ErrOrStderr(), f.relays)
			}
			return err
		},
	}
	flags, timing := cmd.Flags(), &f.network.Timing
	*timing = timing.WithDefaults()
	flags.SortFlags = false
	flags.StringVar(&f.network.Dir, "dir", "", "the `folder` to write to")
	flags.StringVar(&f.logsFile, "logs", "", "the TOML `file` that lists the logs")
	flags.IntVar(&f.relays, "relays", 5, "number of relays, at least 3")
	flags.IntVar(&f.auditors, "auditors", 2, "number of auditors")
	flags.IntVar(&f.zones, "zones", 0, "deal each role's nodes in turn into this many zones (default each is its own)")
	flags.IntVar(&f.basePort, "base-port", 7000, "the lowest `port` to use")
	addProxyFlag(cmd, &f.proxies)
	flags.BoolVar(&f.asJSON, "json", false, "print the nodes as JSON")
	flags.IntVar(&f.network.Quorum, "quorum", 0, "auditors that must vouch for a head (default a majority, at most 3)")
	flags.Var((*duration)(&timing.Tick), "tick", "the beat of the mix")
	flags.Var((*duration)(&timing.Lease), "lease", "silence after which a relay's heirs take over")
	flags.Var((*duration)(&timing.Poll), "poll", "time between polls of a log")
	flags.Var((*duration)(&timing.Grace), "grace", "how long a head that cannot be judged waits for the mirror")
	flags.Var((*duration)(&timing.Window), "window", "how long a covered head is kept")
	flags.Var((*duration)(&timing.Withholding), "withholding", "how long questions to a log may fail before it is reported")
	requireFlags(cmd, "dir", "logs")
	return cmd
}

func (f *initFlags) run(out io.Writer) (err error) {
	if f.network.Logs, err = loadLogConfigs(f.logsFile); err != nil {
		return err
	}
	if f.network.TrustedProxies, err = nodedir.ParseProxies(f.proxies); err != nil {
		return fmt.Errorf("--trusted-proxy: %w", err)
	}
	if f.network.Nodes, err = nodedir.Loopback(f.relays, f.auditors, f.basePort); err != nil {
		return err
	}
	if err := nodedir.DealZones(f.network.Nodes, f.zones); err != nil {
		return fmt.Errorf("--zones: %w", err)
	}
	members, err := nodedir.InitNetwork(f.network)
	if err != nil {
		return err
	}
	if f.asJSON {
		encoder := json.NewEncoder(out)
		encoder.SetIndent("", "  ")
		return encoder.Encode(members)
	}
	var rows [][]any
	for _, member := range members {
		rows = append(rows, []any{member.Name, member.URL, member.Dir})
	}
	printTable(out, "NODE\tURL\tFOLDER", rows)
	fmt.Fprintf(out, "\nStart the network with: treepollen up %s\n", f.network.Dir)
	return nil
}
