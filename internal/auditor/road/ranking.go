package road

import (
	"slices"
	"time"
)

const (
	// silentAfter is longer than a head waits for its log and its copies.
	silentAfter = 5 * time.Second
	// passedByFor outlasts some of a relay's repeats, which would else all meet the home that has failed their head.
	passedByFor = time.Minute
)

// ranking puts those homes last that take heads and give no receipts, since a disk hangs or is
// out of their reach. The runner's lock guards it.
type ranking map[string]conduct

type conduct struct {
	// drawn is the first draw since the home last ended an offer.
	drawn, dropped time.Time
}

// failedAt is zero for a home in good standing.
func (c conduct) failedAt() time.Time {
	if silence := time.Since(c.drawn); silence > silentAfter && silence < passedByFor {
		return c.drawn.Add(silentAfter)
	}
	if time.Since(c.dropped) < passedByFor {
		return c.dropped
	}
	return time.Time{}
}

func (r ranking) draw(homes []string, draws int) string {
	slices.SortStableFunc(homes, func(a, b string) int { return r[a].failedAt().Compare(r[b].failedAt()) })
	name := homes[draws%len(homes)]
	if c := r[name]; time.Since(c.drawn) >= passedByFor {
		r[name] = conduct{time.Now(), c.dropped}
	}
	return name
}

func (r ranking) ended(by string, receipted bool) {
	if receipted {
		delete(r, by)
	} else {
		r[by] = conduct{dropped: time.Now()}
	}
}
