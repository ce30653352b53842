package judge

import (
	"time"

	"golang.org/x/time/rate"
)

const (
	// A pause cuts the rate of questions to a quarter. It doubles again after each recoveryTime.
	fullPace, slowestPace = rate.Limit(asksInFlight * time.Second / askTick), rate.Limit(1)
	paceCut               = 4
	recoveryTime          = 10 * time.Minute
	// Until a pause has only maxHoldOff left, questions fail without reaching the log, and count against it.
	maxHoldOff = 2 * time.Minute
)

// pace keeps the questions to a log within what it allows. Replays decide how many there
// are, and each pause that they bring about also stops the polls. The zero value sets no limit.
type pace struct {
	limiter *rate.Limiter
	resume  time.Time
	changed time.Time
}

// pause notes that the log takes no request for a time.
func (p *pace) pause(now time.Time, left time.Duration) {
	if now.Before(p.resume) {
		return
	}
	limit := fullPace
	if p.limiter != nil {
		limit = p.limiter.Limit()
	}
	p.limiter = rate.NewLimiter(max(limit/paceCut, slowestPace), asksInFlight)
	p.resume, p.changed = now.Add(left), now.Add(left)
}

// allows reports whether a question may be asked now.
func (p *pace) allows(now time.Time) bool {
	if left := p.resume.Sub(now); left > 0 {
		return left > maxHoldOff
	}
	for p.limiter != nil && now.Sub(p.changed) >= recoveryTime {
		p.changed = p.changed.Add(recoveryTime)
		if p.limiter.SetLimitAt(now, 2*p.limiter.Limit()); p.limiter.Limit() >= fullPace {
			p.limiter = nil
		}
	}
	return p.limiter == nil || p.limiter.TokensAt(now) >= 1
}

func (p *pace) count(now time.Time) {
	if p.limiter != nil {
		p.limiter.AllowN(now, 1)
	}
}
