package road

import (
	"slices"
	"sync"
)

// spareLoad is how far a home may be behind before it counts as flooded. Another home has to ask
// the log anew, so chance alone must not turn heads to it.
const spareLoad = 32

// loads counts the referrals that each auditor has yet to answer.
type loads struct {
	mu   sync.Mutex
	open map[string]int
}

func (l *loads) add(name string, n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.open[name] += n; l.open[name] == 0 {
		delete(l.open, name)
	}
}

// choose names the first home that is not far behind the others. Heads that waited for a flooded
// one would fill their log's window, and hold up those of every home.
func (l *loads) choose(homes []string) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	least := l.open[slices.MinFunc(homes, func(a, b string) int { return l.open[a] - l.open[b] })]
	return homes[slices.IndexFunc(homes, func(name string) bool { return l.open[name] <= 2*least+spareLoad })]
}
