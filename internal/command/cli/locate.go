package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/source"
)

func newLocateCommand() *cobra.Command {
	var logsFile string
	cmd := &cobra.Command{
		Use:   "locate --logs FILE EVIDENCE.json PLACE [PLACE]",
		Short: "Find the first entry in which a fork's two histories differ",
		Long: `Locate searches both histories for the first entry that differs, and prints its
index, counted from 0. It needs the hashes of both: each PLACE is the URL of a log
or a mirror, or a folder with a log's tiles. Give the places in any order.

It checks every hash against the signed heads, so no place can mislead it. It asks
no place but those that you give, and they learn the sizes of both heads.`,
		Example: `  treepollen locate --logs logs.toml evidence.json https://log.example/ /srv/restored-log`,
		Args:    wantArgs(2, 3, "an evidence file, and one or two URLs or folders"),
		RunE: func(cmd *cobra.Command, args []string) error {
			logs, _, err := readLogs(cmd, logsFile, false, args[0])
			if err != nil {
				return err
			}
			pieces, err := readEvidence(cmd, args[0])
			for _, piece := range pieces {
				if failure := locate(cmd, logs, piece, args[1:]); failure != nil {
					err = errors.Join(err, failure)
				}
			}
			return err
		},
	}
	cmd.Flags().StringVar(&logsFile, "logs", "", "the logs `file` with the log's key and API")
	requireFlags(cmd, "logs")
	return cmd
}

func locate(cmd *cobra.Command, logs *head.Logs, piece rawEvidence, names []string) error {
	e, err := evidence.Parse(logs, piece.data)
	if err != nil {
		return fmt.Errorf("%s proves no fork: %w", piece.name, err)
	}
	if e.IsOutsized() {
		return fmt.Errorf("%s has a tree of 2^62 entries or more, which cannot be read", piece.name)
	}
	heads := e.Heads()
	places, err := openPlaces(cmd.Context(), logs, heads[0].Log(), names)
	if err != nil {
		return err
	}
	first, last := e.Parting()
	for first < last {
		size := first + (last-first+1)/2
		a, errA := places.rootAt(cmd.Context(), size, heads[0])
		b, errB := places.rootAt(cmd.Context(), size, heads[1])
		switch err := errors.Join(errA, errB); {
		case err != nil:
			return fmt.Errorf("the search stopped at entries %d to %d, since no place gave the hashes of one history:\n%w", first, last, err)
		case a == b:
			first = size
		default:
			last = size - 1
		}
	}
	fmt.Fprintf(cmd.OutOrStdout(), "%q: the histories of sizes %d and %d first differ at entry %d\n", e.Origin(), heads[0].Size(), heads[1].Size(), first)
	return nil
}

// place is somewhere that may have the hashes of one of a log's histories.
type place struct {
	name string
	*source.Source
}

type places []place

func openPlaces(ctx context.Context, logs *head.Logs, log *head.Log, names []string) (opened places, err error) {
	for _, name := range names {
		var client *http.Client
		url := strings.TrimSuffix(name, "/") + "/"
		if !strings.Contains(name, "://") {
			if _, err := os.ReadDir(name); err != nil {
				return nil, fmt.Errorf("%s is neither a URL nor a folder: %w", name, err)
			}
			url, client = "file:///", &http.Client{Transport: http.NewFileTransport(http.Dir(name))}
		}
		p := place{name, source.At(log, client, url)}
		_, _ = p.Latest(ctx, logs) // If it has a checkpoint, that size opens other ways to the same hashes.
		opened = append(opened, p)
	}
	return opened, nil
}

// rootAt returns the verified root that a head's history had at a size.
func (all places) rootAt(ctx context.Context, size uint64, h head.Head) (_ head.Hash, failures error) {
	for _, p := range all {
		tree, _, err := p.Link(ctx, head.Tree{N: int64(size)}, h.Tree())
		if err == nil {
			return tree.Hash, nil
		}
		failures = errors.Join(failures, fmt.Errorf("%s, for the head of size %d: %w", p.name, h.Size(), err))
	}
	return head.Hash{}, failures
}
