package road

import (
	"context"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/auditor/judge"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/flow/runner"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/ledger"
)

// forksOfLog bounds the forks that wait to be exposed at the entry. Their homes expose the others.
const forksOfLog = 64

// entrance takes heads from relays.
type entrance struct {
	env   host.Env
	judge *judge.Judge
	forks *gathering[head.Head]
	homes ranking

	mu       sync.Mutex
	exposing map[head.LogID][]head.ID
	counts   map[head.LogID]int
	last     time.Time
}

func newEntrance(env host.Env, j *judge.Judge) *entrance {
	return &entrance{
		env: env, judge: j, forks: newGathering[head.Head](1), homes: ranking{},
		exposing: map[head.LogID][]head.ID{}, counts: map[head.LogID]int{},
	}
}

func (e *entrance) allow(at runner.Stage, from string) bool {
	node, listed := e.env.Directory.Get().Node(from)
	return listed && (at == runner.Entry && node.Role == directory.Relay || at == runner.Home && node.Role == directory.Auditor)
}

func (e *entrance) conflicts(h head.Head) bool {
	return e.judge.Check(h.LogID(), h.Tree()) == ledger.Conflicting
}

// arrived exposes a fork that this auditor's own mirror refutes, and does not wait for its home.
func (e *entrance) arrived(h head.Head, conflicts bool) {
	if _, isCanary := e.env.Directory.Get().CanarySender(h); isCanary {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	log := h.LogID()
	e.counts[log], e.last = e.counts[log]+1, clock.Now()
	if conflicts && len(e.exposing[log]) < forksOfLog && !slices.Contains(e.exposing[log], h.ID()) {
		e.exposing[log] = append(e.exposing[log], h.ID())
		e.forks.add(h)
	}
}

func (e *entrance) run(ctx context.Context) {
	e.forks.run(ctx, linger, func(_ context.Context, forks []head.Head) {
		e.mu.Lock()
		clear(e.exposing)
		e.mu.Unlock()
		e.judge.Publish(forks...)
	})
}

// route names a head's homes that are up, one for each draw, and then this auditor. Any auditor
// can stand in, so that a fork gets out where no home can be reached. A canary's home is its sender.
func (e *entrance) route(_ runner.Stage, h head.Head, try runner.Try) string {
	if sender, isCanary := e.env.Directory.Get().CanarySender(h); isCanary && e.judge.Homes.Up(sender) {
		return e.homes.draw([]string{sender, e.env.Self}, try.Draws)
	}
	homes := append(home.Of(e.env.Directory.Get(), home.SpotOf(h.LogID(), h.Size()), home.Copies, e.judge.Homes.Up), e.env.Self)
	return e.homes.draw(homes, try.Draws)
}
