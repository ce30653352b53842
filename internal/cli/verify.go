package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
)

func newVerifyCommand() *cobra.Command {
	var logsFile string
	cmd := &cobra.Command{
		Use:   "verify --logs FILE EVIDENCE.json",
		Short: "Check evidence of a fork, offline",
		Long: `Verify checks both signatures and both proofs of one evidence object ("-" is
standard input). It trusts only the keys in the logs file, and exits with 0 only
if the evidence proves a fork.`,
		Example: `  treepollen verify --logs logs.toml evidence.json
  curl -s https://auditor.example/v1/forks | jq '.forks[0]' | treepollen verify --logs logs.toml -`,
		Args: wantArgs(1, 1, "one evidence file"),
		RunE: func(cmd *cobra.Command, args []string) error {
			logs, err := head.LoadLogs(logsFile)
			if err != nil {
				return err
			}
			data, err := readInput(cmd, args[0])
			if err != nil {
				return err
			}
			e, err := evidence.Parse(logs, data)
			if err != nil {
				return fmt.Errorf("%s proves no fork: %w", args[0], err)
			}
			printFork(cmd.OutOrStdout(), e)
			return nil
		},
	}
	cmd.Flags().StringVar(&logsFile, "logs", "", "the TOML `file` with the log's key")
	requireFlags(cmd, "logs")
	return cmd
}

func printFork(out io.Writer, e evidence.Evidence) {
	fmt.Fprintf(out, "fork: %q signed two histories that differ at size %d\n", e.Origin(), e.Size())
	for i, h := range e.Heads() {
		fmt.Fprintf(out, "  its head of size %d has the root %s there\n", h.Size(), e.Roots()[i])
	}
}
