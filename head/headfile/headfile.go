// Package headfile finds the heads in the files that other programs leave: checkpoints,
// tlog-proof files, Sigsum's proofs, Sigstore's bundles, Rekor's entries, the go command's
// cache, CT heads in JSON and monitors' state, alone or joined.
//
// Most of these also say which entry their holder looked up. That is never part of a result.
package headfile

import (
	"bytes"
	"cmp"
	"errors"
	"regexp"
	"slices"

	"keelstone.example/treepollen/head"
)

var startsLikeObject = regexp.MustCompile(`^\s*\{\s*"`)

// gluedSignature matches signatures whose last line lacks its newline, and the start of a next file.
// Without padding, a signature's end shows only before JSON, a tlog-proof or a byte order mark.
var gluedSignature = regexp.MustCompile(`(\n\r?\n(?:— .*\n)*— \S+ [A-Za-z0-9+/]+)(?:(=+)[ \t\r]*([^=\s]|$)|[ \t\r]*([{[\x{feff}]|c2sp\.org/tlog-proof@))`)

// signOfAHead matches once in each checkpoint, CT head and Sigsum answer, and in a text in UTF-16.
var signOfAHead = regexp.MustCompile(`\n\r?\n— |"tree_head_signature|\nsignature=|(?:\x00[^\x00]){16}`)

func signsIn(data []byte) int { return len(signOfAHead.FindAllIndex(data, -1)) }

// ErrPassedOver comes with a file's heads if there may be one more, which could be a fork.
var ErrPassedOver = errors.New("beside its head, it holds something like another, which cannot be read")

// Open returns the distinct heads that verify, under any reading of a file.
// The error is that of a part that does not.
func Open(logs *head.Logs, data []byte) (heads []head.Head, failure error) {
	pieces, failure := partsIn(logs, data)
	// Only its signature shows that a text which looks like several parts is one head.
	whole, err := OpenWhole(logs, data)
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
		failure = ErrPassedOver
	}
	return heads, failure
}

// OpenWhole reads a file as one checkpoint, after the proof or record that may come before it.
func OpenWhole(logs *head.Logs, data []byte) (head.Head, error) {
	return logs.OpenHeld(withoutPreamble(trimMark(data)))
}

// Find returns a file's heads for [head.Logs.OpenAny]. If the whole file is one, a part of it that fails is no
// error, unless it is like a head. With nil for logs, the checkpoints have nothing private, and may be sent unverified.
func Find(logs *head.Logs, data []byte) (pieces [][]byte, err error) {
	if pieces, err = partsIn(logs, data); logs == nil {
		return withoutPrivate(pieces), err
	}
	heads, failure := Open(logs, data)
	if _, broken := OpenWhole(logs, data); broken == nil {
		pieces, err = nil, nil
		for _, h := range heads {
			pieces = append(pieces, h.Bytes())
		}
	}
	if errors.Is(failure, ErrPassedOver) {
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
		pieces = append(pieces, partsInPiece(logs, piece)...)
	}
	if len(pieces) == 0 {
		return nil, whyNoHead(data)
	}
	return pieces, nil
}

func partsInPiece(logs *head.Logs, piece []byte) [][]byte {
	if values, _ := cutJSON(piece); len(values) > 0 {
		inner, err := partsIn(logs, piece)
		if err != nil {
			return [][]byte{unreadJSON}
		}
		return inner
	}
	if bytes.Contains(piece, []byte("\n— ")) || head.IsSTH(piece) {
		return [][]byte{piece}
	}
	return partsInLines(logs, piece)
}

func trimMark(data []byte) []byte { return bytes.TrimPrefix(data, []byte("\ufeff")) }

// These stand for a part that is no head, and may be private. They fail to open, and the heads around them still count.
var unreadJSON, unsignedText = []byte("{"), []byte("no head\n")
