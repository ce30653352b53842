package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/internal/machine/plaintext"
	"keelstone.example/treepollen/internal/shared/api"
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
			status, body, err := askStatus(cmd.Context(), args[0])
			if err != nil {
				return err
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

// askStatus also works through a site that passes on only the clients' routes.
func askStatus(ctx context.Context, nodeURL string, header ...string) (status api.Status, body []byte, err error) {
	isStatus := func(data []byte) bool {
		status = api.Status{}
		return json.Unmarshal(data, &status) == nil && status.Name != ""
	}
	body, err = askNode(ctx, http.MethodGet, nodeURL, "/v1/status", nil, header...)
	if _, unreached := errors.AsType[*url.Error](err); unreached || isStatus(body) {
		return status, body, err
	}
	var check struct{ Status json.RawMessage }
	body, _ = askNode(ctx, http.MethodGet, nodeURL, api.CheckPath, nil, header...) // The first error says more.
	if json.Unmarshal(body, &check) == nil && isStatus(check.Status) {
		return status, check.Status, nil
	}
	return status, nil, cmp.Or(err, fmt.Errorf("%s did not answer with a node's status", nodeURL))
}

func printStatus(out io.Writer, status api.Status, now time.Time) {
	state := "not ready"
	if status.Ready {
		state = "ready"
	}
	fmt.Fprintln(out, plaintext.Escape(fmt.Sprintf("%s (%s): %s, directory %d, version %s", status.Name, status.Role, state, status.Directory, status.Version)))
	if e := status.Exposure; e.Detail != "" {
		fmt.Fprintln(out, plaintext.Escape(status.Answer()+" The cause: "+e.Detail+"."))
	} else if e.State != "" {
		fmt.Fprintln(out, plaintext.Escape(status.Answer()))
	}
	for _, w := range status.Warnings(now) {
		fmt.Fprintln(out, plaintext.Escape("WARNING: "+w.Title+" "+w.Detail))
	}
	fmt.Fprintln(out)
	printLogs(out, status, now)

	var peers [][]any
	for _, node := range status.Nodes {
		peers = append(peers, []any{node.Name, node.Role, timeAgo(node.LastHeard, now), nodeState(node, now), node.Version})
	}
	header := "NODE\tROLE\tHEARD\tSTATE\tVERSION"
	if len(status.Nodes) == 0 { // Only an auditor has the roll.
		header = "PEER\tROLE\tHEARD\tSTATE"
		for _, peer := range status.Peers {
			peers = append(peers, []any{peer.Name, peer.Role, timeAgo(peer.LastHeard, now), peerState(peer)})
		}
	}
	if len(peers) > 0 {
		fmt.Fprintln(out)
		printTable(out, header, peers)
	}
	if len(status.Forgers) > 0 {
		fmt.Fprintf(out, "\nPeers that sent forgeries: %s\n", plaintext.Escape(strings.Join(status.Forgers, ", ")))
	}
}

func printLogs(out io.Writer, status api.Status, now time.Time) {
	header, rows := "LOG\tSIZE\tFORKS\tUNRESOLVED\tHEADS/HOUR\tFROM CLIENTS\tFROM POLLS\tPOLLED\tSTATE", [][]any(nil)
	for _, log := range status.Logs {
		row := []any{log.Origin, log.Size, log.Forks}
		if status.Role == "relay" { // It neither polls nor judges.
			header = "LOG\tSIZE\tFORKS\tSTATE"
		} else {
			rate := fmt.Sprintf("%d of %d", log.HeadsLastHour, log.HeadsPerHour)
			if log.Rate == api.RateUnknown {
				rate = "unknown"
			}
			row = append(row, log.Unresolved, rate, log.FromClients, log.FromPolls, timeAgo(log.LastPoll, now))
		}
		rows = append(rows, append(row, logState(log)))
	}
	printTable(out, header, rows)
}

func nodeState(node api.NodeStatus, now time.Time) string {
	if node.Silent(now) {
		return "SILENT"
	}
	if node.Problem != "" {
		return "PROBLEM: " + node.Problem
	}
	if node.Exposure.State != "" {
		return "up; canaries: " + node.Exposure.String()
	}
	return "up"
}

func logState(log api.LogStatus) string {
	var problems []string
	if log.Forks > 0 {
		problems = append(problems, "FORKED since "+log.FirstFork.UTC().Format(time.RFC3339))
	}
	if log.OverBudget {
		problems = append(problems, "over budget ("+log.RateDetail+")")
	} else if log.RateDetail != "" {
		problems = append(problems, "rate unknown ("+log.RateDetail+")")
	}
	if log.Withholding {
		problems = append(problems, "withholding proofs")
	}
	if log.Distrusted {
		problems = append(problems, "distrusted")
	}
	if log.Retired {
		problems = append(problems, "retired")
	}
	if log.Throttled {
		problems = append(problems, "slows our requests")
	}
	if log.PollError != "" {
		problems = append(problems, "poll failed: "+log.PollError)
	}
	if len(problems) == 0 && log.Rate == api.RateUnknown { // A relay counts nothing.
		return "nothing reported"
	}
	return cmp.Or(strings.Join(problems, ", "), "ok")
}

func peerState(peer api.PeerStatus) string {
	switch {
	case peer.CutOff:
		return "cut off for forging"
	case peer.OtherProtocol:
		return "speaks another protocol"
	case peer.Connected:
		return "connected"
	default:
		return "not connected"
	}
}

func timeAgo(then, now time.Time) string {
	if then.IsZero() {
		return "not yet"
	}
	return max(0, now.Sub(then)).Round(time.Second).String() + " ago"
}
