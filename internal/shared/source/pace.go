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
	// Each answer adds a gain to the rate, which so grows by that share a second.
	// The gain halves with each refusal, as the rate closes in on the limit.
	firstGain, leastGain = 0.32, 0.02
	// A limit is forgotten after so long without a refusal, for each second of the last pause.
	memory = time.Minute
	// Under a limit, polls are at least so many turns apart.
	turnsPerPoll = 5
	// Without Retry-After, the pauses grow up to maxPause.
	maxPause = 2 * time.Minute
)

type callKey struct{}

// A call is one use of a Source, which may take several requests. The pace's lock guards it.
type call struct {
	urgent           bool
	began            time.Time // of a question, whose waits add up
	admitted, turned bool      // it has had a turn; it was turned away
}

// Urgent marks the calls that keep up with a log's growth. They go ahead of
// other calls, and their requests come out of the rate that those get.
// [Source.Latest] is always urgent.
func Urgent(ctx context.Context) context.Context {
	return context.WithValue(ctx, callKey{}, &call{urgent: true})
}

// Question makes the requests under ctx count as one call, so that a log which
// limits its rate serves all of them or none.
func Question(ctx context.Context) context.Context {
	if ctx.Value(callKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, callKey{}, &call{began: time.Now()})
}

// Admitted is Question for the rest of one that has had a turn, at this node or another. It waits longer than a new one.
func Admitted(ctx context.Context) context.Context {
	return context.WithValue(ctx, callKey{}, &call{began: time.Now(), admitted: true})
}

func callOf(ctx context.Context) *call {
	c, _ := ctx.Value(callKey{}).(*call)
	return cmp.Or(c, &call{})
}

// pace finds the rate that a log allows, and gives out turns at that rate. There is no limit until the
// log refuses requests. Each answer then raises the rate a little, and each round of refusals cuts it.
type pace struct {
	mu         sync.Mutex
	rate, gain float64
	forgetAt   time.Time
	next       time.Time // the first free turn
	questionAt time.Time // when a question last wanted one
	// A round ends with a refusal. The others of that round tell nothing new.
	round int
	// A refused question does not pause the polls: many logs limit only their
	// tiles, and one that means the polls too will tell them.
	urgent, others lane

	// recent counts answers and fades within a second, so it is the rate served.
	recent   float64
	recentAt time.Time
	// servedAt is the time of the last answer, and hashesAt of the last that was no head.
	servedAt, hashesAt time.Time
	refusals           refusals
	ration             ration
}

// A lane is one kind of call.
type lane struct {
	resume time.Time
	// Since the lane's last answer: its first refusal, and the last pause that was guessed.
	refusedSince time.Time
	guess        time.Duration
}

// A turn is the right to one request.
type turn struct {
	round int
	lane  *lane
}

// await waits for a turn, or fails at once if that would take too long.
func (p *pace) await(ctx context.Context, path string) (turn, error) {
	c := callOf(ctx)
	began := cmp.Or(c.began, time.Now())
	for {
		t, wait, ok := p.reserve(c, began, path)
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

func (p *pace) reserve(c *call, began time.Time, path string) (t turn, wait time.Duration, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now, t := time.Now(), turn{p.round, &p.others}
	free := later(now, later(p.next, p.others.resume))
	at, patience := later(free, p.refusals.pauseOf(path)), maxWait
	if c.urgent || c.admitted {
		patience = maxLaterWait
	}
	if c.urgent {
		t.lane, free = &p.urgent, later(now, p.next)
		at = later(now, p.urgent.resume)
		if p.isRationed(now) { // Such a log gives nothing on credit.
			free = later(at, free)
			at, patience = free, patience+parallelTiles*p.interval()
		}
	}
	ok = !c.turned && (at.Equal(now) || at.Sub(began) <= patience)
	if !c.urgent { // an urgent ctx may outlive a call, and serve several logs
		c.admitted, c.turned, p.questionAt = ok, !ok, now
	}
	if !ok {
		return turn{}, 0, false
	}
	// Urgent requests run up a debt, but not one that could stop questions for long.
	if p.limited(now) && free.Sub(now) <= patience {
		p.next = free.Add(p.interval())
	}
	return t, at.Sub(now), true
}

// holds reports whether no refusal has made a reserved turn void.
func (p *pace) holds(t turn) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return t.round == p.round
}

func (p *pace) limited(now time.Time) bool { return now.Before(p.forgetAt) }

func (p *pace) isRationed(now time.Time) bool { return p.limited(now) && p.rate < 1 }

func (p *pace) interval() time.Duration { return time.Duration(float64(time.Second) / p.rate) }

func (p *pace) fade(now time.Time) {
	p.recent *= math.Exp(-now.Sub(p.recentAt).Seconds())
	p.recentAt = now
}

// served notes an answer that is no refusal.
func (p *pace) served(t turn, r request) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	p.fade(now)
	p.recent++
	p.servedAt, t.lane.refusedSince, t.lane.guess = now, time.Time{}, 0
	if !r.isPoll {
		p.hashesAt = now
	}
	p.refusals.noteAnswer(r.path)
	wasChance := p.ration.noteAnswer(t.lane == &p.urgent)
	if wasChance || p.rate >= 1 {
		p.rate = max(p.rate+p.gain, backOff*p.recent, 1)
	} else {
		p.rate *= 1 + rationGain
	}
}

// A ruling says what becomes of a refused request.
type ruling int

const (
	repeat     ruling = iota // in its next turn
	turnedAway               // the caller may come back later
	failed                   // the refusal has nothing to do with the rate
)

// refused slows down, unless the refusal is about one resource, or is one of a few errors among many answers.
func (p *pace) refused(t turn, r request, no refusal) ruling {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	l, isUrgent := t.lane, t.lane == &p.urgent
	if l.refusedSince.IsZero() {
		l.refusedSince = now
	}
	isOwn := p.refusals.note(r.path, isUrgent, no.pause, now)
	switch {
	case no.isVague && (isOwn || !p.refusals.areMany() || p.isOutage(l, now)):
		return failed
	case isOwn:
		return turnedAway
	case no.pause == 0 && !isUrgent && !p.limited(now) && !p.refusals.areMany():
		return repeat
	}
	isNews := t.round == p.round
	if isNews {
		p.cut(l, no.pause, now)
	}
	guess := cmp.Or(l.guess, p.interval())
	// The guess is random, or it could meet the same request of another auditor again and again.
	pause := cmp.Or(no.pause, guess+rand.N(guess/4+1))
	// Refusals of a kind of request that is never served measure nothing.
	servedAt := p.hashesAt
	if r.isPoll {
		servedAt = p.servedAt
	}
	if isUrgent && no.pause == 0 && p.rate <= 1 && now.Sub(servedAt) < maxPause {
		if !isNews {
			return repeat
		}
		p.rate = p.ration.noteRefusal(p.rate, now)
		if p.ration.isChecking {
			pause = 0
		}
	}
	p.forgetAt = later(p.forgetAt, now.Add(rationedTurns*p.interval()))
	p.pause(l, now, pause)
	return repeat
}

// isOutage reports whether the log has answered nothing for too long to be merely busy.
func (p *pace) isOutage(l *lane, now time.Time) bool {
	return p.servedAt.IsZero() || now.Sub(l.refusedSince) > maxLaterWait+2*l.guess
}

func (p *pace) cut(l *lane, stated time.Duration, now time.Time) {
	p.fade(now)
	if p.limited(now) {
		p.rate, p.gain = min(p.rate, max(backOff*min(p.rate, p.recent), 1)), max(p.gain/2, leastGain)
	} else {
		p.rate, p.gain = max(backOff*p.recent, 1), firstGain
	}
	// The longer the pause that a refusal costs, the more slowly the limit is probed.
	cost := int(min(max(stated, time.Second), maxPause).Seconds())
	p.gain /= float64(cost)
	p.round, p.forgetAt, p.next = p.round+1, now.Add(time.Duration(cost)*memory), now
	if stated > 0 {
		return
	}
	switch {
	case now.Sub(p.servedAt) > max(memory, turnsPerPoll*p.interval()):
		l.guess *= 2 // To do so at once would starve an auditor that has lost to another a few times.
	case p.ration.doubts == 0:
		l.guess += l.guess / 4
	}
	l.guess = min(max(l.guess, p.interval()), maxPause)
}

func (p *pace) pause(l *lane, now time.Time, pause time.Duration) {
	if l == &p.urgent {
		l.resume = later(l.resume, now.Add(pause))
		pause += p.interval() // the poll gets the first turn
	}
	p.others.resume = later(p.others.resume, now.Add(min(pause, maxQuestionPause)))
}

func (p *pace) hasLimit() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.limited(time.Now())
}

func (p *pace) pausedUntil() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.others.resume
}

func (p *pace) refusedAt() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.refusals.renewed
}

// pollGap leaves most of a low rate to questions, while there are any.
func (p *pace) pollGap() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.limited(time.Now()) || time.Since(p.questionAt) > memory {
		return 0
	}
	return min(turnsPerPoll*p.interval(), turnsPerPoll*time.Second+p.interval())
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
