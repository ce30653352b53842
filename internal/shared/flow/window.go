package flow

const (
	// A source may have spansOut spans of its best recent pace unanswered, and leastOut heads more.
	span, spansOut, leastOut = 12, 3, 32
	// firstBest stands for a pace until one is known. Each span leaves the part keptBest of the best.
	firstBest, keptBest = 512, 0.85
)

// window is the credit that the whole road gives a source. Without it, a burst would fill
// every hop's advance, and wait there in no fair order.
type window struct {
	answers int
	best    float64
}

func (w *window) beat(now int) {
	if now%span == 0 {
		w.answers, w.best = 0, w.best*keptBest
	}
}

func (w *window) noteAnswer() {
	w.answers++
	w.best = max(w.best, float64(w.answers))
}

func (w *window) size() int { return leastOut + int(spansOut*w.best) }
