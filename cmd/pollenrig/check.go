package main

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/internal/rig/report"
)

type reportFlags struct{ json, brief, table bool }

func (f *reportFlags) register(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&f.json, "json", false, "print the report as JSON")
	cmd.Flags().BoolVar(&f.brief, "brief", false, "list only the slowest forks, and sum up the nodes")
	cmd.Flags().BoolVar(&f.table, "table", false, "first print where the time went: phases, shares of each role, the last ones and a timeline")
	cmd.MarkFlagsMutuallyExclusive("json", "table")
}

func (f *reportFlags) judge(cmd *cobra.Command, dirs ...string) error {
	r, err := report.Judge(dirs...)
	if err != nil {
		return err
	}
	switch {
	case f.json:
		err = json.NewEncoder(cmd.OutOrStdout()).Encode(r)
	case f.table:
		_, err = fmt.Fprint(cmd.OutOrStdout(), r.Table(), "\n", r.Text(f.brief))
	default:
		_, err = fmt.Fprint(cmd.OutOrStdout(), r.Text(f.brief))
	}
	if err == nil && !r.Passed {
		return errFailed
	}
	return err
}

func newCheckCommand() *cobra.Command {
	var f reportFlags
	cmd := &cobra.Command{
		Use:     "check DIR...",
		Short:   "Merge and judge the folders that the machines of one run wrote",
		Example: "  pollenrig check results/ --brief",
		Args:    cobra.MinimumNArgs(1),
		RunE:    func(cmd *cobra.Command, dirs []string) error { return f.judge(cmd, dirs...) },
	}
	f.register(cmd)
	return cmd
}
