package runner

import "time"

// Traffic is steady once frames of several heads have come for steadyAfter, with no gap of longestGap.
// That mostly outlasts the rounds in which a relay is not a carrier.
const steadyAfter, longestGap = 3 * time.Second, 30 * time.Second

// traffic says whether results are worth gathering. Longer trips make a relay slower to repeat a head that a liar has dropped.
type traffic struct{ since, last time.Time }

func (t *traffic) noteFrame(heads int) {
	if heads < 2 {
		return
	}
	now := time.Now()
	if now.Sub(t.last) >= longestGap {
		t.since = now
	}
	t.last = now
}

func (t *traffic) isSteady() bool {
	return t.last.Sub(t.since) >= steadyAfter && time.Since(t.last) < longestGap
}
