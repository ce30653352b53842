package foldbench

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/intake"
	"keelstone.example/treepollen/internal/relay"
	"keelstone.example/treepollen/internal/simlog"
)

// pollinate hands in every settled head many times. It adds the logs' newest
// heads, which may not be settled yet, and one from up to 90 days ago.
func (b *bench) pollinate(c *clients, settled []signed) (jobs []job) {
	var notes, others [][]byte
	for _, h := range settled {
		notes = append(notes, h.note)
	}
	for _, log := range b.logs {
		others = append(others, log.HeadAt(time.Now().Truncate(step)).Note)
	}
	others = append(others, b.logs[rand.IntN(len(b.logs))].HeadAt(time.Now().Add(-rand.N(90*day))).Note)
	times := int(*handedIn/int64((*days*stepsPerDay-1)*len(notes))) + 1
	for part := range slices.Chunk(notes, api.MaxHeads/2) {
		jobs = append(jobs, func() { c.handIn(requestOf(part), times) })
	}
	return append(jobs, func() { c.handIn(requestOf(others), 1) })
}

// tag hands in tags from many clients, for a log with the default budget. The
// first few take the log past that budget, and the flood comes once they have.
func (b *bench) tag(c *clients) {
	log := b.logs[2]
	base, made := log.HeadAt(time.Now().Add(-step)), int64(0)
	give := func(count, perClient int64) {
		var jobs []job
		for end := made + count; made < end; made = min(end, made+perClient) {
			first, last := made, min(end, made+perClient)
			jobs = append(jobs, func() {
				var notes [][]byte
				for n := first; n < last; n++ {
					notes = append(notes, log.Tag(simlog.TagExtension, base, n).Note)
				}
				c.handIn(requestOf(notes), 1)
			})
		}
		doAll(jobs)
	}
	const first, perLook = 200, 400 * api.MaxHeads
	give(first, 1)
	time.Sleep(step / 3)
	for looks := 1; made < first+*tags; looks++ {
		give(min(perLook, first+*tags-made), api.MaxHeads)
		if b.look(); looks%10 == 0 {
			b.t.Logf("%d tags: at most %.0f MiB of disk and %.0f MiB of memory", made, b.thisStep.disk, b.thisStep.memory)
		}
	}
}

func TestRelay(t *testing.T) {
	simulate(t, "relay-0", *days+2, func(ctx context.Context, b *bench) {
		b.memoryLimit = relayMemoryLimit
		t, r, c := b.t, relay.New(b.env), &clients{accept: make(chan net.Conn)}
		b.running.Go(func() { r.Run(ctx) })
		b.running.Go(func() {
			if err := intake.Serve(ctx, c, intake.Config{Backend: r, Metrics: b.env.Metrics}); err != nil {
				t.Error(err)
			}
		})
		b.liveDays(*days, func(settled []signed) []job { return b.pollinate(c, settled) })
		t.Logf("handed in: %d durable, %d refused, %d retry", c.durable.Swap(0), c.refused.Swap(0), c.retry.Swap(0))
		before := b.logHeads()

		flood := []job{func() { b.tag(c) }}
		b.liveDays(1, func([]signed) (jobs []job) {
			jobs, flood = flood, nil
			return jobs
		})
		if t.Logf("tags: %d durable, %d refused, %d retry", c.durable.Load(), c.refused.Load(), c.retry.Load()); c.refused.Load() < *tags {
			t.Error("the flood was not refused")
		}
		b.liveDays(1, noClients)
		honest := 2 * stepsPerDay * b.headsPerStep()
		t.Logf("tags that became public: %.0f", b.logHeads()-before-float64(honest))

		for _, s := range b.samples {
			if s.disk >= 1024 || s.memory >= 256 {
				t.Errorf("on day %.1f the relay had %.0f MiB of disk and %.0f MiB of memory", s.day, s.disk, s.memory)
				break
			}
		}
		b.plot("folding-relay.svg", "A relay. The last day but one brings the tags.", 1024, 256)
	})
}
