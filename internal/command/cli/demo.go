package cli

import (
	"errors"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/internal/command/demo"
)

func newDemoCommand() *cobra.Command {
	var keep bool
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Catch a fork on a small network on this machine",
		Long: `Demo starts logs, relays and auditors as processes on loopback, and sends them
thousands of simulated clients. One log shows one client another history. The
demo exits with 0 only if every auditor proves that fork, and leaves no files.`,
		Example: `  treepollen demo
  treepollen demo --keep`,
		Args: noArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			binary, err := os.Executable()
			if err != nil {
				return err
			}
			return demo.Run(cmd.Context(), binary, keep, cmd.OutOrStdout())
		},
	}
	cmd.Flags().BoolVar(&keep, "keep", false, "leave the network running, and print the address of a status page")
	cmd.AddCommand(&cobra.Command{
		Use:    "log NUMBER EPOCH ADDRESS",
		Short:  "Serve one of the demo's logs",
		Hidden: true,
		Args:   wantArgs(3, 3, "a log's number, a Unix time and an address"),
		RunE: func(cmd *cobra.Command, args []string) error {
			index, badIndex := strconv.Atoi(args[0])
			epoch, badEpoch := strconv.ParseInt(args[1], 10, 64)
			if err := errors.Join(badIndex, badEpoch); err != nil {
				return err
			}
			return demo.ServeLog(cmd.Context(), index, time.Unix(epoch, 0), args[2])
		},
	})
	return cmd
}
