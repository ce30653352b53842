package demo

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/localnet"
)

const (
	crowdWorkers = 16
	// A client looks a head up this long before it meets a relay, at most.
	headsRemembered = 8
)

// crowd is the honest clients. Each comes once, with a recent head of each log.
type crowd struct {
	network *localnet.Network
	// visitors counts the clients that were answered, and proven the heads that
	// they could let go.
	visitors, proven atomic.Int64
	numbers          atomic.Int64

	mu    sync.Mutex
	heads map[string][]head.Head
}

// run sends perSecond clients a second until ctx ends.
func (c *crowd) run(ctx context.Context, perSecond int) {
	var running sync.WaitGroup
	defer running.Wait()
	arrivals := time.NewTicker(time.Second / time.Duration(perSecond))
	defer arrivals.Stop()
	for range crowdWorkers {
		running.Go(func() {
			for {
				select {
				case <-arrivals.C:
					c.visit(ctx)
				case <-ctx.Done():
					return
				}
			}
		})
	}
	for ctx.Err() == nil {
		c.lookUp(ctx)
		clock.Sleep(ctx, time.Second)
	}
}

func (c *crowd) lookUp(ctx context.Context) {
	logs := c.network.Directory.Logs()
	for _, log := range logs.All() {
		if h, err := fetchHead(ctx, logs, log, ""); err == nil {
			c.mu.Lock()
			seen := c.heads[log.Origin]
			c.heads[log.Origin] = append(seen[max(len(seen)+1-headsRemembered, 0):], h)
			c.mu.Unlock()
		}
	}
}

func (c *crowd) visit(ctx context.Context) {
	var heads []head.Head
	c.mu.Lock()
	for _, seen := range c.heads {
		heads = append(heads, seen[rand.IntN(len(seen))])
	}
	c.mu.Unlock()
	outcomes, err := c.pollinate(ctx, heads...)
	if err != nil || len(outcomes) == 0 {
		return
	}
	c.visitors.Add(1)
	for _, outcome := range outcomes {
		if !outcome.CoveredBy.IsZero() {
			c.proven.Add(1)
		}
	}
}

// pollinate has a new client hand heads in.
func (c *crowd) pollinate(ctx context.Context, heads ...head.Head) ([]client.Outcome, error) {
	relays := c.network.Relays
	first := rand.IntN(len(relays))
	visitor, err := client.Open(client.Config{
		Logs: c.network.Directory.Logs(), Auditors: c.network.Quorum,
		Relays: c.network.As(int(c.numbers.Add(1)), relays[first], relays[(first+1)%len(relays)]),
	})
	if err != nil {
		return nil, err
	}
	defer visitor.Close()
	for _, h := range heads {
		if err := visitor.Add(h); err != nil {
			return nil, err
		}
	}
	return visitor.Pollinate(ctx)
}
