package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/rig/record"
)

const (
	fallbacks    = 3 // the other relays that a client knows
	firstBackoff = 250 * time.Millisecond
	giveUpAfter  = 30 * time.Second
)

// failOver takes the heads that are still open round the client's relays, as the client package
// does. That package would cost several times more, and a dead relay's whole load comes this way.
func (c *Clients) failOver(ctx context.Context, first *handIn, a *attempt) ending {
	h := *first
	// A context of its own also spares the garbage collector; see pool.enter.
	ctx, stop := context.WithDeadline(ctx, h.due.Add(giveUpAfter))
	defer stop()
	relays := c.fallbacksOf(&h)
	for backoff := firstBackoff; ; backoff *= 2 {
		for _, r := range relays {
			if h.relay, h.heads = r, stillOpen(h.heads, a.results); ctx.Err() != nil {
				return failed
			}
			err := c.send(a, &h, c.patience)
			first.allDown = first.allDown && errors.Is(err, syscall.ECONNREFUSED)
			if final(a.status) {
				return retried
			}
		}
		if !clock.Sleep(ctx, backoff) {
			return failed
		}
	}
}

func stillOpen(heads [][]byte, results []record.Result) (open [][]byte) {
	for i, result := range results {
		if result.Status == record.Retry {
			open = append(open, heads[i])
		}
	}
	if open == nil {
		return heads
	}
	return open
}

// fallbacksOf draws other relays by popularity, and ends with the one that was tried first.
func (c *Clients) fallbacksOf(h *handIn) (relays []*relay) {
	random := rand.New(rand.NewPCG(h.seed, 0))
	for tries := 0; len(relays) < fallbacks && tries < 10*fallbacks; tries++ {
		if r := c.drawRelay(random, time.Since(c.config.Zero)); r != nil && r != h.relay && !slices.Contains(relays, r) {
			relays = append(relays, r)
		}
	}
	return append(relays, h.relay)
}
