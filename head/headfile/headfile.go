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

// These match the end of a file that lacks its last newline, and a copy from a terminal.
var (
	sigsumEnd = regexp.MustCompile(`(?m)^((?:node|root)_hash=[[:xdigit:]]{64}|(?:signature=|cosignature=[[:xdigit:]]+ \d+ )[[:xdigit:]]{128}) *\n?`)
	flatEnd   = regexp.MustCompile(`(\\n— \S+ [A-Za-z0-9+/=]+\\n) *([^ —"\\\n])`)
	// gluedOrigin matches a signature line that runs into the start of a checkpoint.
	gluedOrigin = regexp.MustCompile(`(?m)^— .*\n\d+\n\S{43}=\n`)
	linePadding = regexp.MustCompile(`[ \t\r]+\n`)
)

// mended undoes what saving and joining do to files. A log may have signed such bytes, so it is only a second reading.
func mended(logs *head.Logs, data []byte) []byte {
	data = linePadding.ReplaceAll(data, []byte("\n"))
	data = gluedOrigin.ReplaceAllFunc(data, func(glued []byte) []byte {
		line, _, _ := bytes.Cut(glued, []byte("\n"))
		cut := len(line)
		for _, log := range logs.All() {
			if signature, found := bytes.CutSuffix(line, []byte(log.Origin)); found {
				cut = min(cut, len(signature)) // One origin may end with another.
			}
		}
		if cut == len(line) {
			return glued
		}
		return slices.Concat(bytes.TrimRight(glued[:cut], " \t\r"), []byte("\n"), glued[cut:])
	})
	return flatEnd.ReplaceAll(sigsumEnd.ReplaceAll(data, []byte("$1\n")), []byte("$1\n$2"))
}

// A reading is one way to cut a file into pieces.
type reading struct {
	pieces  [][]byte
	heads   []head.Head // the distinct ones that verify
	failure error
}

func (r *reading) add(logs *head.Logs, h head.Head) {
	if i := slices.IndexFunc(r.heads, func(other head.Head) bool { return other.ID() == h.ID() }); i >= 0 {
		r.heads[i] = logs.Join(r.heads[i], h)
	} else {
		r.heads = append(r.heads, h)
	}
}

func spelled(heads []head.Head, spell func(head.Head) []byte) (notes [][]byte) {
	for _, h := range heads {
		notes = append(notes, spell(h))
	}
	return notes
}

// Open returns the distinct heads that verify, under any reading of a file.
// The error is that of a part that does not.
func Open(logs *head.Logs, data []byte) (heads []head.Head, failure error) {
	r := read(logs, data)
	return r.heads, r.failure
}

func read(logs *head.Logs, data []byte) reading {
	r := readExactly(logs, data)
	if r.failure == nil {
		return r
	}
	tidy := mended(logs, data)
	had := len(r.heads)
	if !bytes.Equal(tidy, data) {
		second := readExactly(logs, tidy)
		for _, h := range second.heads {
			r.add(logs, h)
		}
		if second.failure == nil {
			return reading{pieces: spelled(r.heads, head.Head.AsHeld), heads: r.heads}
		}
	}
	// Broken JSON has no end, so the heads behind it show only line by line.
	for _, part := range partsInLines(logs, tidy) {
		if h, err := logs.OpenAny(part); err == nil {
			r.add(logs, h)
		}
	}
	if len(r.pieces) == 0 && len(r.heads) > 0 {
		r.pieces = [][]byte{unreadJSON} // Find tells of a failure by its piece.
	}
	r.pieces = append(r.pieces, spelled(r.heads[had:], head.Head.AsHeld)...)
	return r
}

func readExactly(logs *head.Logs, data []byte) (r reading) {
	r.pieces, r.failure = partsIn(logs, data)
	pieces := r.pieces
	// Only its signature shows that a text which looks like several parts is one head.
	whole, err := OpenWhole(logs, data)
	if err == nil {
		r.add(logs, whole)
		if len(pieces) == 1 {
			pieces, r.failure = nil, nil
		}
	}
	explained := 0
	for _, piece := range pieces {
		h, err := logs.OpenAny(piece)
		if err != nil {
			r.failure = cmp.Or(r.failure, err)
			h, err = logs.OpenHeld(head.Tail(piece))
			if err != nil {
				continue
			}
			r.pieces = append(r.pieces, h.AsHeld())
		}
		explained += signsIn(piece)
		r.add(logs, h)
	}
	if !whole.IsZero() || r.failure == nil {
		// What the log has signed may look like anything.
		if signsIn(data) > max(explained, signsIn(whole.Bytes())) {
			r.failure = ErrPassedOver
		}
		r.failure = cmp.Or(checkAllRead(data, spelled(r.heads, head.Head.Bytes)), r.failure)
	}
	if !whole.IsZero() {
		r.pieces = spelled(r.heads, head.Head.AsHeld)
	}
	return r
}

// OpenWhole reads a file as one checkpoint, after the proof or record that may come before it.
func OpenWhole(logs *head.Logs, data []byte) (head.Head, error) {
	return logs.OpenHeld(withoutPreamble(trimMark(data)))
}

// Find returns a file's heads for [head.Logs.OpenAny]. If the whole file is one, a part of it that fails is no
// error, unless it is like a head. With nil for logs, the checkpoints have nothing private, and may be sent unverified.
func Find(logs *head.Logs, data []byte) (pieces [][]byte, err error) {
	if logs == nil {
		return findUnverified(data)
	}
	r := read(logs, data)
	if len(r.pieces) > 0 && !errors.Is(r.failure, ErrPassedOver) {
		return r.pieces, nil // A piece that fails tells why.
	}
	return r.pieces, r.failure
}

func findUnverified(data []byte) (pieces [][]byte, err error) {
	if pieces, err = partsIn(nil, data); err != nil {
		return nil, err
	}
	pieces = withoutPrivate(pieces)
	return pieces, checkAllRead(data, pieces)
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
