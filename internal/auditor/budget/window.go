package budget

import (
	"slices"
	"sort"
	"time"

	"keelstone.example/treepollen/internal/shared/feed"
)

// window is a set of heads in order of time.
type window struct {
	heads []dated
	has   map[feed.Key]bool
	census
}

type dated struct {
	at int64
	counted
}

func (w *window) firstAfter(t time.Time) int {
	return sort.Search(len(w.heads), func(i int) bool { return w.heads[i].at > t.UnixNano() })
}

func (w *window) add(at time.Time, h counted) {
	w.heads, w.has[h.key] = slices.Insert(w.heads, w.firstAfter(at), dated{at.UnixNano(), h}), true
	w.change(h, 1)
}

// keep drops the heads that are not between two times.
func (w *window) keep(after, upTo time.Time) {
	first, end := w.firstAfter(after), w.firstAfter(upTo)
	for _, d := range slices.Concat(w.heads[:first], w.heads[end:]) {
		delete(w.has, d.key)
		w.change(d.counted, -1)
	}
	w.heads = w.heads[first:end]
}

// keys gives a head for each of the newest n checkpoints.
func (w *window) keys(n int) (keys []feed.Key) {
	for _, d := range w.heads {
		if w.counts(d.counted) {
			keys = append(keys, d.key)
		}
	}
	return keys[len(keys)-n:]
}
