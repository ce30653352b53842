package custody

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/treepollen/internal/shared/directory"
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
	keyless   progress = iota
	waiting            // It has the key, but no allowance.
	worthless          // It has a forgery, or all that is not safe in it is of no log that the directory has ever listed.
	mixed              // The heads are in its mix, but its custody has no room for them, or some are dormant.
	adopted            // The next epoch seals them as its own.
	secured            // Every head is safe, or durable in its own custody.
)

// heir makes the heads in lapsed owners' parcels pending here.
type heir struct {
	owner     *owner
	inherited atomic.Int64

	// turn is held while a parcel is verified, and guards allowances. Each estate waits for it
	// with one parcel at a time, so they are served in turn, on one core between them.
	turn       chan struct{}
	allowances map[tenant]allowance
}

// allowance is one estate's share of an heir, which no other can disturb. A liar can make up an
// estate of replayed heads, and must shut out neither the heir's clients nor the honest estates.
type allowance struct {
	// work bounds the bytes of heads that it can make this relay verify.
	work *rate.Limiter
	// spares has as much again for each fellow that waits for parcels, so that none spends another's.
	spares map[string]*rate.Limiter
	// trickle bounds those that are adopted while the heir's own custody is half full.
	trickle *rate.Limiter
}

// urgency says whose readiness waits for a parcel. A liar that has spent its allowance must not hold that up.
type urgency struct {
	here    bool
	fellows []string
}

// overdraft pays for a parcel's first turn once the work is spent.
func (a allowance) overdraft(need urgency, size int) *rate.Limiter {
	if need.here { // Only an edition misplaces a parcel, so this is one disk's worth for each.
		return rate.NewLimiter(0, a.work.Burst())
	}
	for _, fellow := range need.fellows {
		if a.spares[fellow] == nil {
			a.spares[fellow] = rate.NewLimiter(a.work.Limit(), a.work.Burst())
		}
		if a.spares[fellow].Tokens() >= float64(size) {
			return a.spares[fellow]
		}
	}
	return a.work
}

// rest is the time until a parcel that could not be adopted is mixed again.
type rest struct {
	length time.Duration
	due    time.Time
	// genuine is set if it held no forgery, and so may be passed on.
	genuine   bool
	worthless bool
	// dormantUnder is the directory under which it has had dormant heads since dormantSince.
	dormantUnder *directory.Directory
	dormantSince time.Time
}

// lasts reports whether the rest goes on, and so does its cause.
func (r *rest) lasts(d *directory.Directory, crowded bool) bool {
	return time.Now().Before(r.due) && (r.dormantUnder == d || r.dormantUnder == nil && crowded)
}

func (r *rest) progress() progress {
	switch {
	case r.worthless:
		return worthless
	case r.genuine:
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
	return &heir{owner: o, turn: make(chan struct{}, 1), allowances: map[tenant]allowance{}}
}

// allowanceOf needs the turn.
func (h *heir) allowanceOf(estate tenant) allowance {
	if _, found := h.allowances[estate]; !found {
		maps.DeleteFunc(h.allowances, func(_ tenant, a allowance) bool {
			maps.DeleteFunc(a.spares, func(_ string, spare *rate.Limiter) bool { return isRefilled(spare) })
			return isRefilled(a.work) && len(a.spares) == 0 && isRefilled(a.trickle)
		})
		share := diskShare(h.owner.env)
		refill := rate.Limit(float64(share) / refillTime.Seconds())
		h.allowances[estate] = allowance{
			work:    rate.NewLimiter(refill, int(share)),
			spares:  map[string]*rate.Limiter{},
			trickle: rate.NewLimiter(rate.Every(time.Hour/maxContents), maxContents),
		}
	}
	return h.allowances[estate]
}

// inherit opens a parcel of some size, unless it has to wait. Dormant heads enter this relay's own custody only if a
// former key verifies them, and it has few. Else their parcel stays in the room of whoever brought it.
func (h *heir) inherit(estate tenant, size int, need urgency, r *rest, open func() (parcel, []byte, error)) progress {
	h.turn <- struct{}{}
	defer func() { <-h.turn }()
	o, d := h.owner, h.owner.env.Directory.Get()
	from, now, reserved := h.allowanceOf(estate), time.Now(), 0
	crowded := h.isCrowded()
	if r.length > 0 { // Half of the allowance stays for the parcels that have had no turn.
		reserved = from.work.Burst() / 2
	} else if from.work.Tokens() < float64(size) {
		from.work = from.overdraft(need, size)
	}
	if !o.isRunning() || r.lasts(d, crowded) || from.work.Tokens() < float64(reserved+size) {
		return r.progress()
	}
	p, contents, err := open()
	if err != nil { // Only a lying owner seals such a parcel.
		from.work.AllowN(now, size)
		return keyless
	}
	from.work.AllowN(now, cost(contents))
	opened, complete := verifyContents(d, contents)
	r.genuine = len(opened.heads)+len(opened.dormant) == len(slices.Collect(entries(contents)))
	unsafe := cargo{heads: o.mix(opened, true).heads}
	former := len(cargo{dormant: opened.dormant}.under(d.Known()).heads)
	r.worthless = !r.genuine || len(unsafe.heads) == 0 && former == 0
	if former > 0 && former == len(opened.dormant) && o.canAdoptDormant(cost(contents)) {
		unsafe.dormant = opened.dormant
	}
	if len(opened.dormant) == len(unsafe.dormant) || !r.genuine {
		r.dormantUnder = nil
	} else if r.dormantUnder != d {
		r.dormantUnder, r.dormantSince = d, now
	}
	sleeps := r.dormantUnder != nil && time.Since(r.dormantSince) < dormancy(o.env)
	if sleeps || !complete || crowded && len(unsafe.heads) > 0 && !from.trickle.AllowN(now, cost(contents)) {
		r.length = min(max(2*r.length, paceOf(o.env).lease), longestRest)
		r.due = time.Now().Add(r.length)
		return r.progress()
	}
	o.track(&record{placed: placed{name: p.name}, cargo: unsafe, keyName: p.keyName, size: len(p.raw), since: now, owed: true, inherited: true})
	o.epochDue.Raise()
	h.inherited.Add(1)
	return adopted
}

func (h *heir) isCrowded() bool { return h.owner.size() > diskShare(h.owner.env)/4 }

func (o *owner) notePassedOn(names []Name) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, name := range names {
		if r := o.records[name]; r != nil && r.inherited {
			r.passedOn = true
		}
	}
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
