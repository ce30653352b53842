package clock

import "time"

const (
	workSlice = 500 * time.Microsecond
	breather  = time.Millisecond
)

// Pacer cuts a long computation into slices. On one core Go looks at the
// network only when nothing can run, or every 10 ms, and an acknowledgement
// needs several such looks. The zero value is ready, for one goroutine.
type Pacer struct{ sliceStart time.Time }

// Pace sleeps for a moment if the slice is used up. Call it with no lock held.
func (p *Pacer) Pace() {
	switch {
	case p.sliceStart.IsZero():
	case time.Since(p.sliceStart) < workSlice:
		return
	default:
		time.Sleep(breather)
	}
	p.sliceStart = time.Now()
}
