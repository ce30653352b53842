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
}

type dated struct {
	at  int64
	key feed.Key
}

func (w *window) firstAfter(t time.Time) int {
	return sort.Search(len(w.heads), func(i int) bool { return w.heads[i].at > t.UnixNano() })
}

func (w *window) add(at time.Time, key feed.Key) (isNew bool) {
	if isNew = !w.has[key]; isNew {
		w.heads, w.has[key] = slices.Insert(w.heads, w.firstAfter(at), dated{at.UnixNano(), key}), true
	}
	return isNew
}

// keep drops the heads that are not between two times.
func (w *window) keep(after, upTo time.Time) {
	first, end := w.firstAfter(after), w.firstAfter(upTo)
	for _, d := range slices.Concat(w.heads[:first], w.heads[end:]) {
		delete(w.has, d.key)
	}
	w.heads = w.heads[first:end]
}

// keys gives the newest n.
func (w *window) keys(n int) (keys []feed.Key) {
	for _, d := range w.heads[len(w.heads)-n:] {
		keys = append(keys, d.key)
	}
	return keys
}
