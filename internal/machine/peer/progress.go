package peer

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/timing"
	"keelstone.example/treepollen/internal/shared/directory"
)

// To end a transfer that is only slow would have it begun anew, on a link that is full already.
// So time limits apply to each step of a large frame, and not to the whole.

const (
	// stepSize in silenceLimit is the least rate of a connection.
	stepSize = 16 << 10
	// A write that has taken so long has waited for the link. A quicker one may only have filled a buffer.
	blockedWrite = 20 * time.Millisecond
	// Buffers hide a slow link from the writer, so a server that reads a frame for so long says that it does.
	reportPause = 500 * time.Millisecond
	// A Patient call waits behind so many steps at most, since they may all be other calls'.
	patientSteps = 4 * MaxMessage / stepSize
	// A relay may trickle on purpose, so it gets only so many of a Patient call's limits.
	relaySpans = 4
)

// readInSteps calls moved after each step but the last.
func readInSteps(r io.Reader, into []byte, moved func()) error {
	for ; len(into) > stepSize; into = into[stepSize:] {
		if _, err := io.ReadFull(r, into[:stepSize]); err != nil {
			return err
		}
		moved()
	}
	_, err := io.ReadFull(r, into)
	return err
}

// deadline falls on the clock's next second. So it seldom has to move, and one that is no longer needed wakes no node.
type deadline struct{ at time.Time }

// moveTo calls set unless the deadline is right already.
func (d *deadline) moveTo(least time.Time, set func(time.Time) error) error {
	if beyond := d.at.Sub(least); beyond >= 0 && beyond <= tick {
		return nil
	}
	d.at = least.Add(clock.UntilPhase(tick, -time.Until(least)))
	return set(d.at)
}

// stepWriter gives each step its own deadline, and calls moved after each that the link has made room for.
type stepWriter struct {
	conn     net.Conn
	moved    func()
	deadline deadline
}

func (w *stepWriter) Write(data []byte) (written int, err error) {
	for written < len(data) {
		began := time.Now()
		if err := w.deadline.moveTo(began.Add(silenceLimit), w.conn.SetWriteDeadline); err != nil {
			return written, err
		}
		n, err := w.conn.Write(data[written:min(written+stepSize, len(data))])
		timing.Send.Since(began)
		if written += n; err != nil {
			return written, err
		}
		if n == stepSize && time.Since(began) >= blockedWrite {
			w.moved()
		}
	}
	return written, nil
}

type patienceKey struct{}

// patience is how a Patient context learns which connection to watch.
type patience struct {
	watched atomic.Pointer[watch]

	mu    sync.Mutex
	spans int
	seen  int64
}

// watch follows one call.
type watch struct {
	route *route
	call  uint32
	from  int64
}

// progress counts the steps of large frames, and the earlier calls that were answered, since the call began.
func (w *watch) progress() int64 {
	w.route.mu.Lock()
	defer w.route.mu.Unlock()
	count := w.route.steps - w.from
	for call := range w.route.open {
		if call < w.call {
			count--
		}
	}
	return count
}

// Patient is context.WithTimeout for one call whose request or reply may be large.
// The limit begins anew if large frames have moved on the call's connection meanwhile, or earlier calls were answered.
func Patient(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	p := new(patience)
	ctx, cancel := context.WithCancelCause(context.WithValue(ctx, patienceKey{}, p))
	var timer *time.Timer
	p.mu.Lock()
	defer p.mu.Unlock()
	timer = time.AfterFunc(limit, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if ctx.Err() == nil && p.hasMoved() {
			timer.Reset(limit)
		} else {
			cancel(context.DeadlineExceeded)
		}
	})
	return timedOut{ctx}, func() {
		cancel(nil)
		timer.Stop()
	}
}

// timedOut gives callers the error by which they know a timeout.
type timedOut struct{ context.Context }

func (t timedOut) Err() error {
	err := t.Context.Err()
	if err != nil && errors.Is(context.Cause(t.Context), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return err
}

// hasMoved reports whether the call has earned another span. It needs p.mu.
func (p *patience) hasMoved() bool {
	w := p.watched.Load()
	if w == nil {
		return false
	}
	before := p.seen
	p.spans, p.seen = p.spans+1, w.progress()
	return p.seen != before && p.seen <= patientSteps && (p.spans < relaySpans || w.route.node.Role == directory.Auditor)
}

// offerProgress lets a Patient context watch the route.
func (r *route) offerProgress(ctx context.Context, call uint32) {
	if p, ok := ctx.Value(patienceKey{}).(*patience); ok {
		w := &watch{route: r, call: call}
		w.from = w.progress()
		p.watched.Store(w)
	}
}

func (r *route) moved() {
	r.streams.moved()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.steps++
	r.setDeadline()
}

// moved puts off the end of silent streams, whose frames may wait behind a large one.
func (c *streams) moved() {
	c.mu.Lock()
	open := append([]*Stream(nil), c.open...)
	c.mu.Unlock()
	for _, s := range open {
		s.mu.Lock()
		s.ticks = min(s.ticks, pingTick)
		s.mu.Unlock()
	}
}

// stillReading is a pong of no stream.
var stillReading = frame{kind: kindPong}

// isProgress believes no relay, which could hold a call open for good at no cost.
func (r *route) isProgress(f frame) bool {
	return f.kind == stillReading.kind && f.call == stillReading.call && r.node.Role == directory.Auditor
}
