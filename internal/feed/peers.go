package feed

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/directory"
)

const (
	sameRolePeers = 4
	// Each relay is followed by about this many auditors, so that what it
	// publishes is one hop from them.
	auditorsPerRelay    = 3
	maxRelaysPerAuditor = 24
	auditorsFollowed    = 2
)

// SteadyPeers names the nodes whose live streams self follows.
func SteadyPeers(d *directory.Directory, self string) []string {
	node, ok := d.Node(self)
	if !ok {
		return nil
	}
	names := map[string]bool{}
	// Steps that grow by a constant factor keep every node a few hops away.
	fellows := d.After(self, node.Role)
	factor := math.Pow(float64(len(fellows)), 1.0/sameRolePeers)
	for i := range min(sameRolePeers, len(fellows)) {
		names[fellows[max(i, int(math.Pow(factor, float64(i)))-1)].Name] = true
	}
	own, others, count := d.Relays(), d.Auditors(), auditorsFollowed
	if node.Role == directory.Auditor {
		own, others = others, own
		count = min(max((auditorsPerRelay*len(others)+len(own)-1)/len(own), sameRolePeers), maxRelaysPerAuditor)
	}
	rank := slices.IndexFunc(own, func(n directory.Node) bool { return n.Name == self })
	for i := range min(count, len(others)) {
		names[others[(rank*len(others)/len(own)+i)%len(others)].Name] = true
	}
	return slices.Sorted(maps.Keys(names))
}

// Health is how the stream of a steady peer is doing.
type Health struct {
	Connected bool
	LastHeard time.Time
}

// Health reports on the steady peers.
func (f *Feed) Health() map[string]Health {
	f.mu.Lock()
	defer f.mu.Unlock()
	return maps.Clone(f.health)
}

func (f *Feed) heard(name string, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	health, steady := f.health[name]
	if health.Connected = err == nil; health.Connected {
		health.LastHeard = clock.Now()
	}
	if steady {
		f.health[name] = health
	}
}

func (f *Feed) isSteady(name string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	_, steady := f.health[name]
	return steady
}

// followSteadyPeers keeps a stream and a sweep going for each steady peer of
// the present directory.
func (f *Feed) followSteadyPeers(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	stops := map[string]context.CancelFunc{}
	for ctx.Err() == nil {
		changed := f.env.Directory.Changed()
		names := SteadyPeers(f.env.Directory.Get(), f.env.Self)
		f.ready.expect(names)
		f.mu.Lock()
		for name, stop := range stops {
			if !slices.Contains(names, name) {
				stop()
				delete(stops, name)
				delete(f.health, name)
			}
		}
		for _, name := range names {
			if stops[name] == nil {
				var ctxOfPeer context.Context
				ctxOfPeer, stops[name] = context.WithCancel(ctx) //nolint:fatcontext // A child of ctx each time.
				f.health[name] = Health{}
				missed := clock.NewSignal()
				running.Go(func() { f.follow(ctxOfPeer, name, missed) })
				running.Go(func() { f.sweepSteadily(ctxOfPeer, name, missed) })
			}
		}
		f.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
