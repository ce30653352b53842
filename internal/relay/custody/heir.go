package custody

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// refillTime is how long an estate's allowance takes to refill.
	refillTime = 20 * time.Minute
	// longestRest bounds the time between two mixings of a parcel. The first rest is a lease, and each is twice the last.
	longestRest = time.Hour
)

// progress is how far an heir has come with a parcel.
type progress int

const (
	keyless progress = iota
	waiting          // It has the key, but no allowance, or too old a directory.
	mixed            // The heads are in its mix, but its custody has no room for them.
	adopted          // The next epoch seals them as its own.
	secured          // Every head is safe, or durable in its own custody.
)

// heir makes the heads in lapsed owners' parcels pending here.
type heir struct {
	owner     *owner
	inherited atomic.Int64

	// turn is held while a parcel is verified, and guards allowances. Each estate waits for it
	// with one parcel at a time, so they are served in turn, on one core between them.
	turn       chan struct{}
	allowances map[string]allowance
}

// allowance is one estate's share of an heir, which no other can disturb. A liar can make up an
// estate of replayed heads, and must shut out neither the heir's clients nor the honest estates.
type allowance struct {
	// work bounds the bytes of heads that it can make this relay verify.
	work *rate.Limiter
	// trickle bounds those that are adopted while the heir's own custody is half full.
	trickle *rate.Limiter
}

// rest is the time until a parcel that could not be adopted is mixed again.
type rest struct {
	length time.Duration
	due    time.Time
	// genuine is set if it held no forgery, and so may be passed on.
	genuine bool
}

func (r *rest) progress() progress {
	if r.genuine {
		return mixed
	}
	return waiting
}

// cost is what an estate pays for a parcel's heads, before any of them is verified.
func cost(contents []byte) (size int) {
	for raw := range entries(contents) {
		size += 2 + len(raw)
	}
	return size
}

func isRefilled(l *rate.Limiter) bool { return l.Tokens() >= float64(l.Burst()) }

func newHeir(o *owner) *heir {
	return &heir{owner: o, turn: make(chan struct{}, 1), allowances: map[string]allowance{}}
}

// allowanceOf needs the turn.
func (h *heir) allowanceOf(estate string) allowance {
	if _, found := h.allowances[estate]; !found {
		maps.DeleteFunc(h.allowances, func(_ string, a allowance) bool { return isRefilled(a.work) && isRefilled(a.trickle) })
		share := diskShare(h.owner.env)
		h.allowances[estate] = allowance{
			work:    rate.NewLimiter(rate.Limit(float64(share)/refillTime.Seconds()), int(share)),
			trickle: rate.NewLimiter(rate.Every(time.Hour/maxContents), maxContents),
		}
	}
	return h.allowances[estate]
}

// inherit opens a parcel of some size, unless it has to wait.
func (h *heir) inherit(estate string, size int, r *rest, open func() (parcel, []byte, error)) progress {
	h.turn <- struct{}{}
	defer func() { <-h.turn }()
	from, now, reserved := h.allowanceOf(estate), time.Now(), 0
	crowded := h.owner.size() > diskShare(h.owner.env)/4
	if r.length > 0 { // Half of the allowance stays for the parcels that have had no turn.
		reserved = from.work.Burst() / 2
	}
	if !h.owner.isRunning() || crowded && now.Before(r.due) || from.work.Tokens() < float64(reserved+size) {
		return r.progress()
	}
	p, contents, err := open()
	if err != nil { // Only a lying owner seals such a parcel.
		from.work.AllowN(now, size)
		return keyless
	}
	from.work.AllowN(now, cost(contents))
	if crowded && !from.trickle.AllowN(now, cost(contents)) && !h.mixOnly(r, contents) || !h.owner.adopt(p, contents, true) {
		return r.progress()
	}
	h.inherited.Add(1)
	return adopted
}

// mixOnly gives the mix a parcel's heads, and reports whether all are safe, so that to adopt it takes no room.
func (h *heir) mixOnly(r *rest, contents []byte) (takesNoRoom bool) {
	opened, _ := verifyContents(h.owner.env.Directory.Get(), contents)
	r.genuine = len(opened.heads)+len(opened.dormant) == len(slices.Collect(entries(contents)))
	r.length = min(max(2*r.length, paceOf(h.owner.env).lease), longestRest)
	r.due = time.Now().Add(r.length)
	left := h.owner.mix(opened)
	return len(left.heads)+len(left.dormant) == 0
}

// progressOf says what has become of another relay's parcel here. It says nothing of this relay's own parcels.
func (o *owner) progressOf(name Name) progress {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch r := o.records[name]; {
	case o.secured.has(name):
		return secured
	case r != nil && r.inherited:
		return adopted
	}
	return waiting
}
