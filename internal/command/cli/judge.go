package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headfile"
	"keelstone.example/treepollen/internal/machine/plaintext"
	"keelstone.example/treepollen/internal/shared/source"
)

type judgeFlags struct {
	logs, proof, root, out string
	ask                    bool
}

func newJudgeCommand() *cobra.Command {
	var flags judgeFlags
	cmd := &cobra.Command{
		Use:   "judge --logs FILE HEAD HEAD",
		Short: "Compare two heads, and write the evidence if they conflict",
		Long: `Judge reads two heads, from any files that pollinate reads. The first word that it
prints is the verdict: consistent, fork, unproven or different-logs. It exits
with 0 if it could decide, that is for consistent and for fork.

Heads of different sizes need a consistency proof. --proof reads one: base64 hashes,
one a line, or a JSON list, or the answer to get-sth-consistency. --ask gets one
from the log, which tells the log that you hold these heads.`,
		Example: `  treepollen judge --logs logs.toml --out evidence.json mine.checkpoint yours.checkpoint
  treepollen judge --logs logs.toml --proof proof.json --out evidence.json old.json new.json
  treepollen judge --logs logs.toml --ask old.checkpoint new.checkpoint`,
		Args: wantArgs(2, 2, "two head files"),
		RunE: flags.run,
	}
	cmd.Flags().StringVar(&flags.logs, "logs", "", "the logs `file` with the log's key")
	cmd.Flags().StringVar(&flags.proof, "proof", "", "a `file` with the proof from the smaller size to the larger head")
	cmd.Flags().StringVar(&flags.root, "root", "", "the larger tree's root `hash` at the smaller size, if that is a power of two")
	cmd.Flags().BoolVar(&flags.ask, "ask", false, "ask the log for the proof")
	cmd.Flags().StringVar(&flags.out, "out", "", "write the evidence to this `file`, not to standard output")
	cmd.MarkFlagsMutuallyExclusive("ask", "proof")
	cmd.MarkFlagsMutuallyExclusive("ask", "root")
	requireFlags(cmd, "logs")
	return cmd
}

func (f *judgeFlags) run(cmd *cobra.Command, paths []string) error {
	logs, _, err := readLogs(cmd, f.logs, f.ask, paths...)
	if err != nil {
		return err
	}
	pair, passedOver, err := readPair(cmd, logs.WithOutsized(), paths)
	if err != nil {
		return err
	}
	smaller, larger := pair[0], pair[1]
	link, err := f.readLink(cmd)
	if err != nil {
		return err
	}
	verdict, e := evidence.Judge(smaller, larger, link)
	why := f.whyUnproven(smaller.FullSize())
	if verdict == evidence.Unproven && f.ask {
		link, why = askForLink(cmd.Context(), logs, smaller, larger)
		verdict, e = evidence.Judge(smaller, larger, link)
	}
	if passedOver != nil && verdict != evidence.Fork {
		return passedOver
	}
	switch out := cmd.OutOrStdout(); verdict {
	case evidence.Consistent:
		fmt.Fprintf(out, "%s: the tree of size %d is a prefix of the tree of size %d\n", verdict, smaller.FullSize(), larger.FullSize())
		return nil
	case evidence.Fork:
		printFork(out, e)
		return f.writeEvidence(out, e)
	case evidence.DifferentLogs:
		fmt.Fprintf(out, "%s: %q and %q\n", verdict, smaller.Origin(), larger.Origin())
		return errors.New("heads of different logs cannot be compared")
	default:
		fmt.Fprintf(out, "%s: sizes %d and %d are shown neither consistent nor forked\n", verdict, smaller.FullSize(), larger.FullSize())
		return why
	}
}

// readPair takes each file's first head. passedOver tells of anything else in them, which could be a fork.
func readPair(cmd *cobra.Command, logs *head.Logs, paths []string) (pair [2]head.Head, passedOver, err error) {
	for i, path := range paths {
		data, err := readInput(cmd, path)
		if err != nil {
			return pair, nil, err
		}
		heads, failure := headfile.Open(logs, data)
		switch {
		case len(heads) == 0:
			return pair, nil, fmt.Errorf("%s: %w", path, failure)
		case len(heads) > 1:
			passedOver = fmt.Errorf("%s: holds several heads, or one that clients read in several ways; judge each by itself", path)
		case failure != nil:
			passedOver = fmt.Errorf("%s: beside its head, it holds something unreadable: %w", path, failure)
		}
		pair[i] = heads[0]
	}
	if pair[0].FullSize() > pair[1].FullSize() {
		pair[0], pair[1] = pair[1], pair[0]
	}
	return pair, passedOver, nil
}

func (f *judgeFlags) readLink(cmd *cobra.Command) (link evidence.Link, err error) {
	if f.root != "" {
		if link.Root, err = tlog.ParseHash(f.root); err != nil {
			return link, errors.New("--root: want 32 bytes in base64")
		}
	}
	if f.proof == "" {
		return link, nil
	}
	data, err := readInput(cmd, f.proof)
	if err != nil {
		return link, err
	}
	if link.Proof, err = parseProofFile(data); err != nil {
		return link, fmt.Errorf("%s: %w", f.proof, err)
	}
	return link, nil
}

func parseProofFile(data []byte) (head.Proof, error) {
	data = bytes.TrimSpace(bytes.TrimPrefix(data, []byte("\ufeff")))
	var answer struct{ Consistency []string }
	var err error
	switch {
	case bytes.HasPrefix(data, []byte("{")):
		err = json.Unmarshal(data, &answer)
	case bytes.HasPrefix(data, []byte("[")):
		err = json.Unmarshal(data, &answer.Consistency)
	default:
		answer.Consistency = strings.Fields(string(data))
	}
	if err != nil || answer.Consistency == nil {
		return nil, errors.New(`want base64 hashes, one a line, or a JSON list of them, or {"consistency": [...]}`)
	}
	proof := make(head.Proof, len(answer.Consistency))
	for i, text := range answer.Consistency {
		if proof[i], err = tlog.ParseHash(text); err != nil {
			return nil, fmt.Errorf("hash %d, %.50q, is not 32 bytes in base64", i+1, text)
		}
	}
	return proof, nil
}

func askForLink(ctx context.Context, logs *head.Logs, smaller, larger head.Head) (evidence.Link, error) {
	if larger.Log().URL == "" {
		return evidence.Link{}, fmt.Errorf("the logs file gives no url for %q", larger.Origin())
	}
	if larger.FullSize() > head.MaxTreeSize {
		return evidence.Link{}, errors.New("--ask cannot read a tree of 2^62 entries or more: give --proof")
	}
	log := source.New(larger.Log(), nil)
	tree, proof, err := log.Link(ctx, smaller.Tree(), larger.Tree())
	if err != nil {
		// The log's latest size opens other ways to the same hashes.
		if latest, pollErr := log.Latest(ctx, logs); pollErr == nil && latest.Size() > larger.Size() {
			tree, proof, err = log.Link(ctx, smaller.Tree(), larger.Tree())
		}
	}
	if err != nil {
		return evidence.Link{}, fmt.Errorf("the log gave no proof: %s", plaintext.Escape(err.Error()))
	}
	return evidence.Link{Proof: proof, Root: tree.Hash}, nil
}

func (f *judgeFlags) whyUnproven(size uint64) error {
	switch {
	case f.proof == "":
		return errors.New("heads of different sizes need a proof: give --proof or --ask")
	case f.root == "" && size&(size-1) == 0:
		return fmt.Errorf("the proof fails; since %d is a power of two, it can show a fork only with --root", size)
	}
	return errors.New("the proof does not lead to the larger head, so it shows nothing")
}

func (f *judgeFlags) writeEvidence(out io.Writer, e evidence.Evidence) error {
	var data bytes.Buffer
	encoder := json.NewEncoder(&data)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false) // Escapes could make it too long to report.
	if err := encoder.Encode(e); err != nil {
		return err
	}
	return writeOutput(out, f.out, data.Bytes())
}
