package source

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
)

const (
	// maxWait is how long a question waits for its first turn.
	maxWait = 2 * time.Second
	// A question that has had a turn may take longer in all, or under overload
	// every question would get some of its tiles, and none all. So may a poll.
	maxLaterWait = 3 * maxWait

	// A refusal cuts the rate to this share of what the log has just served.
	backOff = 0.8
	minRate = 1.0 // requests a second; below that, pauses do the work
	// Each answer adds a gain to the rate, which so grows by that share a second.
	// The gain halves with each refusal, as the rate closes in on the limit.
	firstGain, leastGain = 0.32, 0.02
	// A limit is forgotten after so long without a refusal, for each second of the last pause.
	memory = time.Minute
	// Under a limit, polls are at least so many turns apart.
	turnsPerPoll = 5
	// Without Retry-After, the pauses double up to maxPause, but only once the log has long given no answer.
	// Auditors that share a limit would else starve whichever had lost a few times.
	maxPause = 2 * time.Minute
)

type callKey struct{}

// A call is one use of a Source, which may take several requests. The pace's lock guards it.
type call struct {
	urgent           bool
	began            time.Time // of a question, whose waits add up
	admitted, turned bool      // it has had a turn; it was turned away
}

// Urgent marks the calls that keep up with a log's growth. They wait only for a
// pause that the log has asked of them, and their requests come out of the rate
// that other calls get. [Source.Latest] is always urgent.
func Urgent(ctx context.Context) context.Context {
	return context.WithValue(ctx, callKey{}, &call{urgent: true})
}

// asQuestion makes the requests under ctx one call.
func asQuestion(ctx context.Context) context.Context {
	if ctx.Value(callKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, callKey{}, &call{began: time.Now()})
}

func callOf(ctx context.Context) *call {
	c, _ := ctx.Value(callKey{}).(*call)
	return cmp.Or(c, &call{})
}

// pace finds the rate that a log allows. It sets no limit until the log refuses a request.
type pace struct {
	mu         sync.Mutex
	rate, gain float64
	next       time.Time // the first free turn
	questionAt time.Time // when a question last wanted one

	// recent counts answers and fades within a second, so it is the rate served.
	recent   float64
	recentAt time.Time

	// A round ends with a refusal. The others of that round tell nothing new.
	round                      int
	forgetAt                   time.Time
	servedAt                   time.Time
	lastPause                  time.Duration
	resumeUrgent, resumeOthers time.Time
	// rebuffs counts the refusals without a Retry-After since the last answer.
	rebuffs int
	// stated is the Retry-After that set resumeOthers.
	stated time.Duration
}

// A turn is the right to one request.
type turn struct {
	round  int
	urgent bool
}

// await waits for a turn, or fails at once if that would take too long.
func (p *pace) await(ctx context.Context) (turn, error) {
	c, began := callOf(ctx), time.Now()
	if !c.began.IsZero() {
		began = c.began
	}
	for {
		t, wait, ok := p.reserve(c, began)
		switch {
		case !ok:
			return turn{}, ErrThrottled
		case wait <= 0:
			return t, nil
		case !clock.Sleep(ctx, wait):
			return turn{}, ctx.Err()
		case p.holds(t):
			return t, nil
		}
	}
}

func (p *pace) reserve(c *call, began time.Time) (t turn, wait time.Duration, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	free := later(now, later(p.next, p.resumeOthers))
	at, patience := free, maxWait
	if c.urgent {
		at, free = later(now, p.resumeUrgent), later(now, p.next)
	}
	if c.urgent || c.admitted {
		patience = maxLaterWait
	}
	ok = !c.turned && (at.Equal(now) || at.Sub(began) <= patience)
	if !c.urgent { // an urgent ctx may outlive a call, and serve several logs
		c.admitted, c.turned, p.questionAt = ok, !ok, now
	}
	if !ok {
		return turn{}, 0, false
	}
	// Urgent requests run up a debt, but not one that could stop questions for long.
	if p.limited(now) && free.Sub(now) <= maxLaterWait {
		p.next = free.Add(p.interval())
	}
	return turn{p.round, c.urgent}, at.Sub(now), true
}

// holds reports whether no refusal has made a reserved turn void.
func (p *pace) holds(t turn) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return t.round == p.round
}

func (p *pace) limited(now time.Time) bool { return now.Before(p.forgetAt) }

func (p *pace) interval() time.Duration { return time.Duration(float64(time.Second) / p.rate) }

func (p *pace) fade(now time.Time) {
	p.recent *= math.Exp(-now.Sub(p.recentAt).Seconds())
	p.recentAt = now
}

// served notes an answer that is no refusal.
func (p *pace) served() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.fade(time.Now())
	p.recent++
	p.rebuffs = 0
	p.rate, p.lastPause, p.servedAt = max(p.rate+p.gain, backOff*p.recent), 0, time.Now()
}

// refused slows down. A refused question does not pause the polls: many logs
// limit only their tiles, and one that means the polls too will tell them.
func (p *pace) refused(t turn, stated time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if t.round == p.round {
		p.fade(now)
		if p.limited(now) {
			p.rate, p.gain = min(p.rate, p.recent), max(p.gain/2, leastGain)
		} else {
			p.rate, p.gain = p.recent, firstGain
		}
		// The longer the pause that a refusal costs, the more slowly the limit is probed.
		cost := int(min(max(stated, time.Second), maxPause).Seconds())
		p.rate, p.gain = max(backOff*p.rate, minRate), p.gain/float64(cost)
		if now.Sub(p.servedAt) > memory {
			p.lastPause = min(max(2*p.lastPause, p.interval()), maxPause)
		}
		p.round, p.forgetAt, p.next = p.round+1, now.Add(time.Duration(cost)*memory), now
	}
	if stated == 0 {
		p.rebuffs++
	}
	resume := now.Add(cmp.Or(stated, p.guessPause()))
	if t.urgent {
		p.resumeUrgent = later(p.resumeUrgent, resume)
		resume = resume.Add(p.interval()) // the poll gets the first turn
	}
	if resume.After(p.resumeOthers) {
		p.resumeOthers, p.stated = resume, stated
	}
}

// guessPause is random, or it could meet the same request of another auditor again and again.
func (p *pace) guessPause() time.Duration {
	if p.lastPause == 0 {
		return p.interval()/2 + rand.N(p.interval()+1)
	}
	return p.lastPause + rand.N(p.lastPause/4+1)
}

// isRebuffed reports whether the log keeps refusing, and the pauses have yet to double.
func (p *pace) isRebuffed() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.rebuffs > 1 && p.lastPause == 0
}

func (p *pace) pausedUntil() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.resumeOthers
}

func (p *pace) statedPause() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.stated
}

// pollGap leaves most of a low rate to questions, while there are any.
func (p *pace) pollGap() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.limited(time.Now()) || time.Since(p.questionAt) > memory {
		return 0
	}
	return turnsPerPoll * p.interval()
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
