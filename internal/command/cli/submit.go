package cli

import (
	"errors"
	"fmt"
	"math"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/plaintext"
)

func newSubmitCommand() *cobra.Command {
	var relays client.Relays
	var logsFile string
	cmd := &cobra.Command{
		Use:   "submit --relay URL FILE...",
		Short: "Hand heads to a relay",
		Long: `Submit hands in the checkpoints in each file ("-" is standard input), which may be
a tlog-proof, a Sigstore bundle or any other file that pollinate reads, and prints
the answer for each. What one relay does not take goes to the next --relay. It exits
with 0 only if every head is durable.

With --logs it verifies the heads first, sends only their canonical form, and also
reads Sigsum proofs and CT heads in JSON. Submit keeps nothing and believes the relay;
see "treepollen pollinate" for a client that does neither.`,
		Example: `  curl -s https://log.example/checkpoint | treepollen submit --relay https://relay.example -
  treepollen submit --relay http://127.0.0.1:7000 --logs logs.toml sth.json`,
		Args: wantArgs(1, math.MaxInt, `one or more files, or "-"`),
		RunE: func(cmd *cobra.Command, paths []string) (err error) {
			if err := checkRelayURLs(relays.URLs); err != nil {
				return err
			}
			var logs *head.Logs
			if logsFile != "" {
				if logs, _, err = readLogs(cmd, logsFile, false, paths...); err != nil {
					return err
				}
			}
			heads, unread := readRawHeads(cmd, logs, paths)
			if len(heads) == 0 {
				return unread
			}
			checkpoints, err := toCheckpoints(heads, logs)
			if err != nil {
				return err
			}
			results, err := relays.Submit(cmd.Context(), checkpoints)
			missing := 0
			for i, result := range results {
				fmt.Fprintln(cmd.OutOrStdout(), plaintext.Escape(heads[i].name+": "+describeResult(result)))
				if result.Status != client.Durable {
					missing++
				}
			}
			if missing > 0 {
				return errors.Join(fmt.Errorf("%d of %d heads are not durable", missing, len(results)), err, unread)
			}
			return unread
		},
	}
	cmd.Flags().StringArrayVar(&relays.URLs, "relay", nil, "a relay's `URL`; repeat it for relays to fall back on")
	cmd.Flags().StringVar(&logsFile, "logs", "", "verify the heads first, with this logs `file`")
	cmd.Flags().DurationVar(&relays.Timeout, "timeout", nodeTimeout, "how long to wait for each relay")
	requireFlags(cmd, "relay")
	return cmd
}

// toCheckpoints returns what to send: canonical forms if there is a logs file, else the bytes as read.
func toCheckpoints(heads []rawHead, logs *head.Logs) (checkpoints [][]byte, err error) {
	for _, raw := range heads {
		switch {
		case logs != nil:
			h, err := raw.open(logs)
			if err != nil {
				return nil, err
			}
			raw.data = head.InSeries(h.Bytes())
		case head.IsSTH(raw.data):
			return nil, fmt.Errorf("%s: a CT head in JSON does not name its origin; give --logs", raw.name)
		case head.IsSigsum(raw.data):
			return nil, fmt.Errorf("%s: a Sigsum tree head does not name its key; give --logs", raw.name)
		}
		checkpoints = append(checkpoints, raw.data)
	}
	return checkpoints, nil
}

func describeResult(result client.Result) string {
	text := result.Status
	if result.Reason != "" {
		text += fmt.Sprintf(" (%.40s)", result.Reason)
	}
	if result.Detail != "" {
		text += fmt.Sprintf(": %.300s", result.Detail)
	}
	if result.Alleged {
		text += `; the relay says that it conflicts with a public head ("treepollen pollinate" verifies and saves the evidence)`
	}
	if result.OverBudget && result.Status != client.Refused {
		text += "; the log signs too many heads, so this one may be a tag"
	}
	return text
}
