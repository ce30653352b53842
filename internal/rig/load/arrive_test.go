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
	url := durableRelay(t)
	c, _ := newClients(t, `version = 1
warmup = "0s"
duration = "1s"
network = { relays = 3, auditors = 1, standard_logs = 0 }
log = [{ name = "only", size = 100 }]
load = { rate = 1000 }`, 1, func(int) string { return url })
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

func TestALateDriverPassesArrivalsOnAndTheLoadStaysTheSame(t *testing.T) {
	const text = `version = 1
warmup = "0s"
duration = "6s"
network = { relays = 3, auditors = 1, standard_logs = 0 }
log = [{ name = "only", size = 100 }]
load = { rate = 250 }`
	url := durableRelay(t)
	other, _ := newClients(t, text, 1, func(int) string { return url })
	late, _ := newClients(t, text, 1, func(int) string { return url })
	other.config.Zero = late.config.Zero
	whole := Span{Share: 1, From: late.config.Zero, To: late.end()}
	late.config.Pass = func(ctx context.Context, span Span) { other.arrive(ctx, other.config.Plan.Rand("other"), span) }
	time.Sleep(time.Until(whole.From.Add(2 * passAt)))
	late.arrive(t.Context(), late.config.Plan.Rand("late"), whole)
	late.handIns.Wait()
	other.handIns.Wait()

	own, taken := SumSeconds(late.Seconds()).Offered, SumSeconds(other.Seconds()).Offered
	if taken == 0 || own+taken < 1350 || own+taken > 1650 {
		t.Errorf("of about 1,500 hand-ins the late driver played %d, and the other %d", own, taken)
	}
}

func durableRelay(t *testing.T) (url string) {
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, answerFor(must.Get(io.ReadAll(r.Body)), "durable"))
	}))
	t.Cleanup(relay.Close)
	return relay.URL
}
