package load

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/must"
)

func TestOwedHandInsStartAtABoundedRate(t *testing.T) {
	const gap = time.Millisecond
	zero := time.Unix(1_800_000_000, 0)
	now := zero.Add(3 * time.Second) // when a driver wakes that should have begun at zero
	var start time.Time
	atOnce, caughtUp := 0, time.Duration(0)
	for due := zero; caughtUp == 0; due = due.Add(gap) {
		start = startOf(due, start.Add(gap/catchUp), now)
		if !start.After(now) {
			atOnce++
		}
		if start.Equal(due) {
			caughtUp = start.Sub(now)
		}
	}
	if atOnce < 100 || atOnce > 200 || caughtUp < time.Second || caughtUp > 1500*time.Millisecond {
		t.Errorf("%d of 3,000 started at once, and the driver caught up after %v", atOnce, caughtUp)
	}
}

// The driver gets no core during the whole duration.
func TestHandInsThatADriverNeverStartedCountAsLate(t *testing.T) {
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, answerFor(must.Get(io.ReadAll(r.Body)), "durable"))
	}))
	defer relay.Close()
	c, _ := newClients(t, `version = 1
warmup = "0s"
duration = "1s"
network = { relays = 3, auditors = 1, standard_logs = 0 }
log = [{ name = "only", size = 100 }]
load = { rate = 1000 }`, 1, func(int) string { return relay.URL })
	ctx, cancel := context.WithCancel(t.Context())
	runnable.Add(maxRunnable)
	time.AfterFunc(time.Until(c.end()), func() {
		cancel()
		runnable.Add(-maxRunnable)
	})
	c.Run(ctx)

	sum := must.Get(Sum(must.Get(c.Tallies())))
	if sum.Offered < 800 || sum.Shed != sum.Offered || SumSeconds(c.Seconds()).Late != sum.Offered {
		t.Errorf("of about 1,000 hand-ins that were due: %+v", sum.Counts)
	}
}
