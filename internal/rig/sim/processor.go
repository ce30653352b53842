package sim

import (
	"bytes"
	"context"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/peer"
)

// Costs is what work takes on a node's one core. Without it, simulated work takes no time.
type Costs struct{ Verification, Message time.Duration }

// Processor is one core, which does its work in the order in which it comes. A nil one takes no time.
type Processor struct {
	costs Costs

	mu   sync.Mutex
	free time.Time
	busy time.Duration
}

// Busy is all the work that the processor has been given.
func (p *Processor) Busy() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.busy
}

// queue returns how long it is until some more work is done.
func (p *Processor) queue(verifications, messages int) time.Duration {
	if p == nil {
		return 0
	}
	work := time.Duration(verifications)*p.costs.Verification + time.Duration(messages)*p.costs.Message
	p.mu.Lock()
	defer p.mu.Unlock()
	wait := max(time.Until(p.free), 0) + work
	p.free, p.busy = time.Now().Add(wait), p.busy+work
	return wait
}

// Processors has the nodes that pay for their work.
type Processors map[string]*Processor

// Add must come before any node starts.
func (all Processors) Add(names []string, costs Costs) {
	for _, name := range names {
		all[name] = &Processor{costs: costs}
	}
}

// Prepare is for Network.Prepare. The road says when it verifies a head. Elsewhere a node pays for each
// signature that it is sent, so that heads which are copied or published cost their readers too.
func (all Processors) Prepare(env *host.Env) {
	own := all[env.Self]
	env.Cores, env.Processor = 1, func(host.Work) { time.Sleep(own.queue(1, 0)) }
	env.Net = charging{env.Net, own, all}
}

type charging struct {
	peer.Network
	own *Processor
	all Processors
}

func signaturesIn(message []byte) int { return bytes.Count(message, []byte("\n— ")) }

func (c charging) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	time.Sleep(c.all[to].queue(signaturesIn(request), 2))
	reply, err := c.Network.Call(ctx, to, method, request)
	time.Sleep(c.own.queue(signaturesIn(reply), 2))
	return reply, err
}

func (c charging) Open(ctx context.Context, to, name string, accept peer.Accept) (*peer.Stream, error) {
	charge := func(message []byte) []byte {
		c.own.queue(0, 1)
		c.all[to].queue(0, 1)
		return message
	}
	return c.Network.Open(ctx, to, name, func(s *peer.Stream) (peer.Receive, error) {
		s.Filter(charge)
		receive, err := accept(s)
		return func(message []byte) error { return receive(charge(message)) }, err
	})
}
