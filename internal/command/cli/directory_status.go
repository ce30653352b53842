package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"keelstone.example/treepollen/internal/command/checkup"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	askedAtOnce = 64
	askAgainIn  = 2 * time.Second
)

// A nodeReport is what one node of an edition says of itself.
type nodeReport struct {
	Name    string `json:"name"`
	Role    string `json:"role"`
	Leaving bool   `json:"leaving"`
	// Ready is set only under this edition, and with its key. Else Cause says what it waits for.
	Ready     bool   `json:"ready"`
	Cause     string `json:"cause,omitempty"`
	Directory uint64 `json:"directory,omitempty"`
	Version   string `json:"version,omitempty"`
}

func newDirectoryStatusCommand(keeper *nodedir.Keeper) *cobra.Command {
	var keyText string
	var urls map[string]string
	var wait time.Duration
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "status [FILE | URL]",
		Short: "Show whether every node is ready under the latest edition",
		Long: `Status asks each node of the directory for its readiness, edition and version. It
finds the directory as "show" does. It exits 0 only if all nodes are ready under
that edition, with its keys. Then the next change, or the next new disk, is safe.
A node without a url cannot be asked, unless --url gives it one. A URL that
relays share is asked until each has answered.`,
		Example: `  treepollen directory status --dir net
  treepollen directory status --dir net --wait 1h --url hidden=http://10.0.0.7:7000`,
		Args: wantArgs(0, 1, "at most one file or URL"),
		RunE: func(cmd *cobra.Command, args []string) error {
			key, err := findKeeperKey(*keeper, keyText)
			if err != nil {
				return err
			}
			d, err := findDirectory(cmd.Context(), keeper.Dir, args, key)
			if err != nil {
				return err
			}
			nodes, err := withURLs(d, urls)
			if err != nil {
				return err
			}
			reports := awaitReports(cmd.Context(), d, nodes, time.Now().Add(wait))
			if asJSON {
				err = json.NewEncoder(cmd.OutOrStdout()).Encode(reports)
			} else {
				printReports(cmd.OutOrStdout(), d, reports)
			}
			if count := countUnready(reports); count > 0 {
				err = errors.Join(err, fmt.Errorf("%d of %d nodes are not known to be ready under edition %d", count, len(reports), d.Serial()))
			}
			return err
		},
	}
	cmd.Flags().StringVar(&keyText, "keeper", "", "the keeper's public `key`")
	cmd.Flags().StringToStringVar(&urls, "url", nil, "where to ask a node, as `NAME=URL`")
	cmd.Flags().DurationVar(&wait, "wait", 0, "ask again until all are ready, for up to this `time`")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON, for programs")
	return cmd
}

func withURLs(d *directory.Directory, urls map[string]string) ([]directory.Node, error) {
	for name, url := range urls {
		if _, listed := d.Node(name); !listed || !isNodeURL(url) {
			return nil, fmt.Errorf("--url %q: want the name of a listed node, and a URL such as https://relay.example", name+"="+url)
		}
	}
	nodes := slices.SortedFunc(slices.Values(d.Spec().Nodes), func(a, b directory.Node) int { return api.CompareNames(a.Name, b.Name) })
	for i, node := range nodes {
		nodes[i].URL = cmp.Or(urls[node.Name], node.URL)
	}
	return nodes, nil
}

// awaitReports asks all nodes in each pass, since one that was ready may have been given more to hand over.
func awaitReports(ctx context.Context, d *directory.Directory, nodes []directory.Node, end time.Time) []nodeReport {
	canAskAll := !slices.ContainsFunc(nodes, func(node directory.Node) bool { return node.URL == "" })
	for {
		reports := make([]nodeReport, len(nodes))
		var asking errgroup.Group
		asking.SetLimit(askedAtOnce)
		for i, node := range nodes {
			asking.Go(func() error {
				reports[i] = askReport(ctx, d, node)
				return nil
			})
		}
		_ = asking.Wait() // Each failure is in its report.
		if countUnready(reports) == 0 || !canAskAll || time.Until(end) <= 0 || !clock.Sleep(ctx, min(askAgainIn, time.Until(end))) {
			return reports
		}
	}
}

func askReport(ctx context.Context, d *directory.Directory, node directory.Node) nodeReport {
	r := nodeReport{Name: node.Name, Role: string(node.Role), Leaving: node.Leaving}
	if node.URL == "" {
		r.Cause = "it has no url; give one with --url"
		return r
	}
	status, _, err := askStatus(ctx, node.URL)
	isOfItsSite := func() bool { return err == nil && status.Name != node.Name && d.Site(status.Name) == d.Site(node.Name) }
	for left := checkup.Draws(len(d.SiteRelays(node.Name))); left > 0 && isOfItsSite(); left-- {
		status, _, err = askStatus(ctx, node.URL, checkup.NewConnection...)
	}
	switch {
	case err != nil:
		r.Cause = err.Error()
	case status.Name != node.Name:
		r.Cause = fmt.Sprintf("%s answers at %s", status.Name, node.URL)
	default:
		r.Directory, r.Version, r.Cause = status.Directory, status.Version, causeOfWaiting(d, status)
	}
	r.Ready = r.Cause == ""
	return r
}

func causeOfWaiting(d *directory.Directory, status api.Status) string {
	switch {
	case status.Directory < d.Serial():
		return "it lacks this edition"
	case status.Directory > d.Serial():
		return "it has a later edition than this one"
	case !status.Ready:
		return cmp.Or(status.Problem, "it is catching up, or handing over")
	case status.OnOldKey:
		return "it has yet to switch to its new key"
	}
	return ""
}

func countUnready(reports []nodeReport) (count int) {
	for _, r := range reports {
		if !r.Ready {
			count++
		}
	}
	return count
}

func printReports(out io.Writer, d *directory.Directory, reports []nodeReport) {
	var rows [][]any
	for _, r := range reports {
		edition := "-"
		if r.Directory > 0 {
			edition = fmt.Sprint(r.Directory)
		}
		rows = append(rows, []any{r.Name, r.Role, edition, cmp.Or(r.Version, "-"), r.state()})
	}
	printTable(out, "NODE\tROLE\tEDITION\tVERSION\tSTATE", rows)
	if countUnready(reports) > 0 {
		return
	}
	fmt.Fprintf(out, "\nAll %d nodes are ready under edition %d.\n", len(reports), d.Serial())
	if slices.ContainsFunc(reports, func(r nodeReport) bool { return r.Leaving }) {
		fmt.Fprintln(out, "The entries of those that leave can be deleted.")
	}
	if slices.ContainsFunc(d.Spec().Nodes, func(node directory.Node) bool { return node.OldKey != nil }) {
		fmt.Fprintln(out, "The old_key lines can be deleted, once operators have refreshed their nodes' directory files.")
	}
}

func (r nodeReport) state() string {
	switch {
	case r.Ready && r.Leaving:
		return "done leaving"
	case r.Ready:
		return "ready"
	case r.Leaving:
		return "LEAVING: " + r.Cause
	default:
		return "NOT READY: " + r.Cause
	}
}
