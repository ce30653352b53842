package sim

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/rig/load"
	"keelstone.example/treepollen/internal/shared/api"
)

// These are as in package load.
const (
	// HandInTarget is what clients ask for.
	HandInTarget = api.PollinatePath + "?pollen=1&brief=1"
	// Patience is how long a client waits for one relay.
	Patience     = 5 * time.Second
	fallbacks    = 3
	firstBackoff = 250 * time.Millisecond
	// GiveUpAfter is how long it tries.
	GiveUpAfter = 30 * time.Second
)

// Timely is how soon after it was due a hand-in must be acknowledged.
const Timely = 2 * time.Second

// A Tally counts what happened in some time. A timely hand-in counts when it was due.
type Tally struct {
	Offered, Timely, Acknowledged int
	Tries, Retries, Unanswered    int
	// Slowest is the longest that one of those that were due took to be acknowledged.
	Slowest time.Duration
}

// Clients are like the rig's: they come at random whether or not earlier ones were answered,
// try other relays at once, read no Retry-After, and collect their tickets.
type Clients struct {
	// Ports are in order of popularity.
	Ports []*Port
	// Head draws one of a client's heads.
	Head func(*rand.Rand) []byte

	network *Network
	random  *rand.Rand
	running sync.WaitGroup
	mu      sync.Mutex
	seconds map[int64]Tally
}

// NewClients returns clients that give up when the test ends.
func (n *Network) NewClients(ports []*Port, head func(*rand.Rand) []byte) *Clients {
	c := &Clients{Ports: ports, Head: head, network: n, random: rand.New(rand.NewPCG(1, 2)), seconds: map[int64]Tally{}}
	n.t.Cleanup(c.running.Wait)
	return c
}

// Zipf draws a rank below n, counted from 0, in proportion to 1/(rank+1).
func Zipf(random *rand.Rand, n int) int {
	var sum float64
	for rank := range n {
		sum += 1 / float64(rank+1)
	}
	left := random.Float64() * sum
	for rank := range n {
		if left -= 1 / float64(rank+1); left < 0 {
			return rank
		}
	}
	return n - 1
}

// Offer has clients come for some time. It does not wait for their answers.
func (c *Clients) Offer(perSecond float64, length time.Duration) {
	for end := time.Now().Add(length); ; {
		gap := time.Duration(c.random.ExpFloat64() / perSecond * float64(time.Second))
		time.Sleep(min(gap, time.Until(end)))
		if !time.Now().Before(end) {
			return
		}
		random := rand.New(rand.NewPCG(c.random.Uint64(), 0))
		c.running.Go(func() { c.handIn(random) })
	}
}

// Between sums the whole seconds from one time up to another.
func (c *Clients) Between(from, to time.Time) (sum Tally) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for second := from.Unix(); second < to.Unix(); second++ {
		sum = sum.plus(c.seconds[second])
	}
	return sum
}

func (t Tally) plus(u Tally) Tally {
	return Tally{
		t.Offered + u.Offered, t.Timely + u.Timely, t.Acknowledged + u.Acknowledged,
		t.Tries + u.Tries, t.Retries + u.Retries, t.Unanswered + u.Unanswered, max(t.Slowest, u.Slowest),
	}
}

func (c *Clients) count(at time.Time, more Tally) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.seconds[at.Unix()] = c.seconds[at.Unix()].plus(more)
}

func (c *Clients) handIn(random *rand.Rand) {
	due, client := time.Now(), c.network.NewClient()
	c.count(due, Tally{Offered: 1})
	heads := make([][]byte, 2+random.IntN(5))
	for i := range heads {
		heads[i] = c.Head(random)
	}
	ctx, stop := context.WithTimeout(c.network.t.Context(), GiveUpAfter)
	defer stop()
	first := c.Ports[Zipf(random, len(c.Ports))]
	heads = c.try(first, client, heads)
	var ports []*Port
	for backoff := firstBackoff; len(heads) > 0; backoff *= 2 {
		if ports == nil {
			ports = c.fallbacksOf(random, first)
		}
		for _, p := range ports {
			if len(heads) > 0 && ctx.Err() == nil {
				heads = c.try(p, client, heads)
			}
		}
		if len(heads) > 0 && !clock.Sleep(ctx, backoff) {
			return
		}
	}
	c.count(time.Now(), Tally{Acknowledged: 1})
	c.count(due, Tally{Slowest: time.Since(due)})
	if time.Since(due) <= Timely {
		c.count(due, Tally{Timely: 1})
	}
}

func (c *Clients) fallbacksOf(random *rand.Rand, first *Port) (ports []*Port) {
	for tries := 0; len(ports) < fallbacks && tries < 10*fallbacks; tries++ {
		if p := c.Ports[Zipf(random, len(c.Ports))]; p != first && !slices.Contains(ports, p) {
			ports = append(ports, p)
		}
	}
	return append(ports, first)
}

// try returns the heads that are still open. It only skims the answer, since decoding would double a simulation's cost.
func (c *Clients) try(p *Port, client netip.Addr, heads [][]byte) (open [][]byte) {
	c.count(time.Now(), Tally{Tries: 1})
	status, answer := p.Post(client, HandInTarget, bytes.Join(heads, nil), Patience)
	if status == 0 {
		c.count(time.Now(), Tally{Unanswered: 1})
		return heads
	}
	if status == http.StatusServiceUnavailable {
		c.count(time.Now(), Tally{Retries: 1})
	}
	results := bytes.Split(answer, []byte(`{"status":"`))[1:]
	if len(results) != len(heads) {
		return heads
	}
	skip := make([]bool, len(heads))
	for i, result := range results {
		if bytes.HasPrefix(result, []byte(api.Retry)) {
			open = append(open, heads[i])
		}
		skip[i] = bytes.Contains(result, []byte(`"proof":`))
	}
	if _, rest, found := bytes.Cut(answer, []byte(`"ticket":"`)); found {
		ticket, _, _ := bytes.Cut(rest, []byte(`"`))
		ticket = bytes.Clone(ticket)
		c.running.Go(func() { c.collect(p, client, ticket, skip, len(open)) })
	}
	return open
}

// collect asks for as long as a head that the relay took is waiting.
func (c *Clients) collect(p *Port, client netip.Addr, ticket []byte, skip []bool, notTaken int) {
	answered := time.Now()
	for _, after := range load.CollectAt {
		if !clock.Sleep(c.network.t.Context(), after-time.Since(answered)) {
			return
		}
		status, answer := p.Post(client, api.CollectTarget(len(skip), func(place int) bool { return skip[place] }), ticket, Patience)
		if status == http.StatusNotFound || status == http.StatusOK && bytes.Count(answer, []byte(`"state":"`+api.Waiting)) <= notTaken {
			return
		}
		if states := bytes.Split(answer, []byte(`{"state":"`))[1:]; len(states) == len(skip) {
			for i, state := range states {
				skip[i] = skip[i] || bytes.Contains(state, []byte(`"proof":`))
			}
		}
	}
}
