package mix

import "keelstone.example/treepollen/head"

// window bounds the heads that a hop has sent and has no answer for. A log may have no more of
// it than is free, so one whose answers are slow leaves room for the others.
type window struct {
	size, used int
	open       map[head.LogID]int
}

func newWindow(size int) window { return window{size: size, open: map[head.LogID]int{}} }

func (w *window) free() int { return w.size - w.used }

func (w *window) hasRoom(log head.LogID) bool { return w.open[log] < w.free() }

func (w *window) change(log head.LogID, heads int) {
	w.used += heads
	if w.open[log] += heads; w.open[log] == 0 {
		delete(w.open, log)
	}
}
