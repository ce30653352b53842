// Package squeeze compresses a server's long answers.
package squeeze

import (
	"bytes"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/klauspost/compress/gzip"
)

// shortest is the length from which compression saves a packet or two.
const shortest = 4 << 10

// Wanted reports whether an answer is worth compressing, and the request's Accept-Encoding names gzip.
func Wanted(answer []byte, acceptEncoding string) bool {
	if len(answer) < shortest {
		return false
	}
	for coding := range strings.SplitSeq(strings.ToLower(acceptEncoding), ",") {
		if name, weight, _ := strings.Cut(coding, ";"); strings.TrimSpace(name) == "gzip" {
			quality, err := strconv.ParseFloat(strings.TrimPrefix(strings.TrimSpace(weight), "q="), 64)
			return err != nil || quality > 0
		}
	}
	return false
}

// Gzip compresses an answer. It keeps no large tables, so many may call it at once.
func Gzip(answer []byte) []byte {
	packed := bytes.NewBuffer(make([]byte, 0, len(answer)/2))
	w, _ := gzip.NewWriterLevel(packed, gzip.StatelessCompression) // Neither that level nor a write to memory fails.
	_, _ = w.Write(answer)
	_ = w.Close()
	return packed.Bytes()
}

// A Memo is for an answer that is the same for all, and seldom changes.
type Memo struct{ last atomic.Pointer[pair] }

type pair struct{ answer, packed []byte }

// Gzip compresses an answer unless it is the last one again. The caller must not modify the result.
func (m *Memo) Gzip(answer []byte) []byte {
	last := m.last.Load()
	if last == nil || !bytes.Equal(last.answer, answer) {
		last = &pair{bytes.Clone(answer), Gzip(answer)}
		m.last.Store(last)
	}
	return last.packed
}
