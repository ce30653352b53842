package headfile

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"

	"keelstone.example/treepollen/head"
)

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

// readableJSON is the length of the value with which data starts, up to its first wrong byte.
func readableJSON(data []byte) int {
	decoder := json.NewDecoder(bytes.NewReader(data))
	err := decoder.Decode(new(json.RawMessage))
	if wrong, ok := errors.AsType[*json.SyntaxError](err); ok {
		return int(wrong.Offset) - 1
	} else if err != nil {
		return len(data)
	}
	return int(decoder.InputOffset())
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
		pieces = append(pieces, sthsWithin(value, maxDepth)...)
	}
}

// maxDepth bounds how often one byte is parsed. A head that lies deeper gives [ErrPassedOver].
const maxDepth = 6

// sthsWithin finds CT heads in lists, bodies of CT gossip and monitors' state.
func sthsWithin(value []byte, depth int) [][]byte {
	if depth == 0 || !bytes.Contains(value, []byte("{")) {
		return nil
	}
	var inner []json.RawMessage
	var members map[string]json.RawMessage
	if json.Unmarshal(value, &inner) != nil && json.Unmarshal(value, &members) == nil {
		for _, name := range slices.Sorted(maps.Keys(members)) {
			inner = append(inner, members[name])
		}
	}
	pieces := readingsOfSTH(value)
	for _, member := range inner {
		pieces = append(pieces, sthsWithin(member, depth-1)...)
	}
	return pieces
}

func sameSTH(a, b head.STH) bool {
	return a.TreeSize == b.TreeSize && a.Timestamp == b.Timestamp && bytes.Equal(a.Root, b.Root) && bytes.Equal(a.Signature, b.Signature)
}

// likeCheckpoint matches a signature line, or else a size, a root and a blank line, whatever follows them.
var likeCheckpoint = regexp.MustCompile(`\n\n—\s|\n\d+\r?\n\S{43}=\r?\n(?s:.*\n)?\r?\n`)

var startsLikeCheckpoint = regexp.MustCompile(`^.+\n\d+\r?\n\S{43}=\r?\n`)

// checkpointIn returns the checkpoint in a JSON string, or nil. Go programs write bytes in base64.
func checkpointIn(text string) []byte {
	if likeCheckpoint.MatchString(text) {
		return withoutPreamble([]byte(text))
	}
	decoded, err := base64.StdEncoding.DecodeString(text)
	if decoded = withoutPreamble(decoded); err == nil && startsLikeCheckpoint.Match(decoded) && likeCheckpoint.Match(decoded) {
		return decoded
	}
	return nil
}

// canonicalOr returns a checkpoint's canonical form, or else the checkpoint. In a series, a
// signed line of one tab could not be told from a signed blank line.
func canonicalOr(logs *head.Logs, checkpoint []byte) []byte {
	if logs != nil {
		if h, err := logs.OpenHeld(checkpoint); err == nil {
			return h.AsHeld()
		}
	}
	return checkpoint
}

// headsInJSON takes every string that is a checkpoint, wherever it is. That reads
// Sigstore's bundles, the attestations that wrap them, and Rekor's answers.
func headsInJSON(logs *head.Logs, data []byte) (pieces [][]byte, err error) {
	isBundle, isEntry, seen := false, false, map[string]bool{}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber() // A number that no float holds must not end the search.
	for err == nil {
		var token json.Token
		token, err = decoder.Token()
		text, _ := token.(string)
		isBundle = isBundle || text == "verificationMaterial" || text == "rekorBundle"
		isEntry = isEntry || text == "integratedTime"
		if checkpoint := checkpointIn(text); checkpoint != nil && !seen[text] {
			pieces, seen[text] = append(pieces, head.InSeries(canonicalOr(logs, checkpoint))), true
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
	case isEntry:
		return nil, errors.New("this Rekor entry has no inclusion proof with a checkpoint, and so no head")
	case !head.IsSTH(data) || !bytes.Contains(data, []byte(`"tree_`)):
		return nil, errors.New("holds no head: this JSON has no checkpoint and no tree_head_signature")
	}
	return [][]byte{data}, nil
}
