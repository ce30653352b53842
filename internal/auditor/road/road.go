// Package road is an auditor's part of the road that heads take up from relays.
//
// As the entry it takes heads from relays, exposes at once those that its own mirror refutes,
// and refers each to the first of its homes that is up. As that home it judges the head, asking
// the log if it must, puts it on three disks, and signs the receipt.
package road

import (
	"context"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/auditor/judge"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/canary"
	"keelstone.example/treepollen/internal/shared/flow/runner"
)

// memory is for the heads and receipts on the road.
const memory = 256 << 20

// Road is both parts.
type Road struct {
	entry  *entrance
	desk   *desk
	runner *runner.Runner
}

// New answers relays and other auditors. It gives arrived each canary that ends its way here.
func New(env host.Env, j *judge.Judge, arrived func(canary.Canary)) *Road {
	e, d := newEntrance(env, j), newDesk(env, j)
	d.proved = func(head.Head) {}
	p := &perch{env: env, arrived: arrived, others: d.take}
	return &Road{entry: e, desk: d, runner: runner.New(env, runner.Options{
		Memory: memory, Allow: e.allow, Route: e.route, Ended: e.homes.ended, Conflicts: e.conflicts, Arrived: e.arrived, Judge: p.take,
	})}
}

// OnProof has tell called for each offer whose receipt has a proof. Call it before Run.
func (r *Road) OnProof(tell func(head.Head)) { r.desk.proved = tell }

// Run works until ctx ends.
func (r *Road) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer must.Wait(&running)
	running.Go(func() { r.entry.run(ctx) })
	running.Go(func() { r.desk.run(ctx) })
	r.runner.Run(ctx)
}

// FromClients returns how many heads of a log relays have brought, and when the last of any log came.
func (r *Road) FromClients(log head.LogID) (count int, last time.Time) {
	r.entry.mu.Lock()
	defer r.entry.mu.Unlock()
	return r.entry.counts[log], r.entry.last
}
