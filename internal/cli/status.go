package cli

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/plaintext"
)

func newStatusCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "status URL",
		Short: "Show a node's view of the logs and of its peers",
		Long: `Status asks a relay or an auditor what it knows. It exits 0 whenever the node
answers, also if the node is not ready or reports a fork.`,
		Example: `  treepollen status http://127.0.0.1:7000
  treepollen status --json https://auditor.example | jq '.logs[] | select(.forks > 0)'`,
		Args: wantArgs(1, 1, "a node's URL"),
		RunE: func(cmd *cobra.Command, args []string) error {
			body, err := askNode(cmd.Context(), http.MethodGet, args[0], "/v1/status", nil)
			if err != nil {
				return err
			}
			var status api.Status
			if err := json.Unmarshal(body, &status); err != nil || status.Name == "" {
				return fmt.Errorf("%s did not answer with a node's status", args[0])
			}
			if asJSON {
				// The node's own bytes, so that a newer node's fields get through.
				_, err := fmt.Fprintf(cmd.OutOrStdout(), "%s\n", bytes.TrimSpace(body))
				return err
			}
			printStatus(cmd.OutOrStdout(), status, time.Now())
			return nil
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON, for programs")
	return cmd
}

func printStatus(out io.Writer, status api.Status, now time.Time) {
	state := "not ready"
	if status.Ready {
		state = "ready"
	}
	fmt.Fprintf(out, "%s (%s): %s, directory %d\n\n", plaintext.Escape(status.Name), plaintext.Escape(status.Role), state, status.Directory)

	var logs, peers [][]any
	for _, log := range status.Logs {
		rate := fmt.Sprintf("%d of %d", log.HeadsLastHour, log.HeadsPerHour)
		logs = append(logs, []any{log.Origin, log.Size, log.Forks, log.Unresolved, rate, timeAgo(log.LastPoll, now), logState(log)})
	}
	printTable(out, "LOG\tSIZE\tFORKS\tUNRESOLVED\tHEADS/HOUR\tPOLLED\tSTATE", logs)
	for _, peer := range status.Peers {
		peers = append(peers, []any{peer.Name, peer.Role, timeAgo(peer.LastHeard, now), peerState(peer)})
	}
	if len(peers) > 0 {
		fmt.Fprintln(out)
		printTable(out, "PEER\tROLE\tHEARD\tSTATE", peers)
	}
	if len(status.Forgers) > 0 {
		fmt.Fprintf(out, "\nPeers that sent forgeries: %s\n", plaintext.Escape(strings.Join(status.Forgers, ", ")))
	}
}

func logState(log api.LogStatus) string {
	var problems []string
	if log.Forks > 0 {
		problems = append(problems, "FORKED")
	}
	if log.OverBudget {
		problems = append(problems, "over budget")
	}
	if log.Withholding {
		problems = append(problems, "withholding proofs")
	}
	if log.PollError != "" {
		problems = append(problems, "poll failed: "+log.PollError)
	}
	return cmp.Or(strings.Join(problems, ", "), "ok")
}

func peerState(peer api.PeerStatus) string {
	switch {
	case peer.CutOff:
		return "cut off for forging"
	case peer.Connected:
		return "connected"
	default:
		return "not connected"
	}
}

func timeAgo(then, now time.Time) string {
	if then.IsZero() {
		return "never"
	}
	return max(0, now.Sub(then)).Round(time.Second).String() + " ago"
}
