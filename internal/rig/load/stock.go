package load

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/scenario"
	"keelstone.example/treepollen/internal/simlog"
)

const (
	youngestOld = time.Minute
	oldestOld   = 120 * 24 * time.Hour
	// fetchTime is how long a client has had even the newest head.
	fetchTime = 500 * time.Millisecond
)

// A stock is the heads of one log that clients hold.
type stock struct {
	*plan.Log
	sim    *simlog.Log
	until  time.Duration            // after this, clients fetch no newer heads
	old    [][]byte                 // from before the run
	recent atomic.Pointer[[][]byte] // every head since the run began, oldest first
}

func (c *Clients) stockUp(begin time.Time) {
	p := c.config.Plan
	var all sync.WaitGroup
	for _, l := range p.Logs {
		s := &stock{Log: l, sim: c.config.Logs[l], until: p.Scenario.Duration.Duration}
		for _, f := range p.Forks {
			if f.Log == l && (f.Shape == scenario.Rewritten || f.Shape == scenario.Dark) {
				s.until = f.At
			}
		}
		c.stocks = append(c.stocks, s)
		all.Go(func() { s.fill(begin, p.Scenario.Load.OldPool) })
	}
	all.Wait()
	c.bad = BadHeads(c.stocks[0].sim)
}

// fill spreads the old heads evenly over the logarithm of their age.
func (s *stock) fill(begin time.Time, pool int) {
	s.recent.Store(&[][]byte{s.sim.HeadAt(begin).Note})
	for i := 0; i < pool && s.Permanent(); i++ {
		age := float64(youngestOld) * math.Pow(float64(oldestOld/youngestOld), float64(i)/float64(pool))
		if h := s.sim.HeadAt(begin.Add(-time.Duration(age))); h.Size > 0 {
			s.old = append(s.old, h.Note)
		}
	}
	s.old = slices.CompactFunc(s.old, bytes.Equal)
}

// BadHeads returns a head that must be refused for each reason.
func BadHeads(sim *simlog.Log) [][]byte {
	at := sim.Config().Epoch
	genuine := sim.HeadAt(at)
	impostor := sim.Config()
	impostor.Seed++
	return [][]byte{
		bytes.Replace(genuine.Note, []byte(genuine.Root.String()), []byte(simlog.Hash{1}.String()), 1),
		simlog.New(impostor).SignRoot(genuine.Size, simlog.Hash{2}, at).Note,
		bytes.Replace(genuine.Note, []byte("\n"), []byte("\n0"), 1),
	}
}

func (c *Clients) restock(ctx context.Context) {
	for clock.Sleep(ctx, 50*time.Millisecond) {
		fetched := time.Now().Add(-fetchTime)
		for _, s := range c.stocks {
			recent, newest := *s.recent.Load(), s.sim.HeadAt(fetched).Note
			known := slices.ContainsFunc(recent[max(0, len(recent)-8):], func(note []byte) bool { return bytes.Equal(note, newest) })
			if at := fetched.Sub(c.config.Zero); !known && at < s.until && at > -c.config.Plan.Scenario.Warmup.Duration {
				recent = append(recent, newest)
				s.recent.Store(&recent)
			}
		}
	}
}

// inUse stops clients well before a log leaves the directory, so that what they handed in gets out.
func (s *stock) inUse(at time.Duration) bool {
	const timeToGetOut = 20 * time.Second
	return s.Joins+membershipMargin <= at && at < s.Leaves-timeToGetOut
}

func (s *stock) draw(random *rand.Rand, load *scenario.Load) []byte {
	if len(s.old) > 0 && random.Float64() < load.OldHeads {
		return s.old[random.IntN(len(s.old))]
	}
	recent := *s.recent.Load()
	back := int(random.ExpFloat64()*load.MeanAge.Seconds()/s.SignEvery.Seconds() + random.Float64())
	return recent[max(0, len(recent)-1-back)]
}

// seedOldHeads shows the network each old head once, evenly over the relays and over the first half
// of the warm-up. A network that had been running for months would know them all.
func (c *Clients) seedOldHeads(ctx context.Context, begin time.Time) {
	var old [][]byte
	for _, s := range c.stocks {
		old = append(old, s.old...)
	}
	p := c.config.Plan
	relays, random := p.HonestRelays(), p.Rand("old heads")
	for i := 0; i < len(old) && len(relays) > 0; i++ {
		h := &handIn{relay: c.relayOf(relays[i%len(relays)]), client: c.Someone(random), heads: old[i : i+1]}
		h.due = begin.Add(p.Scenario.Warmup.Duration / 2 * time.Duration(i) / time.Duration(len(old)))
		if c.IsMine(i) && clock.Sleep(ctx, time.Until(h.due)) {
			c.launch(ctx, h)
		}
	}
}
