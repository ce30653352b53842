package flow

const (
	// A source may have spansOut spans of its best recent pace unanswered, and leastOut heads more.
	span, spansOut, leastOut = 12, 3, 32
	// Where nothing queues, trips may be that many times as long.
	timesIfClear = 3
	// Each span leaves the part keptBest of the best.
	keptBest = 0.85
	// guessedBest stands for a pace at first, and halves with each span that shows the true one.
	guessedBest = 512
)

// window is the credit that the whole road gives a source. Without it, a burst would fill
// every hop's advance, and wait there in no fair order.
type window struct {
	answers, spansShown int
	// unspent counts the answers since the last new head.
	unspent int
	best    float64
}

func (w *window) beat(now int) {
	if now%span == 0 {
		w.spansShown += min(w.answers, 1)
		w.answers, w.best = 0, w.best*keptBest
	}
}

func (w *window) noteAnswer() {
	w.answers++
	w.unspent++
	w.best = max(w.best, float64(w.answers))
}

// admits lets some heads go also while the window shrinks, since the next may be another client's fork.
func (w *window) admits(unanswered int, isClear bool) bool {
	best := int(w.best)
	if isClear {
		best *= timesIfClear
	}
	return w.unspent >= 2 || unanswered < leastOut+spansOut*max(best, guessedBest>>w.spansShown)
}
