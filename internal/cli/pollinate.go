package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/nodedir"
	"keelstone.example/treepollen/internal/plaintext"
	"keelstone.example/treepollen/internal/source"
)

const (
	// relaysPerRun bounds a run when a large network is out of reach.
	relaysPerRun = 8
	// worryingRounds is when a head that is still unproven deserves a warning.
	worryingRounds = 5
)

type pollinateFlags struct {
	config                  client.Config
	directory, keeper, logs string
	auditors                []string
	quorum                  int
	noFetch                 bool
}

func newPollinateCommand() *cobra.Command {
	var f pollinateFlags
	cmd := &cobra.Command{
		Use:   "pollinate --state FILE --directory FILE --keeper KEY [HEAD...]",
		Short: "Fetch each log's head, hand it to relays, and keep it until it is proven",
		Long: `Pollinate is a client for cron. It fetches the current head of each log that has a url,
adds the heads in any files given, and hands in all that it holds. It keeps a head
in the state file, and offers it to other relays in later runs, until it has
verified a proof from that head to one that a quorum of auditors cosigned.

Logs, relays and auditors come from a signed directory, or else from --logs, --relay,
--auditor and --quorum. With a directory, --relay picks your own relays; without it,
each run draws some at random. It exits with 0 if every log answered and every
head was acknowledged or proven.`,
		Example: `  treepollen pollinate --state heads.json --directory net/directory --keeper "$KEEPER"
  treepollen pollinate --state heads.json --logs logs.toml --relay https://relay.example \
      --auditor "$VKEY1" --auditor "$VKEY2" --quorum 2 --no-fetch seen.checkpoint`,
		RunE: f.run,
	}
	flags := cmd.Flags()
	flags.StringVar(&f.config.StateFile, "state", "", "the `file` that keeps heads between runs")
	flags.StringVar(&f.directory, "directory", "", "the network's signed directory `file`")
	flags.StringVar(&f.keeper, "keeper", "", "the public `key` that signed the directory")
	flags.StringArrayVar(&f.config.Relays.URLs, "relay", nil, "a relay's `URL` (repeatable)")
	flags.StringVar(&f.logs, "logs", "", "the TOML `file` that lists the logs")
	flags.StringArrayVar(&f.auditors, "auditor", nil, "an auditor's cosigning `vkey` (repeatable)")
	flags.IntVar(&f.quorum, "quorum", 0, "how many auditors must vouch for a head")
	flags.BoolVar(&f.noFetch, "no-fetch", false, "ask no log for its head")
	flags.DurationVar(&f.config.Relays.Timeout, "timeout", client.DefaultTimeout, "how long to wait for each relay")
	requireFlags(cmd, "state")
	cmd.MarkFlagsOneRequired("directory", "logs")
	cmd.MarkFlagsMutuallyExclusive("directory", "logs")
	cmd.MarkFlagsRequiredTogether("directory", "keeper")
	cmd.MarkFlagsRequiredTogether("logs", "auditor", "quorum")
	return cmd
}

func (f *pollinateFlags) run(cmd *cobra.Command, paths []string) error {
	if err := f.configure(); err != nil {
		return err
	}
	files, err := readRawHeads(cmd, paths)
	if err != nil {
		return err
	}
	c, err := client.Open(f.config)
	if err != nil {
		return err
	}
	defer c.Close()

	// One log that is down, or one bad file, must not keep the other heads back.
	heads, problems := f.gather(cmd.Context(), files)
	for _, h := range heads {
		if err := c.Add(h); err != nil {
			results, _ := f.config.Relays.Submit(cmd.Context(), [][]byte{h.Bytes()})
			problems = append(problems, fmt.Errorf("%v is not kept, and was handed in once (%s): %w", h, results[0].Status, err))
		}
	}
	outcomes, err := c.Pollinate(cmd.Context())
	printOutcomes(cmd.OutOrStdout(), cmd.ErrOrStderr(), outcomes)
	if n := c.SetAside(); n > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "warning: %d heads in the state file verify under no known key; they stay there\n", n)
	}
	return errors.Join(append(problems, err)...)
}

func (f *pollinateFlags) configure() (err error) {
	if f.config.StateFile == "" {
		return errors.New("--state needs a file name")
	}
	if err := checkRelayURLs(f.config.Relays.URLs); err != nil {
		return err
	}
	if f.directory != "" {
		return f.useDirectory()
	}
	if len(f.config.Relays.URLs) == 0 {
		return errors.New("--logs needs at least one --relay")
	}
	if f.config.Logs, err = head.LoadLogs(f.logs); err != nil {
		return err
	}
	f.config.Auditors, err = head.NewQuorum(f.auditors, f.quorum)
	return err
}

func (f *pollinateFlags) useDirectory() error {
	keeper, err := parseKeeperFlag(f.keeper)
	if err != nil {
		return err
	}
	d, err := nodedir.ReadDirectory(f.directory, keeper)
	if err != nil {
		return err
	}
	f.config.Logs = d.Logs()
	if f.config.Auditors, err = d.Cosigners(); err != nil {
		return fmt.Errorf("%s lists no auditor, so no head could ever be proven: %w", f.directory, err)
	}
	if urls := &f.config.Relays.URLs; len(*urls) == 0 {
		for _, i := range rand.Perm(len(d.Relays())) {
			if url := d.Relays()[i].URL; url != "" && len(*urls) < relaysPerRun {
				*urls = append(*urls, url)
			}
		}
	}
	return nil
}

// gather returns the heads in the files and at the logs, and what went wrong with the others.
func (f *pollinateFlags) gather(ctx context.Context, files []rawHead) (heads []head.Head, problems []error) {
	var mu sync.Mutex
	note := func(h head.Head, err error) {
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			problems = append(problems, errors.New(plaintext.Escape(err.Error())))
		} else {
			heads = append(heads, h)
		}
	}
	for _, raw := range files {
		note(raw.open(f.config.Logs))
	}
	var fetches sync.WaitGroup
	for _, log := range f.config.Logs.All() {
		if log.URL == "" || f.noFetch {
			continue
		}
		fetches.Go(func() {
			h, err := source.New(log, nil).Latest(ctx, f.config.Logs)
			if err != nil {
				err = fmt.Errorf("fetching the head of %q: %w", log.Origin, err)
			}
			note(h, err)
		})
	}
	fetches.Wait()
	return heads, problems
}

func printOutcomes(out, warnings io.Writer, outcomes []client.Outcome) {
	var rows [][]any
	for _, o := range outcomes {
		fate := "proven, let go"
		if o.CoveredBy.IsZero() {
			fate = "kept"
			if o.Rounds >= worryingRounds {
				fmt.Fprintf(warnings, "warning: %v is still unproven after %d rounds\n", o.Head, o.Rounds)
			}
		}
		rows = append(rows, []any{o.Head.Origin(), o.Head.Size(), fate, o.Relay, describeResult(o.Result)})
	}
	printTable(out, "LOG\tSIZE\tHEAD\tRELAY\tANSWER", rows)
}
