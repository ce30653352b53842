package round

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	// lookAgain is how often an auditor looks for a gatherer earlier on the ring.
	lookAgain = 5 * time.Second
	// detours is how many later auditors it asks for a way to one.
	detours = 8
	// An answer that is overdue by so much is still awaited, but the auditor looks elsewhere meanwhile.
	overdue = slack / 3
)

// follow makes an auditor the gatherer. One that takes over starts afresh, and so frees nothing.
func (g *Gatherer) follow(chosen string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if chosen == g.chosen {
		return
	}
	g.unfollow()
	g.following, g.unfollow = context.WithCancel(context.Background())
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

// choose follows the first earlier auditor that answers, or else a later one that reaches an earlier
// one. So a failed link splits no count, and no report goes round in a circle.
func (g *Gatherer) choose(ctx context.Context) {
	earlier, later := g.env.Directory.Get().Auditors(), []directory.Node(nil)
	if i := slices.IndexFunc(earlier, func(n directory.Node) bool { return n.Name == g.env.Self }); i == 0 {
		earlier = nil
	} else if i > 0 {
		earlier, later = earlier[:i], earlier[i+1:]
	}
	isEarlier := func(name string) bool {
		return slices.ContainsFunc(earlier, func(n directory.Node) bool { return n.Name == name })
	}
	suits := func(ctx context.Context, name string) bool {
		leader, err := g.ping(peer.Brief(ctx), name, probe{Detour: !isEarlier(name)})
		return err == nil && (isEarlier(name) || isEarlier(leader))
	}
	g.follow(cmp.Or(firstThatSuits(ctx, slices.Concat(earlier, later[:min(len(later), detours)]), suits), g.env.Self))
}

func (g *Gatherer) ping(ctx context.Context, to string, p probe) (leader string, err error) {
	ctx, cancel := context.WithTimeout(ctx, slack)
	defer cancel()
	return ping.Call(ctx, g.env.Net, to, p)
}

// servePing offers a detour only if it leads on now. This auditor may not yet know that it has lost its gatherer too.
func (g *Gatherer) servePing(ctx context.Context, _ string, p probe) (leader string, err error) {
	if leader = g.leader(); p.Detour && leader != g.env.Self {
		_, err = g.ping(ctx, leader, probe{})
	}
	return leader, err
}

// firstThatSuits asks in groups of 1, 15 and 240, each once the last is overdue. So the usual case
// costs one call, and a partition little more than one timeout.
func firstThatSuits(ctx context.Context, nodes []directory.Node, suits func(ctx context.Context, name string) bool) string {
	var asking sync.WaitGroup
	defer must.Wait(&asking)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	search, endSearch := context.WithCancel(ctx)
	defer endSearch()
	answers := make([]chan bool, len(nodes))
	for i, node := range nodes {
		answers[i] = make(chan bool, 1)
		asking.Go(func() {
			group := (bits.Len(uint(i)) + 3) / 4
			suited := clock.Sleep(search, time.Duration(group)*overdue) && suits(ctx, node.Name)
			if answers[i] <- suited; suited {
				endSearch()
			}
		})
	}
	for i, node := range nodes {
		if <-answers[i] {
			return node.Name
		}
	}
	return ""
}
