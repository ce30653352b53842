package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/evidence"
)

// rawEvidence is an unverified evidence object, and where it came from.
type rawEvidence struct {
	name string
	data json.RawMessage
}

// wrapper has the members under which our other formats carry evidence.
type wrapper struct {
	Roots, Proofs json.RawMessage   // evidence itself
	Evidence      json.RawMessage   // an alert, or an item of the lists below
	Forks         []json.RawMessage // a page of /v1/forks, or a client's state
	Heads         []json.RawMessage // a relay's answer
}

// readEvidence finds the evidence in a file of one or more JSON values.
func readEvidence(cmd *cobra.Command, path string) ([]rawEvidence, error) {
	data, err := readInput(cmd, path)
	if err != nil {
		return nil, err
	}
	var pieces []rawEvidence
	for decoder := json.NewDecoder(bytes.NewReader(trimMark(data))); ; {
		var value json.RawMessage
		if err := decoder.Decode(&value); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, fmt.Errorf("%s proves no fork: it is not JSON: %w", path, err)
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
	var inner []json.RawMessage
	if json.Unmarshal(value, &inner) != nil {
		var w wrapper
		_ = json.Unmarshal(value, &w) // A member of another type is left out.
		if w.Roots != nil || w.Proofs != nil {
			return []json.RawMessage{value}
		}
		inner = append(append(w.Forks, w.Evidence), w.Heads...)
	}
	for _, item := range inner {
		if item != nil && depth < deepest {
			pieces = append(pieces, evidenceIn(item, depth+1)...)
		}
	}
	return pieces
}

func printFork(out io.Writer, e evidence.Evidence) {
	fmt.Fprintf(out, "fork: %q signed two histories that differ at size %d\n", e.Origin(), e.FullSize())
	for i, h := range e.Heads() {
		fmt.Fprintf(out, "  its head of size %d has the root %s there\n", h.FullSize(), e.Roots()[i])
	}
}
