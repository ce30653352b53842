package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"regexp"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/internal/machine/strictjson"
	"keelstone.example/treepollen/internal/shared/api"
)

// rawEvidence is an unverified evidence object, and where it came from.
type rawEvidence struct {
	name string
	data json.RawMessage
}

// verdictLines matches what printFork writes, which comes before the evidence in judge's output.
var verdictLines = regexp.MustCompile(`(?m)^fork: .*\n(  its head .*\n){2}(  the first entry .*\n)?`)

// readEvidence finds the evidence in a file of one or more JSON values.
func readEvidence(cmd *cobra.Command, path string) ([]rawEvidence, error) {
	data, err := readInput(cmd, path)
	if err != nil {
		return nil, err
	}
	var pieces []rawEvidence
	for decoder := json.NewDecoder(bytes.NewReader(verdictLines.ReplaceAll(trimMark(data), nil))); ; {
		var value json.RawMessage
		if err := decoder.Decode(&value); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, fmt.Errorf("%s proves no fork: it is not JSON: %w", path, err)
		}
		var page api.Forks
		if json.Unmarshal(value, &page) == nil && page.Next != "" {
			fmt.Fprintf(cmd.ErrOrStderr(), "warning: %s is one page of the forks, and more may follow: fetch the next with after=%.200s\n", path, url.QueryEscape(page.Next))
		}
		for _, piece := range evidenceIn(value, 0) {
			pieces = append(pieces, rawEvidence{fmt.Sprintf("%s, piece %d,", path, len(pieces)+1), piece})
		}
	}
	switch len(pieces) {
	case 0:
		return nil, fmt.Errorf("%s proves no fork: it holds no evidence; want an evidence object, an alert of a fork, or a page of /v1/forks that lists one", path)
	case 1:
		pieces[0].name = path
	}
	return pieces, nil
}

func evidenceIn(value json.RawMessage, depth int) (pieces []json.RawMessage) {
	const deepest = 3 // a list of state files
	var quoted string // as the JavaScript client stores it
	if json.Unmarshal(value, &quoted) == nil {
		value = []byte(quoted)
	}
	if !json.Valid(value) {
		return nil
	}
	var inner []json.RawMessage
	if json.Unmarshal(value, &inner) != nil {
		// Alerts have "evidence", pages and clients' states "forks", and relays' answers "heads".
		var roots, proofs, one, forks, heads json.RawMessage
		err := strictjson.Members(value, map[string]any{"roots": &roots, "proofs": &proofs, "evidence": &one, "forks": &forks, "heads": &heads})
		if roots != nil || proofs != nil || errors.Is(err, strictjson.ErrRepeated) {
			return []json.RawMessage{value}
		}
		var listed, results []json.RawMessage
		_, _ = json.Unmarshal(forks, &listed), json.Unmarshal(heads, &results) // A member of another type is left out.
		inner = append(append(listed, one), results...)
	}
	for _, item := range inner {
		if item != nil && depth < deepest {
			pieces = append(pieces, evidenceIn(item, depth+1)...)
		}
	}
	return pieces
}

func printFork(out io.Writer, e evidence.Evidence) {
	printForkBy(out, fmt.Sprintf("%q", e.Origin()), e)
}

func printForkBy(out io.Writer, log string, e evidence.Evidence) {
	fmt.Fprintf(out, "fork: %s signed two histories that differ at size %d\n", log, e.FullSize())
	for i, h := range e.Heads() {
		fmt.Fprintf(out, "  its head of size %d has the root %s there\n", h.FullSize(), e.Roots()[i])
	}
	if first, last := e.Parting(); first == last {
		fmt.Fprintf(out, "  the first entry that differs is %d\n", first)
	} else {
		fmt.Fprintf(out, "  the first entry that differs is one of %d to %d; 'treepollen locate' can find it\n", first, last)
	}
}
