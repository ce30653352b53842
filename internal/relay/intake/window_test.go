package intake

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/api"
)

// custodians make copies for one hand-in after another, also for one that has timed out.
type custodians struct {
	each  time.Duration
	began atomic.Int64

	mu   sync.Mutex
	free time.Time
}

func (c *custodians) seal(ctx context.Context, _ head.Head) api.Result {
	const timeout = 1500 * time.Millisecond
	if ctx.Err() != nil {
		return api.Result{Status: api.Retry}
	}
	c.began.Add(1)
	c.mu.Lock()
	takes := max(time.Until(c.free), 0) + c.each
	c.free = time.Now().Add(takes)
	c.mu.Unlock()
	time.Sleep(min(takes, timeout))
	if takes > timeout {
		return api.Result{Status: api.Retry}
	}
	return api.Result{Status: api.Durable}
}

// crowdedDesk returns a desk with such custodians, whose checks each second are held up for some time.
func crowdedDesk(t *testing.T, c *custodians, pause time.Duration) *desk {
	backend := newFakeBackend()
	backend.outcome = c.seal
	d := newDesk(backend, usual, newMetrics(nil))
	startWorker(t, d.checks, 1)
	var pausing sync.WaitGroup
	t.Cleanup(pausing.Wait)
	pausing.Go(func() {
		for clock.Sleep(t.Context(), time.Second) {
			d.checks.add(job{bytes: turnBytes, run: func() { time.Sleep(pause) }})
		}
	})
	return d
}

// offer has so many new clients come, and counts those that are acknowledged.
func (d *desk) offer(clients int, gap time.Duration) int {
	var handing sync.WaitGroup
	var acknowledged atomic.Int64
	body := note(1)
	for n := range clients {
		handing.Go(func() {
			if d.statusOf(client(n), body) == 200 {
				acknowledged.Add(1)
			}
		})
		time.Sleep(gap)
	}
	handing.Wait()
	return int(acknowledged.Load())
}

func TestARelayThatIsShortOfCPUBeginsNoMoreThanItFinishes(t *testing.T) {
	const each, capacity = 50 * time.Millisecond, 1200 // in a minute
	for _, times := range []int{2, 4} {
		bubble.Test(t, func(t *testing.T) {
			d := crowdedDesk(t, &custodians{each: each}, 2*slowCheck)
			if got := d.offer(times*capacity, each/time.Duration(times)); got < capacity/2 {
				t.Errorf("at %d times the capacity, %d of %d were acknowledged", times, got, capacity)
			}
			if got := d.offer(capacity/4, 2*each); got < capacity/4*9/10 {
				t.Errorf("afterwards, %d of %d were acknowledged", got, capacity/4)
			}
		})
	}
}

func TestARelayThatOnlyLacksCustodiansChecksAndMixesEveryHead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const clients = 1000
		c := &custodians{each: time.Hour}
		if got := crowdedDesk(t, c, 0).offer(clients, 10*time.Millisecond); got > 0 || c.began.Load() != clients {
			t.Errorf("%d hand-ins reached the backend, and %d were acknowledged", c.began.Load(), got)
		}
	})
}
