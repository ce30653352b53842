package entry

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"strings"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/feed"
)

// A log with several keys can sign one head with each. Any of them may be dropped later,
// so a head that may be a fork keeps all its signatures, as lines of one checkpoint.

// Signers is the IDs of the keys that have signed a checkpoint, in order.
type Signers []uint32

// SignersOf reads a canonical checkpoint's signature lines, and verifies nothing.
func SignersOf(checkpoint []byte) Signers {
	return fillSigners(make(Signers, 0, 4), checkpoint) // This is inlined, so they may stay on the caller's stack.
}

func fillSigners(signers Signers, checkpoint []byte) Signers {
	const idInBase64 = 8
	for line := range bytes.Lines(fromLastBlankLine(checkpoint)) {
		var id [6]byte
		encoded := line[bytes.LastIndexByte(line, ' ')+1:]
		if n, _ := base64.StdEncoding.Decode(id[:], encoded[:min(len(encoded), idInBase64)]); n == len(id) {
			signers = append(signers, binary.BigEndian.Uint32(id[:]))
		}
	}
	slices.Sort(signers)
	return signers
}

// fromLastBlankLine searches forward, since only that has vector code.
func fromLastBlankLine(text []byte) []byte {
	for {
		at := bytes.Index(text, []byte("\n\n"))
		if at < 0 {
			return text
		}
		text = text[at+1:]
	}
}

// AddsTo reports whether s has a signer that others lacks.
func (s Signers) AddsTo(others Signers) bool {
	return slices.ContainsFunc(s, func(id uint32) bool { return !slices.Contains(others, id) })
}

// AddsSigner reports whether a checkpoint has a signer that a stored copy of its head lacks.
func AddsSigner(checkpoint []byte, stored feed.Entry) bool {
	if bytes.Contains(stored.Body, checkpoint) {
		return false
	}
	body, _ := Decode(stored.Body) // One that is missing has no signers.
	return SignersOf(checkpoint).AddsTo(SignersOf(body.Checkpoint))
}

// MayJoin reports whether h's log lists further keys.
func MayJoin(h head.Head) bool { return len(h.Log().Config().Keys) > 0 }

// Join gives h with the signatures of another checkpoint of the same head, if it gains that of a listed key.
func Join(logs *head.Logs, h head.Head, other []byte) (joined head.Head, gains bool) {
	if !MayJoin(h) || bytes.Equal(h.Bytes(), other) {
		return h, false
	}
	twin, err := logs.Open(other)
	if err != nil || twin.ID() != h.ID() {
		return h, false
	}
	if joined = logs.Join(h, twin); lineCount(joined) <= lineCount(h) {
		return h, false
	}
	return joined, true
}

func lineCount(h head.Head) int { return bytes.Count(h.Bytes(), []byte("\n")) }

// HasName reports whether any one of h's signatures, alone, would give it the name key.
func HasName(logs *head.Logs, h head.Head, key feed.Key) bool {
	text := h.Bytes()[:len(h.Text())+1]
	for line := range bytes.Lines(h.Bytes()[len(text):]) {
		if alone, err := logs.Open(slices.Concat(text, line)); err == nil && HeadKey(alone) == key {
			return true
		}
	}
	return false
}

// IsCanonical reports whether a checkpoint is h's own, but for the order of its signature lines, which differs between releases.
func IsCanonical(h head.Head, checkpoint []byte) bool {
	text := h.Bytes()[:len(h.Text())+1]
	sorted := func(note []byte) []string { return slices.Sorted(strings.Lines(string(note[len(text):]))) }
	return bytes.Equal(h.Bytes(), checkpoint) || bytes.HasPrefix(checkpoint, text) && slices.Equal(sorted(h.Bytes()), sorted(checkpoint))
}
