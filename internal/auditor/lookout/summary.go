package lookout

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/shared/api"
)

// Span is how far back the history goes.
const Span = time.Hour

// Describe adds to the roll what canaries show of each relay, and returns the worst that is known.
func (l *Lookout) Describe(roll []api.NodeStatus) api.Exposure {
	l.board.describe(roll)
	var dropping api.Exposure
	reasons, commonest := map[string]int{}, ""
	for i := range roll {
		if e := roll[i].Exposure; e.State == api.Dropping {
			roll[i].Problem, dropping.State = cmp.Or(roll[i].Problem, api.Drops), api.Dropping
		} else if reasons[e.Detail]++; reasons[e.Detail] > reasons[commonest] {
			commonest = e.Detail
		}
	}
	return cmp.Or(dropping, api.Status{Nodes: roll}.Slowest(), api.Exposure{State: api.Unknown, Detail: commonest})
}

// Minute is the worst that canaries showed in one minute.
type Minute struct {
	Began time.Time
	// Slowest and Middle are the seconds of the slowest relay that lets heads out, and of the median one.
	Slowest, Middle float64
	Late, Dropping  bool
	// MiddleLate is set if even the median relay was late.
	MiddleLate bool
}

type history struct {
	mu      sync.Mutex
	minutes []Minute
}

func (h *history) note(roll []api.NodeStatus, now time.Time) {
	m := Minute{Began: now.Truncate(time.Minute)}
	var seconds []float64
	late := len(api.Status{Nodes: roll}.Relays(api.Late))
	for _, node := range roll {
		state := node.Exposure.State
		if m.Late, m.Dropping = m.Late || state == api.Late, m.Dropping || state == api.Dropping; state == api.OnTime || state == api.Late {
			seconds = append(seconds, node.Exposure.Seconds)
		}
	}
	if slices.Sort(seconds); len(seconds) > 0 {
		m.Slowest, m.Middle = seconds[len(seconds)-1], seconds[(len(seconds)-1)/2]
		m.MiddleLate = 2*late > len(seconds)
	} else if !m.Dropping {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.minutes = slices.DeleteFunc(h.minutes, func(old Minute) bool {
		if old.Began.Equal(m.Began) {
			m = Minute{m.Began, max(m.Slowest, old.Slowest), max(m.Middle, old.Middle), m.Late || old.Late, m.Dropping || old.Dropping, m.MiddleLate || old.MiddleLate}
		}
		return old.Began.Equal(m.Began) || m.Began.Sub(old.Began) >= Span
	})
	h.minutes = append(h.minutes, m)
}

// History has the minutes in which anything was known, oldest first.
func (l *Lookout) History() []Minute {
	l.history.mu.Lock()
	defer l.history.mu.Unlock()
	return slices.Clone(l.history.minutes)
}
