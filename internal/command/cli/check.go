package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/internal/command/checkup"
	"keelstone.example/treepollen/internal/machine/plaintext"
)

func newCheckCommand() *cobra.Command {
	var keyText string
	var privateURLs []string
	cmd := &cobra.Command{
		Use:   "check --keeper KEY URL",
		Short: "Test a node from outside, and name what is wrong",
		Long: `Check does what clients and peers do. It asks the node for its health and its
directory, calls its peer address, tests what it makes of its front proxy, hands
a head in to a relay, and asks auditors when they last heard the node and
whether their canaries come out of it. It times a relay's answers, and checks each
relay behind a load balancer. It has only public heads, which a busy relay answers
first: with --metrics it also judges what the relay's real clients get.

Give the URL that clients use, and run it on another machine than the node's.
It exits 0 only if nothing failed.`,
		Example: `  treepollen check --keeper "$KEEPER" https://www.acme.example`,
		Args:    wantArgs(1, 1, "a node's URL"),
		RunE: func(cmd *cobra.Command, args []string) error {
			keeper, err := parseKeeperFlag(keyText)
			if err != nil {
				return err
			}
			failed := 0
			var clients []checkup.Finding
			for _, url := range privateURLs {
				clients = append(clients, checkup.Clients(cmd.Context(), askNode, url))
			}
			for _, f := range append(checkup.Run(cmd.Context(), askNode, args[0], keeper), clients...) {
				fmt.Fprintf(cmd.OutOrStdout(), "%-4s  %-9s  %s\n", f.Grade, f.Subject, plaintext.Escape(f.Text))
				if f.Grade == checkup.Fail {
					failed++
				}
			}
			if failed > 0 {
				return fmt.Errorf("%d of the checks failed", failed)
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&keyText, "keeper", "", "the keeper's public `key`, as in node.toml")
	cmd.Flags().StringArrayVar(&privateURLs, "metrics", nil, "the `URL` of a relay's private port; repeat it for a site")
	requireFlags(cmd, "keeper")
	return cmd
}
