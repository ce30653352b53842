package canary

import (
	"time"

	"keelstone.example/treepollen/internal/shared/api"
)

// Times keeps how long one relay's latest canaries took. The zero value has had none.
type Times struct {
	took time.Duration
	out  time.Time
}

// Note takes a canary that has come out. Of those that one round has freed, the slowest counts.
func (t *Times) Note(in, out time.Time, pause time.Duration) {
	if took := out.Sub(in); took >= t.took || in.After(t.out) || out.Sub(t.out) > pause {
		t.took, t.out = took, out
	}
}

// Exposure adds how long the oldest canary on its way has waited. A short wait alone does not show that any gets out.
func (t *Times) Exposure(waited, lateAfter time.Duration) api.Exposure {
	e := api.Timed(t.took, waited, lateAfter)
	if t.out.IsZero() && e.State == api.OnTime {
		e.State, e.Detail = api.Unknown, "no canary has come out yet"
	}
	return e
}
