package run

import (
	"context"
	"net/http"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/record"
)

const probeEvery, rollCallEvery = time.Second, time.Minute

// suspects are the honest nodes that have not answered since a fault of theirs ended, or since a roll call.
type suspects struct {
	mu    sync.Mutex
	since map[*plan.Node]time.Time
}

// add takes the end of a fault, which may lie ahead. It ignores the zero time.
func (s *suspects) add(n *plan.Node, ended time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.since == nil {
		s.since = map[*plan.Node]time.Time{}
	}
	if n.Malicious == nil && ended.After(s.since[n]) {
		s.since[n] = ended
	}
}

// clear leaves a node in if another fault has ended since it was asked.
func (s *suspects) clear(n *plan.Node, asked time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !asked.Before(s.since[n]) {
		delete(s.since, n)
	}
}

func (s *suspects) due(now time.Time) (nodes []*plan.Node) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for n, since := range s.since {
		if !since.After(now) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// makeRollCalls finds a relay that hangs without a fault. The last call is at the end of the duration.
func (m *machine) makeRollCalls(ctx context.Context) {
	end := m.Plan.Scenario.Duration.Duration
	for at := (end-1)%rollCallEvery + 1; at <= end && m.until(ctx, at); at += rollCallEvery {
		now := time.Now()
		for _, relay := range m.Plan.HonestRelays() {
			m.records[0].Probe(record.Probe{Node: relay.Name, Sent: now})
			m.suspects.add(relay, now)
		}
	}
}

// probeSuspects does not rely on the load, which may bring a quiet relay nothing, and mostly brings
// heads that even a relay with a hung disk acknowledges from memory.
func (m *machine) probeSuspects(ctx context.Context) {
	var probes sync.WaitGroup
	defer probes.Wait()
	client := m.clients.Someone(m.Plan.Rand("probes")) // always the same, so as to fill no crowd
	for clock.Sleep(ctx, probeEvery) {
		now := time.Now()
		// All share a head, since a partition can leave hundreds of suspects, and each new head goes to every node.
		unseen := sync.OnceValue(func() []byte { return m.tag(m.privateHeads(), now, now.UnixMilli()|1).Note })
		for _, n := range m.suspects.due(now) {
			probes.Go(func() {
				var works bool
				if n.Role == record.Relay {
					works = m.clients.Once(n, client, unseen()) == http.StatusOK
				} else {
					_, err := call(ctx, probeClient, http.MethodGet, n.URL+"/readyz", nil)
					works = err == nil
				}
				if works {
					m.records[0].Probe(record.Probe{Node: n.Name, Sent: now, Answered: time.Now()})
					m.suspects.clear(n, now)
				}
			})
		}
	}
}
