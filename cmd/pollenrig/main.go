// Pollenrig tests a treepollen network: it runs a scenario against real processes, on one machine or
// many, and judges what happened against the network's promises. See docs/rig.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// errFailed is a run that was carried out, and broke a promise or missed an expectation.
var errFailed = errors.New("the scenario failed")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	root := &cobra.Command{
		Use:           "pollenrig",
		Short:         "Hold a treepollen network to its promises, under load, while nodes fail and lie",
		Example:       "  pollenrig run scenarios/small.toml",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(newRunCommand(), newBindCommand(), newCheckCommand(), newPlanCommand(), newNodeCommand())
	err := root.ExecuteContext(ctx)
	if errors.Is(err, errFailed) {
		os.Exit(1)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "pollenrig:", err)
		os.Exit(2)
	}
}
