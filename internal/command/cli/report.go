package cli

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/internal/machine/plaintext"
	"keelstone.example/treepollen/internal/shared/api"
)

func newReportCommand() *cobra.Command {
	var auditors []string
	cmd := &cobra.Command{
		Use:   "report --auditor URL EVIDENCE.json",
		Short: "Send evidence of a fork to an auditor",
		Long: `Report sends the evidence in a file ("-" is standard input) to each auditor given,
which verifies it and spreads it to all the others. It reads what "verify" reads.

No crowd hides you: the auditor sees your address beside your head. Without a report,
the head still reaches the auditors through its relay, once that has a crowd. Only a head
of over 64 KiB, or of a size from 2^62, has no other way: "judge" makes its evidence.`,
		Example: `  treepollen report --auditor https://auditor.example heads.json.fork-1a2b3c4d5e6f7a8b.json`,
		Args:    wantArgs(1, 1, "one evidence file"),
		RunE: func(cmd *cobra.Command, args []string) error {
			pieces, err := readEvidence(cmd, args[0])
			if err != nil {
				return err
			}
			var failures []error
			for _, auditor := range auditors {
				for _, piece := range pieces {
					answer, err := askNode(cmd.Context(), http.MethodPost, auditor, "/v1/evidence", piece.data)
					if err == nil {
						err = api.CheckReported(answer)
					}
					if err != nil {
						failures = append(failures, fmt.Errorf("%s is not reported to %s: %w", piece.name, auditor, err))
					} else {
						fmt.Fprintln(cmd.OutOrStdout(), plaintext.Escape(piece.name+" is with "+auditor))
					}
				}
			}
			return errors.Join(failures...)
		},
	}
	cmd.Flags().StringArrayVar(&auditors, "auditor", nil, "an auditor's `URL` (repeatable)")
	requireFlags(cmd, "auditor")
	return cmd
}
