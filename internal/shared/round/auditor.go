package round

import (
	"context"
	"crypto/ed25519"
	"maps"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
)

// closeAt is when in a step a round closes: the news has the rest of it to reach every relay.
const closeAt = 0.5

// Gatherer is an auditor's part. It answers its relays with the latest news, and hands their
// crowds to the gatherer, or is that itself.
type Gatherer struct {
	env                      host.Env
	gate                     *gate
	reported, lost, switched clock.Signal

	mu     sync.Mutex
	chosen string
	// following ends the calls to a gatherer once another is chosen.
	following context.Context
	unfollow  func()
	// tally is nil unless this auditor is the gatherer. Otherwise crowds wait in queue.
	tally *Tally
	queue map[string]Question
	// news counts its cutoff from asked, and its clock from heard. fresh is closed, and
	// replaced, with each round.
	news         News
	asked, heard time.Time
	fresh        chan struct{}
	// closed is the cutoff of the last round, under any gatherer.
	closed time.Time
}

// NewGatherer answers relays' questions at env's auditor.
func NewGatherer(env host.Env) *Gatherer {
	g := &Gatherer{
		env: env, gate: newGate(env), queue: map[string]Question{}, fresh: make(chan struct{}), unfollow: func() {},
		reported: clock.NewSignal(), lost: clock.NewSignal(), switched: clock.NewSignal(),
	}
	first := env.Self // All auditors may be leaving.
	if auditors := env.Directory.Get().Auditors(); len(auditors) > 0 {
		first = auditors[0].Name
	}
	g.follow(first)
	ping.Handle(env.ForAuditors(), g.servePing)
	Method.Handle(env.Mux, g.serveRelay)
	gather.Handle(env.ForAuditors(), g.serveAuditor)
	return g
}

// Run closes rounds, or follows the auditor that does, until ctx ends.
func (g *Gatherer) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer must.Wait(&wg)
	wg.Go(func() {
		for g.lost.Wait(ctx, lookAgain) {
			g.choose(ctx)
		}
	})
	wg.Go(func() {
		for ctx.Err() == nil {
			if !g.askGatherer(ctx, true) {
				g.switched.Wait(ctx, maxHold/4)
			}
		}
	})
	for g.reported.Wait(ctx, time.Hour) {
		if !g.askGatherer(ctx, false) {
			g.closeRound(ctx)
		}
	}
}

func (g *Gatherer) closeRound(ctx context.Context) {
	rules := RulesOf(g.env.Directory.Get())
	clock.Sleep(ctx, rules.Until(closeAt))
	g.mu.Lock()
	defer g.mu.Unlock()
	if now := time.Now(); g.tally != nil && g.tally.Close(rules, now) {
		g.announce(g.tally.News(now), now, now)
	}
}

// askGatherer waits for news, or else hands the queue over. It reports whether another auditor
// answered. What is lost, the relays say again.
func (g *Gatherer) askGatherer(ctx context.Context, wait bool) bool {
	g.mu.Lock()
	chosen, following, b := g.chosen, g.following, batch{Round: g.news.Round, Wait: wait}
	if !wait {
		b.Questions = slices.Collect(maps.Values(g.queue))
		clear(g.queue)
	}
	g.mu.Unlock()
	if chosen == g.env.Self {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, maxHold+slack)
	defer cancel()
	defer context.AfterFunc(following, cancel)()
	defer time.AfterFunc(maxHold+overdue, g.lost.Raise).Stop()
	sent := time.Now()
	news, err := gather.Call(ctx, g.env.Net, chosen, b)
	if err != nil {
		g.lost.Raise()
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if wait && chosen == g.chosen {
		g.announce(news, sent, time.Now())
	}
	return true
}

// ClosedWithin reports whether relays have had the crowds for a round that lately.
func (g *Gatherer) ClosedWithin(age time.Duration) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return time.Since(g.closed) <= age
}

func (g *Gatherer) announce(news News, asked, heard time.Time) {
	if news.Round != g.news.Round {
		close(g.fresh)
		g.fresh = make(chan struct{})
	}
	if news.Frees {
		g.closed = asked.Add(news.Cutoff)
	}
	g.news, g.asked, g.heard = news, asked, heard
}

func (g *Gatherer) serveRelay(ctx context.Context, from string, q Question) (Answer, error) {
	return g.gate.pass(ctx, from, q, func() (a Answer, err error) {
		a.News, err = g.answer(ctx, batch{Round: q.Report.Round, Wait: q.Wait, Questions: []Question{q}})
		if err == nil && from != q.Relay {
			a.Auditor, a.Signature = g.env.Self, ed25519.Sign(g.env.Key, a.message(q))
		}
		return a, err
	})
}

func (g *Gatherer) serveAuditor(ctx context.Context, from string, b batch) (News, error) {
	if from == g.leader() { // It has lost the gatherer that this auditor reached through it.
		g.lost.Raise()
		return News{}, errCircle
	}
	return g.answer(ctx, b)
}

func (g *Gatherer) answer(ctx context.Context, b batch) (News, error) {
	arrived := time.Now()
	g.mu.Lock()
	for _, q := range b.Questions {
		g.count(q, arrived)
	}
	known, fresh := g.news.Round, g.fresh
	g.mu.Unlock()
	if b.Wait && (known == b.Round || known == 0) {
		clock.SleepOrWake(ctx, maxHold, fresh)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	news := g.news
	if news.Round == 0 {
		return news, errNoNews
	}
	news.Cutoff += g.asked.Sub(arrived)
	news.Clock += time.Since(g.heard)
	return news, nil
}

func (g *Gatherer) count(q Question, now time.Time) {
	switch {
	case !q.Report.Crowd || !takesCrowdOf(g.env.Directory.Get(), q.Relay):
		return
	case g.tally != nil:
		g.tally.Add(g.env.Directory.Get().Site(q.Relay), q.Report, now)
	case q.Serial > g.queue[q.Relay].Serial:
		q.Signature = nil
		g.queue[q.Relay] = q
	}
	g.reported.Raise()
}
