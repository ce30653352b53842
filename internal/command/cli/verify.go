package cli

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/plaintext"
	"keelstone.example/treepollen/internal/machine/strictjson"
)

type verifyFlags struct {
	logsFile string
	keys     []string
}

func newVerifyCommand() *cobra.Command {
	var f verifyFlags
	cmd := &cobra.Command{
		Use:   "verify (--logs FILE | --key KEY) EVIDENCE.json",
		Short: "Check evidence of a fork, offline",
		Long: `Verify checks both signatures and both proofs of each piece of evidence in a file
("-" is standard input). The file may be one evidence object, what judge printed,
an alert, a page of /v1/forks, a relay's answer or a client's state.

It trusts only the keys that you give. It exits with 0 only if some piece proves a
fork, and every other piece does too or is signed by a key that you did not give.`,
		Example: `  treepollen verify --logs logs.toml evidence.json
  curl -s 'https://auditor.example/v1/forks?origin=log.example' | treepollen verify --key "$LOG_KEY" -`,
		Args: wantArgs(1, 1, "one evidence file"),
		RunE: f.run,
	}
	cmd.Flags().StringVar(&f.logsFile, "logs", "", "the `file` with the log's key: a logs file, or a list that \"logs import\" reads")
	cmd.Flags().StringArrayVar(&f.keys, "key", nil, "the log's `key`: a note verifier key, or DER in base64 or PEM (repeat it for several)")
	cmd.MarkFlagsOneRequired("logs", "key")
	cmd.MarkFlagsMutuallyExclusive("logs", "key")
	return cmd
}

func (f *verifyFlags) run(cmd *cobra.Command, args []string) (err error) {
	var logs *head.Logs
	if len(f.keys) == 0 {
		if logs, _, err = readLogs(cmd, f.logsFile, false, args[0]); err != nil {
			return err
		}
	}
	pieces, err := readEvidence(cmd, args[0])
	if err != nil {
		return err
	}
	var failed, foreign []error
	for _, piece := range pieces {
		e, signer, err := f.verify(logs, piece)
		switch refusal, ok := errors.AsType[*head.Refusal](err); {
		case ok && refusal.Reason == head.UnknownKey:
			foreign = append(foreign, fmt.Errorf("%s proves no fork under the keys given: %w", piece.name, err))
		case err != nil:
			failed = append(failed, fmt.Errorf("%s proves no fork: %w", piece.name, err))
		case signer != "":
			printForkBy(cmd.OutOrStdout(), fmt.Sprintf("the log with the key %s, which this evidence calls %q,", signer, e.Origin()), e)
		default:
			printFork(cmd.OutOrStdout(), e)
		}
	}
	if len(failed) > 0 || len(foreign) == len(pieces) {
		return errors.Join(append(failed, foreign...)...)
	}
	for _, err := range foreign {
		fmt.Fprintln(cmd.ErrOrStderr(), "warning:", plaintext.Escape(err.Error()))
	}
	return nil
}

// verify takes bare keys to be those of the log which the evidence names. signer names the keys that
// have signed, if that could be another log: a CT log does not sign its origin, and any log can sign another's.
func (f *verifyFlags) verify(logs *head.Logs, piece rawEvidence) (e evidence.Evidence, signer string, err error) {
	if logs != nil {
		e, err = evidence.Parse(logs, piece.data)
		return e, "", err
	}
	if e, err = verifyWithKeys(piece, f.keys...); err != nil {
		return e, "", err
	}
	heads := e.Heads()
	isCT := slices.ContainsFunc(heads[:], hasCTSignature)
	for _, key := range f.keys {
		name, ofOneLog := nameOfKey(key), []string{key}
		if !isCT && name != "" {
			ofOneLog = slices.DeleteFunc(slices.Clone(f.keys), func(other string) bool { return nameOfKey(other) != name })
		}
		e, err := verifyWithKeys(piece, ofOneLog...)
		if err != nil {
			continue
		}
		if isCT || len(ofOneLog) < len(f.keys) && name != e.Origin() {
			signer = strings.Trim(fmt.Sprintf("%q", ofOneLog), "[]")
		}
		return e, signer, nil
	}
	return evidence.Evidence{}, "", errors.New("different keys signed the two heads, and nothing shows that they are one log's; if they are, say so with --logs")
}

var noteKey = regexp.MustCompile(`^\s*([^+\s]+)\+[0-9a-fA-F]{8}\+`)

// nameOfKey is empty for a key in DER.
func nameOfKey(key string) string {
	if match := noteKey.FindStringSubmatch(key); match != nil {
		return match[1]
	}
	return ""
}

func hasCTSignature(h head.Head) bool {
	_, ok := h.STH()
	return ok
}

func verifyWithKeys(piece rawEvidence, keys ...string) (e evidence.Evidence, err error) {
	var origin string
	_ = strictjson.Members(piece.data, map[string]any{"origin": &origin}) // NewLogs names what is missing.
	logs, err := head.NewLogs([]head.LogConfig{{Origin: origin, Keys: keys}})
	if err != nil {
		if _, unusable := head.NewLogs([]head.LogConfig{{Origin: "any.example", Keys: keys}}); unusable == nil && origin != "" {
			return e, &head.Refusal{Reason: head.UnknownKey, Detail: err.Error()}
		}
		return e, fmt.Errorf("--key: %w", err)
	}
	return evidence.Parse(logs, piece.data)
}
