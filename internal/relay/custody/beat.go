package custody

import "time"

// A parcel costs about as much with one hand-in as with fifty. So while hand-ins come steadily, their parcel
// waits for a beat. All relays take the beats from their clocks, so a custodian's parcels come together and
// share a sync. A wrong clock costs only that sharing.
//
// Waiting is of use only if more clients come meanwhile. A few clients that each wait for their
// answer bring nobody, and the silence after them shows that.
const (
	beat = 250 * time.Millisecond
	// fullParcel is how many hand-ins wait for no beat.
	fullParcel = 48
	// The rate is taken over trafficSpan, and is steady from steadyHandIns in that time.
	trafficSpan   = 2 * time.Second
	steadyHandIns = 8
	// A wait is in vain after the silence in which missedHandIns should have come.
	missedHandIns = 12
	// maxUnheld bounds the parcels that leave at once after waits in vain.
	maxUnheld = 512
)

// traffic says whether a parcel is worth holding. It knows when hand-ins came, and nothing of their heads.
type traffic struct {
	waiting            int
	cameAt, answeredAt time.Time

	spanBegan  time.Time
	handIns    int
	overlapped bool
	// gap is the mean time between hand-ins in the last span, or zero unless they were steady and overlapped.
	gap time.Duration

	// silence adds up the ends of the waits since the last newcomer.
	silence time.Duration
	// unheld is how many parcels are yet to leave at once, and penalty how many will after the next wait in vain.
	unheld, penalty int
}

func (t *traffic) arrive(now time.Time) {
	if span := now.Sub(t.spanBegan); span >= trafficSpan {
		t.gap = 0
		if t.overlapped && t.handIns >= steadyHandIns && span < 2*trafficSpan {
			t.gap = span / time.Duration(t.handIns)
		}
		t.spanBegan, t.handIns, t.overlapped = now, 0, false
	}
	t.overlapped = t.overlapped || t.waiting > 0
	if now.Sub(t.answeredAt) >= beat/2 { // Too late for a client that came straight back.
		t.noteNewcomers()
	}
	t.handIns++
	t.waiting++
	t.cameAt = now
}

func (t *traffic) answer(now time.Time) {
	t.waiting--
	t.answeredAt = now
}

func (t *traffic) noteNewcomers() { t.silence, t.penalty, t.unheld = 0, 0, 0 }

// mayHold is asked once for each parcel.
func (t *traffic) mayHold() bool {
	if t.unheld > 0 {
		t.unheld--
		return false
	}
	return t.gap > 0
}

// giveUpAt is when the present wait will have been in vain.
func (t *traffic) giveUpAt() time.Time { return t.cameAt.Add(missedHandIns * t.gap) }

// noteWait learns from a wait that ended before its parcel was full.
func (t *traffic) noteWait(ended time.Time) {
	if t.silence += max(ended.Sub(t.cameAt), 0); t.silence >= missedHandIns*t.gap {
		t.unheld, t.penalty = t.penalty, min(max(4*t.penalty, 2), maxUnheld)
	}
}
