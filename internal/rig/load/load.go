// Package load plays one machine's share of the clients.
//
// The load is open: hand-ins arrive at random at the scenario's rate whether or not earlier ones
// have been answered, and each is timed from the moment at which it was due. So a slow network, or
// a slow driver, shows in the latencies instead of lowering the rate. Every attempt goes into the
// record with its answer, for the checker to judge.
package load

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/simlog"
)

// Addresses holds every client. The block is reserved, so none of them is anybody's real address.
var Addresses = netip.MustParsePrefix("240.0.0.0/6")

const (
	// connections is shared among the relays. It leaves the logs their part of 20,000 open files.
	connections    = 7000
	minConnections = 8
	maxConnections = 512
	// siteConnections is what all drivers together open to one relay: max_conns in examples/nginx.
	siteConnections = 850
	// ratePerClock is how many arrivals a second one goroutine schedules.
	ratePerClock = 10_000
	// membershipMargin keeps clients away from what has only just joined or is about to leave.
	membershipMargin = 3 * time.Second
)

// RatePerRecord is how many hand-ins a second can share the lock of one record.
const RatePerRecord = 20_000

// Config says whose clients to play.
type Config struct {
	Plan    *plan.Plan
	Machine int
	Logs    map[*plan.Log]*simlog.Log
	Records []*record.Writer // the relays are dealt among them, to spread the locking
	Zero    time.Time        // the end of the warm-up
	// Acknowledged is told of each head in the sample that an honest relay acknowledges.
	Acknowledged func(head []byte)
	// Pass, if set, must have some driver Take the span that this one is too late for.
	Pass func(context.Context, Span)
}

// Clients is a population of clients.
type Clients struct {
	config    Config
	relays    []*relay
	relayOdds zipf
	histories []*history
	follows   func(head []byte) bool
	logOdds   zipf
	bad       [][]byte
	patience  time.Duration

	nextAudit atomic.Int64 // in Unix nanoseconds
	underWay  atomic.Int64
	tickets   tickets
	handIns   sync.WaitGroup
	taken     chan Span
}

type relay struct {
	*plan.Node
	pool       *pool
	collecting *pool // tickets do not take the turns of hand-ins
	record     *record.Writer
	meter      meter
}

// New prepares the clients. It opens no connection.
func New(config Config) *Clients {
	planned := config.Plan.Relays()
	c := &Clients{config: config, taken: make(chan Span), relayOdds: newZipf(len(planned)), logOdds: newZipf(len(config.Plan.Logs))}
	c.patience, c.follows = patienceOf(config.Plan.Scenario), config.Plan.Follows()
	for _, l := range config.Plan.Logs {
		c.histories = append(c.histories, c.newHistory(l))
	}
	c.bad = BadHeads(c.histories[0].sim)
	for rank, n := range planned {
		limit := c.connectionsTo(n, c.relayOdds.share(rank))
		r := &relay{Node: n, pool: newPool(n.URL, limit), collecting: newPool(n.URL, limit), record: config.Records[rank%len(config.Records)]}
		c.relays = append(c.relays, r)
	}
	return c
}

// connectionsTo bounds this driver's requests at a relay that has a share of the traffic.
func (c *Clients) connectionsTo(n *plan.Node, share float64) int {
	load, drivers := c.config.Plan.Scenario.Load, len(c.config.Plan.Drivers)
	if load.NewConnections == 1 { // no proxy stands between
		return max(4*minConnections, int(connections*share))
	}
	limit := max(minConnections, min(maxConnections, siteConnections/drivers, int(connections*share)))
	if n.Large { // A real proxy stands beside its relay, so requests on their way there take none of its connections.
		limit += int(load.PeakRate() * share / float64(drivers) * load.RoundTrip.Seconds())
	}
	return limit
}

// Run offers this driver's share of the load from the start of the warm-up until ctx ends.
func (c *Clients) Run(ctx context.Context) {
	s := c.config.Plan.Scenario
	begin := c.config.Zero.Add(-s.Warmup.Duration)
	if !clock.Sleep(ctx, time.Until(begin)) {
		return
	}
	var all sync.WaitGroup
	clocks := 1 + int(s.Load.PeakRate())/len(c.config.Plan.Drivers)/ratePerClock
	play := func(i int, span Span) {
		random := c.config.Plan.Rand(fmt.Sprint("arrivals ", c.config.Machine, " ", i))
		all.Go(func() { c.arrive(ctx, random, span) })
	}
	for i := range clocks {
		play(i, Span{Share: 1 / float64(clocks*len(c.config.Plan.Drivers)), From: time.Now(), To: begin.Add(math.MaxInt64)})
	}
	for i := clocks; ctx.Err() == nil; i++ {
		select {
		case span := <-c.taken:
			play(i, span)
		case <-ctx.Done():
		}
	}
	all.Wait()
	c.handIns.Wait()
}

// Close gives up the tickets, and closes the kept-alive connections.
func (c *Clients) Close() {
	c.tickets.closed.Store(true)
	for _, r := range c.relays {
		r.pool.close()
		r.collecting.close()
	}
}

// Bytes returns how many the load's connections have carried, both ways.
func (c *Clients) Bytes() (sum int64) {
	for _, r := range c.relays {
		sum += r.pool.bytes.Load() + r.collecting.bytes.Load()
	}
	return sum
}

func (c *Clients) draw(random *rand.Rand, due time.Time) *handIn {
	load, at := &c.config.Plan.Scenario.Load, due.Sub(c.config.Zero)
	return &handIn{due: due, relay: c.drawRelay(random, at), client: c.Someone(random), fresh: random.Float64() < load.NewConnections, seed: random.Uint64()}
}

// drawHeads signs, so it runs in the hand-in's goroutine and not on the clock of the arrivals.
func (c *Clients) drawHeads(h *handIn) (heads [][]byte) {
	random := rand.New(rand.NewPCG(h.seed, 1))
	for range 2 + random.IntN(5) {
		if log := c.histories[c.logOdds.draw(random)]; log.inUse(h.due.Sub(c.config.Zero)) {
			heads = append(heads, log.draw(random, h.due))
		}
	}
	if len(heads) > 1 && random.Float64() < c.config.Plan.Scenario.Load.BadHeads {
		heads[random.IntN(len(heads))] = c.bad[random.IntN(len(c.bad))]
	}
	return heads
}

func (c *Clients) drawRelay(random *rand.Rand, at time.Duration) *relay {
	for range 100 {
		if r := c.relays[c.relayOdds.draw(random)]; r.Covers(at, membershipMargin) {
			return r
		}
	}
	return nil
}

// Someone draws a client's address.
func (c *Clients) Someone(random *rand.Rand) netip.Addr {
	raw := Addresses.Addr().As4()
	binary.BigEndian.PutUint32(raw[:], binary.BigEndian.Uint32(raw[:])+uint32(random.IntN(c.config.Plan.Scenario.Load.Clients)))
	return netip.AddrFrom4(raw)
}

func (c *Clients) relayOf(n *plan.Node) *relay {
	return c.relays[slices.Index(c.config.Plan.Relays(), n)]
}
