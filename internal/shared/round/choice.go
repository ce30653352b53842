package round

import (
	"context"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// lookAgain is how often an auditor looks for a gatherer earlier on the ring.
const lookAgain = 5 * time.Second

// follow makes an auditor the gatherer. One that takes over starts afresh, and so frees nothing.
func (g *Gatherer) follow(chosen string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if chosen == g.chosen {
		return
	}
	if g.chosen, g.tally = chosen, nil; chosen == g.env.Self {
		now := time.Now()
		g.tally = NewTally(now)
		g.announce(g.tally.News(now), now, now)
	}
	g.switched.Raise()
}

// earlier lists the auditors that this one may follow. So no report goes round in a circle.
func (g *Gatherer) earlier() []directory.Node {
	auditors := g.env.Directory.Get().Auditors()
	for i, node := range auditors {
		if node.Name == g.env.Self {
			return auditors[:i]
		}
	}
	return auditors
}

// choose finds the first auditor that answers. It asks them in groups that grow fast, so that
// the usual case costs one call and a partition a few seconds.
func (g *Gatherer) choose(ctx context.Context) {
	chosen := g.env.Self
	for rest, n := g.earlier(), 1; len(rest) > 0 && chosen == g.env.Self; n *= 8 {
		group := rest[:min(n, len(rest))]
		rest = rest[len(group):]
		if name, ok := g.firstToAnswer(ctx, group); ok {
			chosen = name
		}
	}
	g.follow(chosen)
}

func (g *Gatherer) firstToAnswer(ctx context.Context, group []directory.Node) (string, bool) {
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithTimeout(peer.Brief(ctx), slack)
	defer cancel()
	answered := make([]chan bool, len(group))
	for i, node := range group {
		answered[i] = make(chan bool, 1)
		wg.Go(func() {
			_, err := ping.Call(ctx, g.env.Net, node.Name, struct{}{})
			answered[i] <- err == nil
		})
	}
	for i, node := range group {
		if <-answered[i] {
			return node.Name, true
		}
	}
	return "", false
}
