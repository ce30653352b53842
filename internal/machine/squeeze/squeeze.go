// Package squeeze compresses a server's long answers.
package squeeze

import (
	"bytes"
	"compress/gzip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"keelstone.example/treepollen/internal/machine/must"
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

// A writer takes over a MiB, so callers bound how many run at once.
var writers = sync.Pool{New: func() any { return must.Get(gzip.NewWriterLevel(nil, gzip.BestSpeed)) }}

// Gzip compresses an answer in parts that can be unpacked as they arrive. Go's reader would
// otherwise show nothing before it has 32 KiB, and a client on a slow link would take that for a stall.
func Gzip(answer []byte) []byte {
	const partSize = 8 << 10
	packed, w := bytes.NewBuffer(make([]byte, 0, len(answer)/2)), writers.Get().(*gzip.Writer)
	defer writers.Put(w)
	w.Reset(packed)
	for part := range slices.Chunk(answer, partSize) {
		_, _ = w.Write(part) // A write to memory does not fail.
		_ = w.Flush()
	}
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
