package cli

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/head"
)

// rawHead is an unverified head, and where it came from.
type rawHead struct {
	name string
	data []byte
}

func (r rawHead) open(logs *head.Logs) (head.Head, error) {
	h, err := logs.OpenAny(r.data)
	if err != nil {
		return head.Head{}, fmt.Errorf("%s: %w", r.name, err)
	}
	return h, nil
}

// readRawHeads reads files with heads in them, as other programs leave them. logs may be nil.
// With errPassedOver it still returns all that it could read.
func readRawHeads(cmd *cobra.Command, logs *head.Logs, paths []string) (heads []rawHead, passedOver error) {
	for _, path := range paths {
		data, err := readInput(cmd, path)
		if err != nil {
			return nil, err
		}
		more, err := rawHeadsIn(logs, path, data)
		if err != nil && !errors.Is(err, errPassedOver) {
			return nil, err
		}
		heads, passedOver = append(heads, more...), errors.Join(passedOver, err)
	}
	return heads, passedOver
}

func rawHeadsIn(logs *head.Logs, path string, data []byte) (heads []rawHead, err error) {
	pieces, err := headsIn(logs, data)
	if err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	for i, piece := range pieces {
		name := path
		if len(pieces) > 1 {
			name = fmt.Sprintf("%s, head %d", path, i+1)
		}
		heads = append(heads, rawHead{name, piece})
	}
	return heads, err
}

// The go command's cached look-ups have a record before the head: its number and its go.sum lines, which must not be sent.
var (
	firstGoRecord = regexp.MustCompile(`^\d+\r?\n(\S+ \S+ h1:\S+\r?\n)+\r?\n`)
	onlyGoRecord  = regexp.MustCompile(`^\d+\n(\S+ \S+ h1:\S+\n)+$`)
)

var startsLikeObject = regexp.MustCompile(`^\s*\{\s*"`)

// gluedSignature matches signatures whose last line lacks its newline, and the start of a next file.
// Without padding, a signature's end shows only before JSON or a byte order mark.
var gluedSignature = regexp.MustCompile(`(\n\r?\n(?:— .*\n)*— \S+ [A-Za-z0-9+/]+)(?:(=+)[ \t\r]*([^=\s]|$)|[ \t\r]*([{[\x{feff}]))`)

// signOfAHead matches once in each checkpoint, CT head and Sigsum answer, and in a text in UTF-16.
var signOfAHead = regexp.MustCompile(`\n\r?\n— |"tree_head_signature|\nsignature=|(?:\x00[^\x00]){16}`)

func signsIn(data []byte) int { return len(signOfAHead.FindAllIndex(data, -1)) }

var errPassedOver = errors.New("beside its head, it holds something like another, which cannot be read")

// validHeadsIn returns the distinct heads that verify, under any reading of a file.
// The error is that of a part that does not.
func validHeadsIn(logs *head.Logs, data []byte) (heads []head.Head, failure error) {
	pieces, failure := partsIn(logs, data)
	// Only its signature shows that a text which looks like several parts is one head.
	whole, err := openWhole(logs, data)
	if err == nil {
		if heads = append(heads, whole); len(pieces) == 1 {
			pieces, failure = nil, nil
		}
	}
	explained := 0
	for _, piece := range pieces {
		h, err := logs.OpenAny(piece)
		if err != nil {
			failure = cmp.Or(failure, err)
			continue
		}
		explained += signsIn(piece)
		if i := slices.IndexFunc(heads, func(other head.Head) bool { return other.ID() == h.ID() }); i >= 0 {
			heads[i] = logs.Join(heads[i], h)
		} else {
			heads = append(heads, h)
		}
	}
	// What the log has signed may look like anything.
	if (err == nil || failure == nil) && signsIn(data) > max(explained, signsIn(whole.Bytes())) {
		failure = errPassedOver
	}
	return heads, failure
}

func openWhole(logs *head.Logs, data []byte) (head.Head, error) {
	return logs.OpenHeld(firstGoRecord.ReplaceAll(trimMark(data), nil))
}

// headsIn returns a file's heads, unverified. If the whole file is one, a part of it that fails is no error, unless it is like a head.
func headsIn(logs *head.Logs, data []byte) (pieces [][]byte, err error) {
	if pieces, err = partsIn(logs, data); logs == nil {
		return pieces, err
	}
	heads, failure := validHeadsIn(logs, data)
	if _, broken := openWhole(logs, data); broken == nil {
		pieces, err = nil, nil
		for _, h := range heads {
			pieces = append(pieces, h.Bytes())
		}
	}
	if errors.Is(failure, errPassedOver) {
		err = failure
	}
	return pieces, err
}

// partsIn reads JSON and checkpoints in any order. What is neither comes out as a piece that fails to open.
func partsIn(logs *head.Logs, data []byte) (pieces [][]byte, err error) {
	data = trimMark(data)
	values, rest := cutJSON(data)
	if next, _ := cutJSON(trimMark(rest)); len(next) == 0 && (head.IsSTH(rest) || startsLikeObject.Match(rest)) {
		values = data // Broken JSON may have heads before its error.
	}
	if len(values) > 0 {
		if pieces, err = headsInJSON(logs, bytes.TrimSpace(values)); err != nil {
			if len(rest) == 0 || head.IsSTH(data) {
				return nil, err
			}
			pieces = [][]byte{unreadJSON}
		}
	}
	for piece := range head.Split(gluedSignature.ReplaceAll(rest, []byte("$1$2\n$3$4"))) {
		if values, _ := cutJSON(piece); len(values) > 0 {
			inner, err := partsIn(logs, piece)
			if err != nil {
				inner = [][]byte{unreadJSON}
			}
			pieces = append(pieces, inner...)
			continue
		}
		switch {
		case bytes.Contains(piece, []byte("\n— ")) || head.IsSTH(piece):
			pieces = append(pieces, piece)
		case !onlyGoRecord.Match(piece):
			pieces = append(pieces, unsignedText)
		}
	}
	if len(pieces) == 0 {
		return nil, errors.New("holds no head")
	}
	return pieces, nil
}

// These stand for a part that is no head, and may be private. They fail to open, and the heads around them still count.
var unreadJSON, unsignedText = []byte("{"), []byte("no head\n")

// cutJSON cuts off the JSON values with which data starts, if the first is an object or a list.
func cutJSON(data []byte) (values, rest []byte) {
	if text := bytes.TrimSpace(data); len(text) == 0 || text[0] != '{' && text[0] != '[' {
		return nil, data
	}
	rest = data
	for decoder := json.NewDecoder(bytes.NewReader(data)); ; {
		var value json.RawMessage
		if decoder.Decode(&value) != nil {
			return values, rest
		}
		if bytes.ContainsAny(value[:1], `{["`) { // A number may be the start of an origin or a record.
			end := decoder.InputOffset()
			values, rest = data[:end], bytes.TrimLeft(data[end:], " \t\r\n")
		}
	}
}

// readingsOfSTH returns a CT head, readable or not, and the one that a Go program sees in the same JSON
// if that is another: Go matches names in any case. The log may have hidden a fork in either.
func readingsOfSTH(object []byte) (pieces [][]byte) {
	var claim struct {
		Signature json.RawMessage `json:"tree_head_signature"`
	}
	if json.Unmarshal(object, &claim) != nil || claim.Signature == nil {
		return nil
	}
	var loose struct {
		head.STH
		// These hide the unsigned members, which may be anything.
		Version json.RawMessage `json:"sth_version"`
		LogID   json.RawMessage `json:"log_id"`
	}
	pieces = append(pieces, object)
	exact, _ := head.ParseSTH(object) // Opening the piece reports the error.
	if json.Unmarshal(object, &loose) == nil && len(loose.Signature) > 0 && loose.TreeSize > 0 && !sameSTH(loose.STH, exact) {
		encoded, _ := json.Marshal(loose.STH) // It has only numbers and bytes.
		pieces = append(pieces, encoded)
	}
	return pieces
}

// sthsIn reads each JSON value of a file, since some clients stop after the first.
func sthsIn(data []byte) (pieces [][]byte) {
	for decoder := json.NewDecoder(bytes.NewReader(data)); ; {
		var value json.RawMessage
		if decoder.Decode(&value) != nil {
			return pieces
		}
		for _, object := range append(listedIn(value), value) {
			pieces = append(pieces, readingsOfSTH(object)...)
		}
	}
}

// listedIn returns the members of a JSON list, or those of a body of CT gossip.
func listedIn(value []byte) []json.RawMessage {
	var gossip struct{ STHs []json.RawMessage }
	if json.Unmarshal(value, &gossip.STHs) != nil && json.Unmarshal(value, &gossip) != nil {
		return nil
	}
	return gossip.STHs
}

func sameSTH(a, b head.STH) bool {
	return a.TreeSize == b.TreeSize && a.Timestamp == b.Timestamp && bytes.Equal(a.Root, b.Root) && bytes.Equal(a.Signature, b.Signature)
}

// likeCheckpoint matches a signature line, or else a size, a root and a blank line, whatever follows them.
var likeCheckpoint = regexp.MustCompile(`\n\n—\s|\n\d+\r?\n\S{43}=\r?\n(?s:.*\n)?\r?\n`)

// canonicalOr returns a checkpoint's canonical form, or else the checkpoint. In a series, a
// signed line of one tab could not be told from a signed blank line.
func canonicalOr(logs *head.Logs, checkpoint []byte) []byte {
	if logs != nil {
		if h, err := logs.OpenHeld(checkpoint); err == nil {
			return h.Bytes()
		}
	}
	return checkpoint
}

// headsInJSON takes every string that is a checkpoint, wherever it is. That reads
// Sigstore's bundles, the attestations that wrap them, and Rekor's answers.
func headsInJSON(logs *head.Logs, data []byte) (pieces [][]byte, err error) {
	isBundle, seen := false, map[string]bool{}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber() // A number that no float holds must not end the search.
	for err == nil {
		var token json.Token
		token, err = decoder.Token()
		text, _ := token.(string)
		isBundle = isBundle || text == "verificationMaterial" || text == "rekorBundle"
		if likeCheckpoint.MatchString(text) && !seen[text] {
			pieces, seen[text] = append(pieces, head.InSeries(canonicalOr(logs, []byte(text)))), true
		}
	}
	pieces = slices.Concat(sthsIn(data), pieces)
	switch {
	case !errors.Is(err, io.EOF) && len(pieces) > 0:
		return append(pieces, unreadJSON), nil
	case !errors.Is(err, io.EOF):
		return nil, fmt.Errorf("not valid JSON: %w", err)
	case len(pieces) > 0:
		return pieces, nil
	case isBundle:
		return nil, errors.New("this Sigstore bundle has no inclusion proof with a checkpoint, and so no head")
	case !head.IsSTH(data):
		return nil, errors.New("holds no head")
	}
	return [][]byte{data}, nil
}
