package mix

import "math/rand/v2"

const (
	minPatienceSteps = 2 * StepsPerTick
	// paceMemory is the weight of the past against one step's observation.
	paceMemory = 32
)

// pace follows the network's traffic by the age of the latest pooled crowd.
// Liars who cannot fake a pooled crowd cannot make that younger than an honest
// sender's crowd, and by keeping silent they can only raise it to its cap.
type pace struct {
	window float64 // in steps
}

func (p *pace) observe(age int64) {
	p.window += (float64(age) - p.window) / paceMemory
}

// hold draws how long to keep a head that has waited so long for its crowd.
func (p *pace) hold(random *rand.Rand, waited int64) int64 {
	window := int64(p.window)
	return random.Int64N(max(window-waited, window/2) + 1)
}

// patience is how long a head that was sent gets to turn up on the feeds.
func (p *pace) patience() int64 {
	return max(minPatienceSteps, int64(p.window/4))
}
