package round

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	// lookAgain is how often an auditor looks for a gatherer earlier on the ring.
	lookAgain = 5 * time.Second
	// detours is how many later auditors it asks for a way to one.
	detours = 8
)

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

func (g *Gatherer) leader() string {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.chosen
}

// choose follows the first earlier auditor that answers, or else a later one that follows an earlier
// one. So a failed link splits no count, and no report goes round in a circle.
func (g *Gatherer) choose(ctx context.Context) {
	earlier, later := g.env.Directory.Get().Auditors(), []directory.Node(nil)
	if i := slices.IndexFunc(earlier, func(n directory.Node) bool { return n.Name == g.env.Self }); i >= 0 {
		earlier, later = earlier[:i], earlier[i+1:]
	}
	chosen, ok := g.search(ctx, earlier, 1, func(string) bool { return true })
	if !ok && len(earlier) > 0 {
		chosen, _ = g.search(ctx, later[:min(len(later), detours)], detours, func(leader string) bool {
			return slices.ContainsFunc(earlier, func(n directory.Node) bool { return n.Name == leader })
		})
	}
	g.follow(cmp.Or(chosen, g.env.Self))
}

// search asks in groups that grow fast, so that the usual case costs one call and a partition a few seconds.
func (g *Gatherer) search(ctx context.Context, rest []directory.Node, n int, suits func(leader string) bool) (string, bool) {
	for ; len(rest) > 0; n *= 8 {
		group := rest[:min(n, len(rest))]
		rest = rest[len(group):]
		if name, ok := g.firstToAnswer(ctx, group, suits); ok {
			return name, true
		}
	}
	return "", false
}

func (g *Gatherer) firstToAnswer(ctx context.Context, group []directory.Node, suits func(leader string) bool) (string, bool) {
	var wg sync.WaitGroup
	defer must.Wait(&wg)
	ctx, cancel := context.WithTimeout(peer.Brief(ctx), slack)
	defer cancel()
	answered := make([]chan bool, len(group))
	for i, node := range group {
		answered[i] = make(chan bool, 1)
		wg.Go(func() {
			leader, err := ping.Call(ctx, g.env.Net, node.Name, struct{}{})
			answered[i] <- err == nil && suits(leader)
		})
	}
	for i, node := range group {
		if <-answered[i] {
			return node.Name, true
		}
	}
	return "", false
}
