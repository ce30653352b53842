package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/internal/command/daemon"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/procs"
)

func newUpCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "up D",
		Short: "Run every node of a network, each as its own process",
		Long: `Up runs "treepollen serve" for every node folder in D, prints each process's id,
and stops them all on Ctrl-C. The nodes log to standard error.

When one node ends, the others go on. Start it again with "treepollen serve".`,
		Example: `  treepollen up net
  treepollen up net 2>nodes.log`,
		Args:              wantArgs(1, 1, "a network's folder"),
		ValidArgsFunction: completeFolders,
		RunE: func(cmd *cobra.Command, args []string) error {
			return runNetwork(cmd.Context(), args[0], cmd.OutOrStdout())
		},
	}
}

func runNetwork(ctx context.Context, dir string, out io.Writer) error {
	members, err := findMembers(dir)
	if err != nil {
		return err
	}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	var processes []*procs.Process
	defer func() { procs.StopAll(processes...) }()
	var rows [][]any
	for _, member := range members {
		command := procs.Serve(binary, member.Dir)
		command.Output, command.StopGrace = os.Stderr, daemon.StopTime
		process, err := procs.Start(command)
		if err != nil {
			return err
		}
		processes = append(processes, process)
		rows = append(rows, []any{member.Name, process.Pid(), member.URL})
	}
	printTable(out, "NODE\tPID\tURL", rows)
	return reportNodes(ctx, members, processes, out)
}

type member struct {
	nodedir.Member
	// portTaken means that whatever answers at the node's URL is another process.
	portTaken bool
}

// findMembers checks every folder first, so that a mistake starts nothing.
func findMembers(dir string) ([]member, error) {
	dirs, err := nodedir.Find(dir)
	if err != nil {
		return nil, err
	}
	var members []member
	for _, nodeDir := range dirs {
		folder, err := nodedir.Load(nodeDir)
		if err != nil {
			return nil, err
		}
		d, err := folder.Directory(slog.New(slog.DiscardHandler))
		if err != nil {
			return nil, err
		}
		// A node that has left the network says so itself, and stops no other.
		node, _ := d.Node(folder.Config.Name)
		members = append(members, member{
			Member: nodedir.Member{Name: folder.Config.Name, URL: node.URL, Dir: nodeDir}, portTaken: !procs.CanListen(folder.Config.Listen),
		})
	}
	return members, nil
}

// reportNodes tells of nodes that get ready or end, until ctx ends or all have.
func reportNodes(ctx context.Context, members []member, processes []*procs.Process, out io.Writer) error {
	waited, ended := make(chan bool, len(members)), make(chan int, len(members))
	for i, process := range processes {
		go func() {
			waited <- !members[i].portTaken && process.WaitReady(ctx, members[i].URL) == nil
			<-process.Done()
			ended <- i
		}()
	}
	for starting, ready, running := len(members), 0, len(members); running > 0; {
		select {
		case <-ctx.Done():
			return nil
		case isReady := <-waited:
			if isReady {
				ready++
			}
			if starting--; starting == 0 && ready > 0 {
				fmt.Fprintf(out, "%d of %d nodes are ready. Ctrl-C stops them.\n", ready, len(members))
			}
		case i := <-ended:
			running--
			how := "exit status 0"
			if err := processes[i].Wait(); err != nil {
				how = err.Error()
			}
			fmt.Fprintf(out, "%s (pid %d) ended: %s. %d still running.\n", members[i].Name, processes[i].Pid(), how, running)
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	return errors.New("every node has ended")
}
