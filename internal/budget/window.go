package budget

import (
	"slices"
	"sort"
	"time"

	"keelstone.example/treepollen/internal/feed"
)

// window is a list of heads in order of time.
type window []dated

type dated struct {
	at  int64
	key feed.Key
}

func (w window) firstAfter(t time.Time) int {
	return sort.Search(len(w), func(i int) bool { return w[i].at > t.UnixNano() })
}

func (w *window) add(at time.Time, key feed.Key) {
	*w = slices.Insert(*w, w.firstAfter(at), dated{at.UnixNano(), key})
}

func (w *window) expire(upTo time.Time) { *w = (*w)[w.firstAfter(upTo):] }

// keys gives the newest n.
func (w window) keys(n int) (keys []feed.Key) {
	for _, d := range w[len(w)-n:] {
		keys = append(keys, d.key)
	}
	return keys
}
