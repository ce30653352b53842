package mix

import "math/rand/v2"

const minPatienceSteps = 2 * StepsPerTick

// pace follows the network's traffic. Its unit is the round: the age of the
// latest pooled crowd. Liars who cannot fake a pooled crowd cannot make a round
// shorter than the age of an honest sender's crowd, and by keeping silent they
// can only raise it to its cap.
type pace struct {
	pooledStart moment // outlives a change of the directory
	round       int64  // in steps
	// clock counts rounds. Holds are timed by it, so that one begun in a quiet
	// spell ends early if traffic picks up.
	clock float64
}

// step makes rounds as short as can be until the first pooled crowd: with no
// other crowds to hide among, a hold would gain nothing.
func (p *pace) step(now int64, pooledStart moment, maxRound int64) {
	if pooledStart.order != 0 {
		p.pooledStart = pooledStart
	}
	p.round = 1
	if p.pooledStart.order != 0 {
		p.round = max(min(now-p.pooledStart.step, maxRound), 1)
	}
	p.clock += 1 / float64(p.round)
}

// holdUntil draws the end of a hold. Without one, a colluding carrier could match
// the time of a publication to the relay that just reported a crowd. A pooled
// crowd is reported to nobody, and has taken a while, so it gets a shorter hold.
func (p *pace) holdUntil(random *rand.Rand, ownCrowd bool) float64 {
	rounds := random.Float64()
	if !ownCrowd {
		rounds /= 2
	}
	// The hold starts with the step that is ending, so that it can be nothing.
	return p.clock - 1/float64(p.round) + rounds
}

// patience is how many steps a head that was sent gets to turn up on the feeds.
func (p *pace) patience() int64 { return max(minPatienceSteps, p.round/8) }
