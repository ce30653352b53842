package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/plaintext"
	"keelstone.example/treepollen/internal/machine/safefile"
	"keelstone.example/treepollen/internal/shared/source"
)

// worryingRounds is when a head that is still unproven deserves a warning.
const worryingRounds = 5

// fetchTime is how long a log can keep the round waiting, with all its retries.
const fetchTime = 20 * time.Second

// The exit statuses of pollinate, beside 0 and 1.
const (
	exitConflict = 3
	exitForked   = 4
)

type pollinateFlags struct {
	config          client.Config
	directory, logs string
	auditors        []string
	quorum          int
	noFetch         bool
}

func newPollinateCommand() *cobra.Command {
	f := pollinateFlags{config: client.Config{ShareStateFile: true}}
	cmd := &cobra.Command{
		Use:   "pollinate --state FILE --keeper KEY --directory URL [HEAD...]",
		Short: "Fetch each log's head, hand it to relays, and keep it until it is proven",
		Long: `Pollinate is a client for cron. It fetches the current head of each log that has a url,
adds the heads in any files given, and hands in all that it holds. It keeps a head
in the state file, and offers it to other relays in later runs, until it has
verified a proof from that head to one that a quorum of auditors cosigned.

A file may hold checkpoints, a CT head in JSON, a Sigstore bundle, or a head that
the go command stored. Logs, relays and auditors come from the signed directory,
which every run refreshes. --logs, --relay and --auditor replace parts of it, or all.

Exit status:
  0  every log answered, and every head was acknowledged or proven
  1  any other trouble
  3  one of your heads conflicts with another that its log signed
  4  a log that you use has forked
With 3 and 4, the verified evidence is saved beside the state file.`,
		Example: `  treepollen pollinate --state heads.json --keeper "$KEEPER" --directory https://relay.example
  treepollen pollinate --state heads.json --logs logs.toml --relay https://relay.example \
      --auditor "$VKEY1" --auditor "$VKEY2" --quorum 2 --no-fetch release.sigstore.json`,
		RunE: f.run,
	}
	flags := cmd.Flags()
	flags.StringVar(&f.config.StateFile, "state", "", "the `file` that keeps heads between runs")
	flags.StringVar(&f.directory, "directory", "", "where to get the first directory: any node's `URL`, or a file")
	flags.StringVar(&f.config.Keeper, "keeper", "", "the public `key` that signs the directory")
	flags.StringArrayVar(&f.config.Relays.URLs, "relay", nil, "a relay's `URL` (repeatable)")
	flags.StringVar(&f.logs, "logs", "", "the `file` that lists the logs")
	flags.StringArrayVar(&f.auditors, "auditor", nil, "an auditor's cosigning `vkey` (repeatable)")
	flags.IntVar(&f.quorum, "quorum", 0, "how many auditors must vouch for a head")
	flags.BoolVar(&f.noFetch, "no-fetch", false, "ask no log for its head")
	flags.DurationVar(&f.config.Relays.Timeout, "timeout", client.DefaultTimeout, "how long to wait for each relay")
	flags.DurationVar(&f.config.Wait, "wait", client.DefaultWait, "how long to wait for the auditors' verdicts; 0 does not wait, and the default grows while a head stays unproven")
	requireFlags(cmd, "state")
	cmd.MarkFlagsRequiredTogether("auditor", "quorum")
	return cmd
}

func (f *pollinateFlags) run(cmd *cobra.Command, paths []string) error {
	if err := f.configure(cmd); err != nil {
		return err
	}
	// Nothing that fails from here on may keep the other heads from the relays.
	c, err := client.Open(f.config)
	if err != nil {
		if c, err = client.Salvage(f.config, err); err != nil {
			return err
		}
	}
	defer c.Close()
	problems := f.refresh(cmd, c)
	if len(problems) > 0 && len(c.Logs().All()) == 0 {
		return errors.Join(problems...)
	}
	problems = append(problems, f.addHeads(cmd, c, paths)...)
	outcomes, err := c.Pollinate(cmd.Context())
	printOutcomes(cmd.OutOrStdout(), cmd.ErrOrStderr(), outcomes)
	if n := c.SetAside(); n > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "warning: %d heads in the state file verify under no known key; they stay there\n", n)
	}
	err = errors.Join(err, errors.Join(problems...), f.saveEvidence(cmd.ErrOrStderr(), c.Forks()))
	switch {
	case errors.Is(err, client.ErrConflict):
		return exitError{err, exitConflict}
	case errors.Is(err, client.ErrForked):
		return exitError{err, exitForked}
	}
	return err
}

// A reading gives the heads in a file or in a log's answer, and an error for each part that these logs do not verify.
type reading func(logs *head.Logs, got func(head.Head, error))

// refusedAnswer keeps a log's answer for a newer directory, since the log need not show it again.
type refusedAnswer struct {
	error
	read reading
}

// addHeads adds what it can at once. It refuses the rest only if no node has a directory that opens it.
func (f *pollinateFlags) addHeads(cmd *cobra.Command, c *client.Client, paths []string) (problems []error) {
	added := map[head.ID]bool{}
	keep := func(h head.Head, err error) {
		if err != nil {
			problems = append(problems, errors.New(plaintext.Escape(err.Error())))
		} else if !added[h.ID()] {
			added[h.ID()] = true
			if err := c.Add(h); err != nil {
				problems = append(problems, fmt.Errorf("%v is not kept, so only this run offers it: %w", h, err))
			}
		}
	}
	fails := func(read reading) (failed bool) {
		read(c.Logs(), func(h head.Head, err error) {
			if failed = failed || err != nil; err == nil {
				keep(h, nil)
			}
		})
		return failed
	}
	var refused []reading
	for _, path := range paths {
		if data, err := readInput(cmd, path); err != nil {
			keep(head.Head{}, err)
		} else if read := readingOfFile(path, data); fails(read) {
			refused = append(refused, read)
		}
	}
	if !f.noFetch {
		fetchHeads(cmd.Context(), c.Logs(), func(h head.Head, err error) {
			if answer, ok := errors.AsType[refusedAnswer](err); ok {
				refused = append(refused, answer.read)
			} else {
				keep(h, err)
			}
		})
	}
	// What is still refused gets an error of its own.
	_ = c.RefreshUntil(cmd.Context(), func(*head.Logs) bool {
		refused = slices.DeleteFunc(refused, func(read reading) bool { return !fails(read) })
		return len(refused) == 0
	})
	for _, read := range refused {
		read(c.Logs(), keep)
	}
	return problems
}

func readingOfFile(path string, data []byte) reading {
	return func(logs *head.Logs, got func(head.Head, error)) {
		heads, err := rawHeadsIn(logs, path, data)
		if err != nil {
			got(head.Head{}, err)
		}
		for _, raw := range heads {
			got(raw.open(logs))
		}
	}
}

func (f *pollinateFlags) configure(cmd *cobra.Command) (err error) {
	switch {
	case f.config.StateFile == "":
		return errors.New("--state needs a file name")
	case f.config.Keeper != "":
		_, err = parseKeeperFlag(f.config.Keeper)
	case f.directory != "":
		return errors.New("--directory needs --keeper, the key that signs it")
	case f.logs == "" || len(f.config.Relays.URLs) == 0 || len(f.auditors) == 0:
		return errors.New("give --keeper and --directory, or else --logs, --relay, --auditor and --quorum")
	}
	if err = errors.Join(err, checkRelayURLs(f.config.Relays.URLs)); err != nil {
		return err
	}
	if !cmd.Flags().Changed("wait") {
		f.config.Wait = 0
	} else if f.config.Wait == 0 {
		f.config.Wait = -1
	}
	if isNodeURL(f.directory) {
		f.config.Directory = f.directory
	}
	if f.logs != "" {
		if f.config.Logs, err = readLogs(cmd, f.logs); err != nil {
			return err
		}
	}
	if len(f.auditors) > 0 {
		f.config.Auditors, err = head.NewQuorum(f.auditors, f.quorum)
	}
	return err
}

// refresh comes before the heads are opened, since a log or its key may be new.
func (f *pollinateFlags) refresh(cmd *cobra.Command, c *client.Client) (problems []error) {
	if f.directory != f.config.Directory {
		if signed, err := readInput(cmd, f.directory); err != nil {
			problems = append(problems, fmt.Errorf("--directory wants a URL such as https://relay.example, or a file: %w", err))
		} else if err := c.UseDirectory(signed); err != nil {
			problems = append(problems, fmt.Errorf("%s: %w", f.directory, err))
		}
	}
	if err := c.Refresh(cmd.Context()); err != nil && c.Serial() > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "warning: going on with directory %d: %.300s\n", c.Serial(), plaintext.Escape(err.Error()))
	} else if err != nil && len(problems) == 0 {
		problems = append(problems, err)
	}
	return problems
}

// fetchHeads asks all logs at once, and calls got for one at a time.
func fetchHeads(ctx context.Context, logs *head.Logs, got func(head.Head, error)) {
	ctx, cancel := context.WithTimeout(ctx, fetchTime)
	defer cancel()
	var mu sync.Mutex
	var fetches sync.WaitGroup
	for _, log := range logs.All() {
		if log.URL == "" || log.Retired {
			continue
		}
		fetches.Go(func() {
			heads, err := fetchHeadsOf(ctx, logs, log)
			mu.Lock()
			defer mu.Unlock()
			tellFetched(log, heads, err, got)
		})
	}
	fetches.Wait()
}

func tellFetched(log *head.Log, heads []head.Head, err error, got func(head.Head, error)) {
	if err != nil {
		got(head.Head{}, fmt.Errorf("fetching the head of %q: %w", log.Origin, err))
	}
	for _, h := range heads {
		got(h, nil)
	}
}

func fetchHeadsOf(ctx context.Context, logs *head.Logs, log *head.Log) (heads []head.Head, err error) {
	var unread error
	var again reading
	// The default client does not name itself, so the log cannot show pollinators an honest face.
	err = source.New(log, nil).ReadLatest(ctx, func(answer []byte) error {
		answer = slices.Clone(answer)
		again = func(logs *head.Logs, got func(head.Head, error)) {
			heads, err := headsInAnswer(logs, log, answer)
			tellFetched(log, heads, err, got)
		}
		if heads, unread = headsInAnswer(logs, log, answer); len(heads) == 0 {
			return unread
		}
		return nil
	})
	if err = cmp.Or(err, unread); unread != nil {
		err = refusedAnswer{err, again}
	}
	return heads, err
}

// headsInAnswer reads a log's answer as a file is read, since other clients may see any head in it.
func headsInAnswer(logs *head.Logs, log *head.Log, answer []byte) ([]head.Head, error) {
	if listed, ok := logs.ByOrigin(log.Origin); ok && log.API == head.APISigsum {
		return headsInSigsum(listed, answer)
	}
	heads, unread := validHeadsIn(logs, answer)
	if heads = slices.DeleteFunc(heads, func(h head.Head) bool { return h.LogID() != log.ID() }); len(heads) == 0 {
		return nil, cmp.Or(unread, errors.New("the head is of another log"))
	}
	// Rekor's other shards need not be listed, and a head's own lines need not be heads.
	if _, err := openWhole(logs, answer); err == nil || log.API == head.APIRekor {
		unread = nil
	}
	return heads, unread
}

// headsInSigsum also reads an answer that is several, joined.
func headsInSigsum(log *head.Log, answer []byte) (heads []head.Head, failure error) {
	if h, err := log.OpenSigsum(answer); err == nil {
		return []head.Head{h}, nil
	}
	for piece := range strings.SplitSeq(strings.TrimPrefix(string(answer), "size="), "\nsize=") {
		if h, err := log.OpenSigsum([]byte("size=" + piece)); err == nil {
			heads = append(heads, h)
		} else {
			failure = cmp.Or(failure, err)
		}
	}
	return heads, failure
}

// saveEvidence gives each piece a file of its own, whose name follows from its content.
func (f *pollinateFlags) saveEvidence(out io.Writer, forks []client.Fork) (failure error) {
	for _, fork := range forks {
		data, err := fork.Evidence.MarshalJSON()
		if err != nil {
			return err
		}
		sum := sha256.Sum256(data)
		path := fmt.Sprintf("%s.fork-%x.json", f.config.StateFile, sum[:8])
		printFork(out, fork.Evidence)
		safefile.RemoveDrafts(path)
		if err := safefile.Replace(path, append(data, '\n'), 0o600); err != nil {
			failure = fmt.Errorf("the evidence has no file of its own: %w", err)
			fmt.Fprintf(out, "  the evidence is %s\n", plaintext.Escape(string(data)))
		} else {
			fmt.Fprintf(out, "  the evidence is saved as %s\n", plaintext.Escape(path))
		}
		if !fork.Own.IsZero() {
			fmt.Fprintf(out, "  Distrust whatever you checked against your head of size %d.\n", fork.Own.Size())
			fmt.Fprintln(out, `  Relays pass it on in a crowd; "treepollen report" tells an auditor now, and shows it your address.`)
		}
	}
	return failure
}

func printOutcomes(out, warnings io.Writer, outcomes []client.Outcome) {
	var rows [][]any
	for _, o := range outcomes {
		fate := "kept"
		switch {
		case !o.CoveredBy.IsZero():
			fate = "proven, let go"
		case o.Conflict != nil:
			fate = "CONFLICTS, kept"
		case o.Rounds >= worryingRounds:
			fmt.Fprintf(warnings, "warning: %v is still unproven after %d rounds: %s\n", o.Head, o.Rounds, o.Cause)
		}
		if o.OverBudget {
			fmt.Fprintf(warnings, "warning: the relay says that the log signs too many heads, so %v may be a tag that marks you\n", o.Head)
		}
		o.Alleged, o.OverBudget = false, false // Both are told above.
		rows = append(rows, []any{o.Head.Origin(), o.Head.Size(), fate, o.Relay, describeResult(o.Result), o.Cause})
	}
	printTable(out, "LOG\tSIZE\tHEAD\tRELAY\tANSWER\tWHY KEPT", rows)
}
