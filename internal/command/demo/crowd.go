package demo

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/rig/scenario"
	"keelstone.example/treepollen/internal/rig/simlog"
)

// maxVisitors bounds the clients that are waiting for their proofs, should the machine be slow.
const maxVisitors = 1000

// crowd is the honest clients. Each comes once, with whichever head each log served when it last
// looked: a second ago, or four months.
type crowd struct {
	network *localnet.Network
	logs    []*simlog.Log // replicas of those that the nodes ask
	// visitors counts the clients that were answered, and proven the heads that
	// they could let go.
	visitors, proven atomic.Int64
	numbers          atomic.Int64
}

// run sends perSecond clients a second until ctx ends.
func (c *crowd) run(ctx context.Context, perSecond int) {
	var visits errgroup.Group
	visits.SetLimit(maxVisitors)
	arrivals := time.NewTicker(time.Second / time.Duration(perSecond))
	defer arrivals.Stop()
	for {
		select {
		case <-arrivals.C:
			visits.TryGo(func() error {
				c.visit(ctx)
				return nil
			})
		case <-ctx.Done():
			_ = visits.Wait() // none fails
			return
		}
	}
}

func (c *crowd) visit(ctx context.Context) {
	var notes [][]byte
	for _, log := range c.logs {
		notes = append(notes, log.HeadAt(time.Now().Add(-scenario.AgeAt(scenario.Youngest, rand.Float64()))).Note)
	}
	// Once the fork is known, every round also ends with an error that says so.
	outcomes, _ := c.pollinate(ctx, notes...)
	if len(outcomes) == 0 || outcomes[0].Status != client.Durable {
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
func (c *crowd) pollinate(ctx context.Context, notes ...[]byte) ([]client.Outcome, error) {
	relays, logs := c.network.Relays, c.network.Directory.Logs()
	first := rand.IntN(len(relays))
	visitor, err := client.Open(client.Config{
		Logs: logs, Auditors: c.network.Quorum,
		Relays: c.network.As(int(c.numbers.Add(1)), relays[first], relays[(first+1)%len(relays)]),
	})
	if err != nil {
		return nil, err
	}
	defer visitor.Close()
	for _, note := range notes {
		h, err := logs.Open(note)
		if err == nil {
			err = visitor.Add(h)
		}
		if err != nil {
			return nil, err
		}
	}
	return visitor.Pollinate(ctx)
}
