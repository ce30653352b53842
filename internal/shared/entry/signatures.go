package entry

import (
	"bytes"
	"slices"

	"keelstone.example/treepollen/head"
)

// A log with several keys can sign one head with each. Any of them may be dropped later,
// so a head that may be a fork keeps all its signatures, as lines of one checkpoint.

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
	joined, err = logs.Open(slices.Concat(h.Bytes(), twin.Bytes()[len(twin.Text())+1:]))
	if err != nil || joined.ID() != h.ID() || lineCount(joined) <= lineCount(h) {
		return h, false
	}
	return joined, true
}

func lineCount(h head.Head) int { return bytes.Count(h.Bytes(), []byte("\n")) }
