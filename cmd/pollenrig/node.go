package main

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/internal/rig/rigged"
)

func newNodeCommand() *cobra.Command {
	var config rigged.Config
	var behave string
	cmd := &cobra.Command{
		Use:   "node NODE_DIR",
		Short: "Run one node with faults or malice built in (run starts these)",
		Long: `Node runs the same daemon as "treepollen serve". On SIGUSR1 it reads
NODE_DIR/conditions.json, which can step its clock, fill its disk and block callers.`,
		Example: "  pollenrig node --fault-disk net/relay-3",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			config.Dir = args[0]
			if behave != "" {
				data, err := os.ReadFile(behave)
				if err == nil {
					err = json.Unmarshal(data, &config.Malice)
				}
				if err != nil {
					return fmt.Errorf("--behave: %w", err)
				}
			}
			return rigged.Run(cmd.Context(), config)
		},
	}
	cmd.Flags().BoolVar(&config.FaultDisk, "fault-disk", false, "keep unsynced writes in memory, so that a kill loses them")
	cmd.Flags().StringVar(&config.Gate, "gate", "", "listen for peers here, and pass on those that are not blocked")
	cmd.Flags().StringVar(&behave, "behave", "", "a JSON file that makes the relay malicious")
	return cmd
}
