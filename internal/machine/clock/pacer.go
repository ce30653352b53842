package clock

import "time"

const (
	minSlice = 150 * time.Microsecond
	maxSlice = 500 * time.Microsecond
	// breather is the pause where the network poller cannot end it.
	breather = time.Millisecond
	// saturated is a wait that shows a node with more work than time. Paced work is what empties
	// its queues, so it must then get as much of the core as it gives.
	saturated = 10 * time.Millisecond
)

// Pacer makes a long computation give way to clients and peers. On one core Go
// looks at the network only when nothing can run, or every 10 ms, and an
// acknowledgement needs several such looks. The zero value is ready, for one goroutine.
type Pacer struct{ sliceEnd time.Time }

// Pace lets all other work go first if the slice is used up. Call it with no lock held.
func (p *Pacer) Pace() { p.paceWith(giveWay) }

func (p *Pacer) paceWith(wait func()) {
	now := time.Now()
	if now.Before(p.sliceEnd) {
		return
	}
	if !p.sliceEnd.IsZero() {
		wait()
	}
	slice := time.Since(now)
	if slice < saturated {
		slice = min(max(slice/4, minSlice), maxSlice)
	}
	p.sliceEnd = time.Now().Add(slice)
}

func giveWay() {
	if !awaitPoll() {
		time.Sleep(breather)
	}
}
