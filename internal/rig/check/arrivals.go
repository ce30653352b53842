package check

import (
	"cmp"
	"slices"
	"time"
)

// Spread is how long after a fork's start the first auditor had something, half of them, 90% and the last.
// It leaves out those that never had it. No verdict rests on it.
type Spread struct {
	First   time.Duration `json:"first_ns"`
	Half    time.Duration `json:"half_ns"`
	Most    time.Duration `json:"most_ns"`
	Last    time.Duration `json:"last_ns"`
	FirstAt string        `json:"first_at"`
	LastAt  string        `json:"last_at"`
}

func (c *forkCheck) spreadOf(fc *forkCase, when func(*forkCase, string) time.Time) Spread {
	type arrival struct {
		auditor string
		after   time.Duration
	}
	var all []arrival
	for _, auditor := range c.auditors {
		if at := when(fc, auditor); !at.IsZero() {
			all = append(all, arrival{auditor, max(at.Sub(fc.Start), 0)})
		}
	}
	if len(all) == 0 {
		return Spread{}
	}
	slices.SortStableFunc(all, func(a, b arrival) int { return cmp.Compare(a.after, b.after) })
	last := len(all) - 1
	return Spread{all[0].after, all[last/2].after, all[(9*len(all)-1)/10].after, all[last].after, all[0].auditor, all[last].auditor}
}
