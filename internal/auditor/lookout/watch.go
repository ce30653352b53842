package lookout

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/canary"
)

const (
	// patience is how long after its round a canary is given up. It covers several offers that liars on the road swallow.
	patience = 30 * time.Second
	// A relay is blamed only when so many in a row were given up.
	missesToBlame = 2
	// Once enoughWaiting wait for a crowd, which takes a minute, more would show little but that the door is open.
	enoughWaiting = 6
	// drainTime is how long a relay may need for its backlog, after it has said "retry".
	drainTime = 5 * time.Minute

	noCrowd    = "heads wait for a crowd"
	overloaded = "heads wait on an overloaded road"
)

// A flight is a canary that has not come out.
type flight struct {
	number      int64
	wantsTicket bool
	ticket      string
	// The times are zero until it happened. freed is when its round was noticed.
	sent, acknowledged, freed time.Time
	givenUp                   bool
}

func (f *flight) isOwed() bool { return !f.acknowledged.IsZero() && !f.givenUp }

// A watch is what an auditor knows of its canaries through one relay. It does no I/O.
type watch struct {
	relay string
	// phase is the part of a pause after which the relay has its turn.
	phase   float64
	sending sync.Mutex

	mu      sync.Mutex
	flights []*flight // oldest first
	number  int64
	times   canary.Times
	// lastOut is when the latest canary to come out was sent.
	lastOut time.Time
	// misses counts those given up since one came out, and verdict is what was made of them.
	misses  int
	verdict api.Exposure
	refusal error
	busy    time.Time
}

func (w *watch) waitingForACrowd() (waiting int) {
	for _, f := range w.flights {
		if f.isOwed() && f.freed.IsZero() {
			waiting++
		}
	}
	return waiting
}

// roundsAreRare reports whether a whole pause has gone by without one.
func (w *watch) roundsAreRare() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.waitingForACrowd() > 1
}

// next begins a flight, if one is due. A ticket comes with all the pollen, so it is asked for only in doubt.
func (w *watch) next(number int64, now time.Time, longestPause time.Duration) (flight, bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.waitingForACrowd() >= enoughWaiting && now.Sub(w.flights[len(w.flights)-1].sent) < longestPause {
		return flight{}, false
	}
	if len(w.flights) == canary.Kept {
		at := 0
		if w.flights[0].isOwed() { // It shows how long the wait is.
			at = 1
		}
		w.flights = slices.Delete(w.flights, at, at+1)
	}
	w.number = max(number, w.number+1)
	f := &flight{number: w.number, sent: now, wantsTicket: w.misses > 0 || slices.ContainsFunc(w.flights, (*flight).isOwed)}
	w.flights = append(w.flights, f)
	return *f, true
}

// answered takes the door's answer. A relay that fails openly may have lost its canaries, and is owed a new start.
func (w *watch) answered(number int64, ticket string, refusal error, now time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if errors.Is(refusal, errBusy) {
		w.busy = now
	}
	if w.refusal = refusal; refusal != nil {
		w.misses, w.verdict, w.times = 0, api.Exposure{}, canary.Times{}
	}
	for _, f := range w.flights {
		if refusal != nil {
			f.givenUp = true
		} else if f.number == number {
			f.acknowledged, f.ticket = now, ticket
		}
	}
}

// arrived reports whether the canary was on its way. A replay is not.
func (w *watch) arrived(number int64, now time.Time, pause time.Duration) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	at := slices.IndexFunc(w.flights, func(f *flight) bool { return f.number == number })
	if at < 0 {
		return false
	}
	w.times.Note(w.flights[at].sent, now, pause)
	w.misses, w.verdict = 0, api.Exposure{}
	if sent := w.flights[at].sent; sent.After(w.lastOut) { // Those of one round come in any order.
		w.lastOut = sent
	}
	w.flights = slices.Delete(w.flights, at, at+1)
	for _, overtaken := range w.flights[:at] {
		overtaken.givenUp = true // It is still timed if it comes.
	}
	return true
}

// overdue gives up the canaries that are long past their round, and returns the last if there have been enough.
// Those of one round left together, so it is dated like the first of them.
func (w *watch) overdue(roundWithin func(time.Duration) bool, now time.Time) (last flight, found bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	var first time.Time
	for _, f := range w.flights {
		if f.isOwed() && f.freed.IsZero() && roundWithin(now.Sub(f.acknowledged)) {
			f.freed = now
		}
		if f.isOwed() && !f.freed.IsZero() && now.Sub(f.freed) >= patience {
			f.givenUp = true
			w.misses++
			last, found = *f, w.misses >= missesToBlame && f.wantsTicket
			first = cmp.Or(first, f.acknowledged)
		}
	}
	last.acknowledged = first
	return last, found
}

func (w *watch) wasBusy(now time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return now.Sub(w.busy) < drainTime
}

// conclude blames the relay for an overdue canary, unless there is an excuse.
func (w *watch) conclude(lost flight, excuse string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case w.misses == 0: // One has come out meanwhile.
	case excuse == "":
		w.verdict = api.Exposure{State: api.Dropping, Detail: api.Drops}
	case excuse == overloaded:
		w.verdict = api.Exposure{State: api.Unknown, Seconds: time.Since(lost.sent).Round(time.Second).Seconds(), AtLeast: true, Detail: excuse}
	default:
		w.verdict = api.Exposure{State: api.Unknown, Detail: excuse}
	}
}

func (w *watch) finding(lateAfter time.Duration) finding {
	w.mu.Lock()
	defer w.mu.Unlock()
	found := finding{Exposure: w.verdict, made: time.Now(), lastOut: w.lastOut}
	switch oldest := slices.IndexFunc(w.flights, (*flight).isOwed); {
	case w.refusal != nil:
		found.Exposure = api.Exposure{State: api.Unknown, Detail: api.Refuses + w.refusal.Error()}
	case w.verdict.State != "":
	case w.misses > 0:
		found.Exposure = api.Exposure{State: api.Unknown, Detail: "a canary is missing"}
	case oldest < 0:
		found.Exposure = w.times.Exposure(0, lateAfter)
	default:
		f := w.flights[oldest]
		found.Exposure = w.times.Exposure(found.made.Sub(f.sent), lateAfter)
		if f.freed.IsZero() && (found.AtLeast || found.State == api.Unknown) {
			found.Detail = noCrowd
		}
	}
	return found
}
