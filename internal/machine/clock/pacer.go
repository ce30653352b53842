package clock

import "time"

const (
	minSlice = 150 * time.Microsecond
	// maxSlice is what Go gives a goroutine that does not pace itself.
	maxSlice = 10 * time.Millisecond
	// breather is the pause where the network poller cannot end it.
	breather = time.Millisecond
)

// Pacer makes a long computation give way to clients and peers. On one core Go
// looks at the network only when nothing can run, or every 10 ms, and an
// acknowledgement needs several such looks. The zero value is ready, for one goroutine.
type Pacer struct{ sliceEnd time.Time }

// Pace lets all other work go first if the slice is used up. Call it with no lock held.
func (p *Pacer) Pace() {
	now := time.Now()
	if now.Before(p.sliceEnd) {
		return
	}
	if !p.sliceEnd.IsZero() {
		GiveWay()
	}
	// A longer wait earns a longer slice, so that a saturated node still gets on with it.
	p.sliceEnd = time.Now().Add(min(max(time.Since(now)/4, minSlice), maxSlice))
}

// GiveWay lets all other work go first, also that which the network has for this process.
func GiveWay() {
	if !awaitPoll() {
		time.Sleep(breather)
	}
}
