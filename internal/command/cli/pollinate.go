package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/plaintext"
	"keelstone.example/treepollen/internal/machine/safefile"
)

// worryingRounds is when a head that is still unproven deserves a warning.
const worryingRounds = 5

// The exit statuses of pollinate, beside 0 and 1.
const (
	exitConflict = 3
	exitForked   = 4
	exitUnproven = 5
)

type pollinateFlags struct {
	config                  client.Config
	directory, logs, policy string
	auditors                []string
	quorum                  int
	noFetch, requireProof   bool

	silent []string // the logs of --logs that cannot be fetched, since they did not tell their API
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

A file may be a checkpoint, a tlog-proof, a Sigsum proof, a Sigstore bundle, a Rekor
entry, a CT head in JSON, a monitor's state, or a file of the go command's checksum
cache. Only its heads are sent, never an entry's index or inclusion proof.

Logs, relays and auditors come from the signed directory, which a run renews when a relay has another.
--logs, --relay and --auditor or --policy replace parts of it, or all.

Exit status:
  0  every log answered, and every head was acknowledged or proven; the last line says which
  1  any other trouble, such as a log that withholds your head's proof, or relays that are cut off
  3  one of your heads conflicts with another that its log signed
  4  a log that you use has forked: one of which you ever gave a head in a file
  5  with --require-proof, a head is unproven and nothing else is wrong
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
	flags.StringVar(&f.policy, "policy", "", "a tlog-policy `file` whose quorum must vouch for a head, in place of --auditor and --quorum")
	flags.BoolVar(&f.noFetch, "no-fetch", false, "ask no log for its head")
	flags.BoolVar(&f.requireProof, "require-proof", false, "exit 5 if a head stays unproven, even one that is only young")
	flags.DurationVar(&f.config.Relays.Timeout, "timeout", client.DefaultTimeout, "how long to wait for each relay")
	flags.DurationVar(&f.config.Wait, "wait", client.DefaultWait, "how long to wait for the auditors' verdicts; 0 waits only for a head that is a side of evidence, and the default grows while a head stays unproven")
	requireFlags(cmd, "state")
	cmd.MarkFlagsRequiredTogether("auditor", "quorum")
	cmd.MarkFlagsMutuallyExclusive("auditor", "policy")
	return cmd
}

func (f *pollinateFlags) run(cmd *cobra.Command, paths []string) error {
	if err := f.configure(cmd, paths); err != nil {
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
		return f.conclude(cmd, c, errors.Join(problems...))
	}
	problems = append(problems, f.addHeads(cmd, c, paths)...)
	outcomes, err := c.Pollinate(cmd.Context())
	printOutcomes(cmd.OutOrStdout(), cmd.ErrOrStderr(), outcomes)
	// With no directory, the check takes a request.
	if c.Serial() > 0 || slices.ContainsFunc(outcomes, func(o client.Outcome) bool { return o.Cause == client.NoQuorum }) {
		if err := c.CheckAuditors(cmd.Context()); err != nil {
			problems = append(problems, fmt.Errorf("%s is refused: %w", cmp.Or(f.policy, "--auditor"), err))
		}
	}
	if n := c.SetAside(); n > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "warning: %d heads in the state file verify under no known key; they stay there\n", n)
	}
	err = f.conclude(cmd, c, errors.Join(err, errors.Join(problems...)))
	unproven := len(slices.DeleteFunc(slices.Clone(outcomes), func(o client.Outcome) bool { return !o.CoveredBy.IsZero() }))
	switch {
	case err != nil:
		return err
	case unproven == 0:
		fmt.Fprintln(cmd.OutOrStdout(), "No head is left unproven.")
	case f.requireProof:
		return exitError{fmt.Errorf("no all-clear: %d of %d heads are unproven", unproven, len(outcomes)), exitUnproven}
	default:
		fmt.Fprintf(cmd.OutOrStdout(), "No all-clear yet: %d of %d heads are unproven, and stay for the next run.\n", unproven, len(outcomes))
	}
	return nil
}

// conclude tells of the client's evidence, which decides the exit status whatever else went wrong.
func (f *pollinateFlags) conclude(cmd *cobra.Command, c *client.Client, err error) error {
	out, forks := cmd.ErrOrStderr(), c.Forks()
	if others := c.OtherForks(); len(others) > 0 && !f.noFetch {
		fmt.Fprintln(out, "warning: there is evidence against a log of which you gave no head")
		err = errors.Join(err, f.saveEvidence(out, others))
	}
	err = errors.Join(err, f.saveEvidence(out, forks))
	switch {
	case slices.ContainsFunc(forks, func(fork client.Fork) bool { return !fork.Own.IsZero() }):
		return exitError{err, exitConflict}
	case slices.ContainsFunc(forks, func(fork client.Fork) bool { return !isDistrusted(c.Logs(), fork.Evidence.Origin()) }):
		return exitError{err, exitForked}
	case len(forks) > 0:
		fmt.Fprintln(out, "warning: a log that you have used has forked, and is now distrusted")
	}
	return err
}

func isDistrusted(logs *head.Logs, origin string) bool {
	log, known := logs.ByOrigin(origin)
	return known && log.Distrusted
}

// A reading gives the heads in a file or in a log's answer, and an error for each part that these logs do not verify.
type reading func(logs *head.Logs, got func(head.Head, error))

// A collector gives the client the heads of files and of logs' answers.
type collector struct {
	client   *client.Client
	relied   map[string]bool // has each checkpoint that the client was given
	refused  []input
	problems []error
}

// An input is relied on if the user gave it. Fetching a log's head is no use of that log.
type input struct {
	read   reading
	relied bool
}

func (c *collector) keep(h head.Head, relied bool) {
	if was, given := c.relied[string(h.AsHeld())]; given && (was || !relied) {
		return
	}
	c.relied[string(h.AsHeld())] = relied
	if relied {
		// The round tells of a fork, and Carry of a failed save.
		if err := c.client.Add(h); errors.Is(err, client.ErrDistrusted) {
			c.complain(fmt.Errorf("%w: %v", client.ErrDistrusted, h))
		}
	}
	if err := c.client.Carry(h); err != nil {
		c.problems = append(c.problems, fmt.Errorf("%v is not kept, so only this run offers it: %w", h, err))
	}
}

func (c *collector) complain(err error) {
	c.problems = append(c.problems, errors.New(plaintext.Escape(err.Error())))
}

// take keeps the heads that open, and returns the errors of the rest.
func (c *collector) take(in input) (refusals []error) {
	in.read(c.client.Logs(), func(h head.Head, err error) {
		if err != nil {
			refusals = append(refusals, err)
		} else {
			c.keep(h, in.relied)
		}
	})
	return refusals
}

// fetch keeps each log's head, and returns the errors of those that gave none.
func (c *collector) fetch(ctx context.Context) (failures []error) {
	fetchHeads(ctx, c.client.Logs(), func(h head.Head, err error) {
		switch answer, refused := errors.AsType[refusedAnswer](err); {
		case refused:
			c.refused = append(c.refused, input{read: answer.read})
		case err != nil:
			failures = append(failures, err)
		default:
			c.keep(h, false)
		}
	})
	return failures
}

// addHeads adds what it can at once. It refuses the rest only if no node has a directory that opens it.
func (f *pollinateFlags) addHeads(cmd *cobra.Command, to *client.Client, paths []string) []error {
	c := collector{client: to, relied: map[string]bool{}}
	for _, path := range paths {
		if data, err := readInput(cmd, path); err != nil {
			c.complain(err)
		} else if in := (input{read: readingOfFile(path, data), relied: true}); len(c.take(in)) > 0 {
			c.refused = append(c.refused, in)
		}
	}
	for _, origin := range f.silent {
		c.complain(fmt.Errorf("%q gave no head", origin))
	}
	if !f.noFetch {
		failures, logs := c.fetch(cmd.Context()), to.Logs()
		if len(failures) > 0 && to.Refresh(cmd.Context()) == nil && to.Logs() != logs {
			failures = c.fetch(cmd.Context()) // The log may have moved, or left.
		}
		for _, err := range failures {
			c.complain(err)
		}
	}
	// What is still refused gets an error of its own.
	_ = to.RefreshUntil(cmd.Context(), func(*head.Logs) bool {
		c.refused = slices.DeleteFunc(c.refused, func(in input) bool { return len(c.take(in)) == 0 })
		return len(c.refused) == 0
	})
	for _, in := range c.refused {
		for _, err := range c.take(in) {
			c.complain(err)
		}
	}
	return c.problems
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

func (f *pollinateFlags) configure(cmd *cobra.Command, paths []string) (err error) {
	switch {
	case f.config.StateFile == "":
		return errors.New("--state needs a file name")
	case f.config.Keeper != "":
		_, err = parseKeeperFlag(f.config.Keeper)
	case f.directory != "":
		return errors.New("--directory needs --keeper, the key that signs it")
	case f.logs == "" || len(f.config.Relays.URLs) == 0 || len(f.auditors) == 0 && f.policy == "":
		return errors.New("give --keeper and --directory, or else --logs, --relay, --auditor and --quorum; --policy can stand for the last two")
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
		if f.config.Logs, f.silent, err = readLogs(cmd, f.logs, !f.noFetch, append([]string{f.config.StateFile}, paths...)...); err != nil {
			return err
		}
	}
	if len(f.auditors) > 0 {
		f.config.Auditors, err = head.NewQuorum(f.auditors, f.quorum)
	} else if cmd.Flags().Changed("policy") {
		f.config.Auditors, err = readQuorum(cmd, f.policy)
	}
	return err
}

// refresh gets the first directory. Rounds get the later ones.
func (f *pollinateFlags) refresh(cmd *cobra.Command, c *client.Client) (problems []error) {
	if f.directory != f.config.Directory {
		if signed, err := readInput(cmd, f.directory); err != nil {
			problems = append(problems, fmt.Errorf("--directory wants a URL such as https://relay.example, or a file: %w", err))
		} else if err := c.UseDirectory(signed); err != nil {
			problems = append(problems, fmt.Errorf("%s: %w", f.directory, err))
		}
	}
	if c.Serial() > 0 {
		return problems
	}
	if err := c.Refresh(cmd.Context()); err != nil && len(problems) == 0 {
		problems = append(problems, err)
	}
	return problems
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
		case o.Cause == client.Withheld:
			fate = "WITHHELD, kept"
		case o.Rounds >= worryingRounds, o.Rounds > 1 && o.Cause == client.Unjudged:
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
