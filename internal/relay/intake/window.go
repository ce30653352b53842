package intake

import (
	"math"
	"sync"
	"time"
)

const (
	// So many sources may always have hand-ins under way.
	leastWindow = 8
	// A relay counts as short of CPU for shortFor after a hand-in's checks have taken slowCheck.
	slowCheck, shortFor = 100 * time.Millisecond, 5 * time.Second
	// An answer within quickAnswer shows that there is room for more. A "retry" after longWait for copies shows a timeout.
	quickAnswer, longWait = 500 * time.Millisecond, time.Second
)

// A window bounds the sources whose heads are being checked and sealed, much as TCP's bounds packets. Relays that are short of CPU
// would else begin more than they can finish: every seal times out, and each client brings the same heads to the next relay.
// With CPU to spare it only widens, since a relay that lacks custodians must still mix all heads.
type window struct {
	mu       sync.Mutex
	underWay map[source]int
	width    float64
	slowAt   time.Time
}

// A passage is how one hand-in fared.
type passage struct {
	checks, copies time.Duration
	lacksCopies    bool
}

func newWindow() *window { return &window{underWay: map[source]int{}, width: math.Inf(1)} }

func (w *window) isFull() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return float64(len(w.underWay)) >= w.width
}

// enter reports whether there is room. If so, leave must follow.
func (w *window) enter(from source) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if float64(len(w.underWay)) >= w.width {
		return false
	}
	w.underWay[from]++
	return true
}

func (w *window) leave(from source, p passage) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if p.checks >= slowCheck {
		w.slowAt = time.Now()
	}
	switch {
	case time.Since(w.slowAt) >= shortFor || p.checks+p.copies < quickAnswer:
		w.width++
	case p.lacksCopies && p.copies >= longWait:
		w.width = max(min(float64(len(w.underWay))/2, w.width), leastWindow)
	default:
		w.width += 1 / w.width
	}
	w.underWay[from]--
	if w.underWay[from] == 0 {
		delete(w.underWay, from)
	}
}
