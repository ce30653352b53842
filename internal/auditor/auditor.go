// Package auditor wires up an auditor: a ledger that keeps every hash, asks logs
// for the proofs that it lacks, and shows its verdicts and evidence to anyone.
package auditor

import (
	"context"
	"net/http"
	"sync"

	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/custody"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/ledger"
	"keelstone.example/treepollen/internal/mix"
	"keelstone.example/treepollen/internal/pledge"
	"keelstone.example/treepollen/internal/statuspage"
	"keelstone.example/treepollen/internal/witness"
)

// Auditor is one auditor.
type Auditor struct {
	// Ledger is what the auditor knows.
	Ledger  *ledger.Ledger
	env     host.Env
	witness *witness.Witness
}

// New makes an auditor from what env's store holds.
func New(env host.Env) *Auditor {
	l := ledger.New(env, directory.Auditor)
	pledge.Keep(env)
	custody.AnswerProbes(env)
	mix.AnswerReferrals(env, l.Judge.Refer)
	return &Auditor{Ledger: l, env: env, witness: witness.New(env, l)}
}

// Run works until ctx ends.
func (a *Auditor) Run(ctx context.Context) {
	var running sync.WaitGroup
	running.Go(func() { a.witness.Run(ctx) })
	a.Ledger.Run(ctx)
	running.Wait()
}

// Ready reports whether the auditor has caught up with its peers.
func (a *Auditor) Ready() bool { return a.Ledger.CaughtUp() }

// Status describes the auditor.
func (a *Auditor) Status() api.Status { return a.Ledger.Status(a.Ready()) }

// Handler serves the auditor's public routes.
func (a *Auditor) Handler() http.Handler {
	mux := a.Ledger.Routes(a.Ready)
	mux.HandleFunc("GET /v1/heads", a.query(true, a.heads))
	mux.HandleFunc("GET /v1/unresolved", a.query(true, a.unresolved))
	mux.HandleFunc("GET /v1/rate", a.query(true, a.rate))
	mux.HandleFunc("GET /v1/forks", a.query(false, a.forks))
	a.witness.Register(mux)
	statuspage.Register(mux, a.env, a.Ledger)
	return mux
}
