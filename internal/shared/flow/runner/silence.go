package runner

import (
	"math"

	"keelstone.example/treepollen/internal/shared/flow"
)

// A next hop that owes something is pinged after pingAfter beats without a word, and is mute after muteAfter.
// They are this node's own beats, so its own pause is only one.
const pingAfter, muteAfter = beatsPerSecond, 2 * beatsPerSecond

// isMute is true until the peer is heard again, or its stream ends.
func (l *link) isMute() bool { return l.unheard >= muteAfter && l.stream.Unheard() }

// listen has heads pass a next hop that is cut off, long before its stream ends. Its late receipts still count.
func (r *Runner) listen(l *link) (owed bool) {
	if l.way != flow.Up || l.stream == nil {
		return false
	}
	for hop := range r.hopsOf(l) {
		owed = owed || hop.Awaits(l.name)
	}
	if owed != l.owed {
		l.owed = owed
		l.stream.Expect(owed)
	}
	switch l.unheard++; {
	case !owed, l.unsent > 0 && l.unheard <= pingAfter: // A ping would wait behind the frame.
		l.unheard = 0
	case l.unheard > pingAfter && !l.stream.Unheard():
		l.unheard = math.MinInt32 // It is only slow. The count starts again with the next frame.
	case l.unheard == pingAfter:
		l.stream.Ping()
	case l.unheard == muteAfter:
		for hop := range r.hopsOf(l) {
			hop.Doubt(l.name)
		}
	}
	return owed
}
