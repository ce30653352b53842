// Package relay wires up a relay: heads from intake go into custody and the
// mix, and from the mix into the ledger.
package relay

import (
	"context"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/budget"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/custody"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/intake"
	"keelstone.example/treepollen/internal/judge"
	"keelstone.example/treepollen/internal/ledger"
	"keelstone.example/treepollen/internal/mix"
	"keelstone.example/treepollen/internal/pledge"
	"keelstone.example/treepollen/internal/pollen"
)

// Relay is one relay. It is the intake.Backend of its client routes.
type Relay struct {
	env     host.Env
	ledger  *ledger.Ledger
	custody *custody.Custody
	mix     *mix.Mix
	pollen  *pollen.Gatherer
	ready   atomic.Bool

	blind       budget.Blind
	oldByClient budget.OldByClient
	// held waits for the mirror, under custody. turnedAway waits for the blind
	// throttle, and was never acknowledged.
	held, turnedAway budget.Room
	// pastShare has the old heads of clients that sent more than their part.
	pastShare budget.Room
	dealt     budget.Accounts
	// lastTag is when the relay last dropped a pending head as a tag, by log.
	lastTag sync.Map
}

// New makes a relay from what env's store holds.
func New(env host.Env) *Relay {
	r := &Relay{env: env, ledger: ledger.New(env, directory.Relay)}
	r.pollen = pollen.New(env, r.ledger)
	pledge.Keep(env)
	r.mix = mix.New(env, mix.Hooks{
		Public: r.ledger.Listed, Done: r.done, Accept: r.acceptDealt, Publish: r.ledger.PublishBatch, Stuck: r.stuck,
	})
	r.custody = custody.New(env, custody.Hooks{Safe: r.safe, Adopt: r.adopt, Old: r.isOld})
	return r
}

// Run works until ctx ends.
func (r *Relay) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	for _, run := range []func(context.Context){r.ledger.Run, r.custody.Run, r.mix.Run, r.pollen.Run, r.reviewRooms} {
		running.Go(func() { run(ctx) })
	}
	for _, ready := range []<-chan struct{}{r.ledger.Feed.Ready(), r.custody.Ready()} {
		select {
		case <-ready:
		case <-ctx.Done():
			return
		}
	}
	r.ready.Store(true)
	r.env.Log.Info("caught up; taking hand-ins")
	for clock.Sleep(ctx, time.Minute) {
		r.dealt.Expire()
	}
}

// Handler serves the routes that are not intake's.
func (r *Relay) Handler() http.Handler { return r.ledger.Routes(r.Ready) }

// Status describes the relay.
func (r *Relay) Status() api.Status { return r.ledger.Status(r.Ready()) }

// Ready implements intake.Backend.
func (r *Relay) Ready() bool { return r.ready.Load() }

// Logs implements intake.Backend.
func (r *Relay) Logs() *head.Logs { return r.env.Directory.Get().Logs() }

// Settled implements intake.Backend.
func (r *Relay) Settled(h head.Head) bool { return r.ledger.Settled(h) }

// Visit implements intake.Backend.
func (r *Relay) Visit(client netip.Addr, settled int) { r.mix.HandIn(client, nil, settled) }

// Backlog implements intake.Backend.
func (r *Relay) Backlog(heads int) { r.custody.Backlog(heads) }

// Pollen implements intake.Backend.
func (r *Relay) Pollen() *intake.Pollen { return r.pollen.Pollen() }

// Prove implements intake.Backend.
func (r *Relay) Prove(log head.LogID, from, to head.Tree) (head.Proof, bool) {
	if from == to || from.N == 0 {
		return head.Proof{}, head.CheckConsistency(from, to, nil) == nil
	}
	m := r.ledger.Mirrors.Of(log)
	if m == nil || from.N > to.N || r.ledger.Judge.Check(log, from) != judge.Consistent {
		return nil, false
	}
	proof, ok := m.Prove(from.N, to.N)
	return proof, ok && head.CheckConsistency(from, to, proof) == nil
}
