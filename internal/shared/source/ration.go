package source

import "time"

const (
	// rationedTurns is the least number of turns for which a limit is remembered.
	rationedTurns = 30
	rationGain    = 0.04
	leastRate     = 1.0 / 30
	// A ration begins only once requests a second apart are refused so often in a row.
	refusalsToRation = 3
	// A repetition that is answered outweighs so many that are refused.
	doubtsPerChance, maxDoubts = 4, 16
	// Two refusals that are further apart than rationWindow measure no rate.
	rationWindow = 10 * time.Minute
)

// ration finds a limit of under one request a second. To go so slowly for a log that only lacks some old tiles, or
// fails at random, would cost far too much. So only urgent requests can show such a limit, and a refusal is checked by
// a repetition at once. A limit refuses that too. An answer ends the ration, and outweighs the next few checks.
type ration struct {
	// inARow counts the refusals since the last urgent request that was answered.
	inARow     int
	isChecking bool
	doubts     int
	// answers counts those since the last refusal that was confirmed.
	answers   int
	confirmed time.Time
}

// noteAnswer reports whether the answer shows that the last refusal came by chance.
func (r *ration) noteAnswer(isUrgent bool) (wasChance bool) {
	if isUrgent && r.isChecking {
		*r = ration{doubts: min(r.doubts+doubtsPerChance, maxDoubts)}
		return true
	}
	r.answers++
	if isUrgent {
		r.inARow = 0
	}
	return false
}

// noteRefusal returns a rate a little under what the log has served between two confirmed refusals. One alone may be an outage.
func (r *ration) noteRefusal(rate float64, now time.Time) float64 {
	r.inARow++
	switch {
	case !r.isChecking:
		r.isChecking = rate < 1 && r.inARow == 1 || rate >= 1 && r.inARow == refusalsToRation
		return rate
	case r.doubts > 0:
		r.doubts--
	case now.After(r.confirmed) && now.Sub(r.confirmed) < rationWindow:
		served := float64(r.answers) / now.Sub(r.confirmed).Seconds()
		rate = max(backOff*min(rate, served), rate/2, leastRate)
	}
	r.isChecking, r.answers, r.confirmed = false, 0, now
	return rate
}
