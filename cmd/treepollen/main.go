// Treepollen runs and uses a gossip network that catches a transparency log
// showing different histories to different people. Start with "treepollen demo".
package main

import (
	"os"

	"keelstone.example/treepollen/internal/command/cli"
)

func main() {
	os.Exit(cli.Main(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
