// Package relay is the door of the network. It takes heads from clients, makes them
// durable in custody, sends them up through the mix, and tells each client what came
// of its own. It judges nothing for others and publishes nothing.
//
// course.go shows a head's whole course, and admit.go carries it out. What a client
// is told depends only on public knowledge and on the receipts of its own hand-ins.
package relay

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/relay/backlog"
	"keelstone.example/treepollen/internal/relay/custody"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/relay/library"
	"keelstone.example/treepollen/internal/relay/mix"
	"keelstone.example/treepollen/internal/relay/pollen"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/fold"
	"keelstone.example/treepollen/internal/shared/heartbeat"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/pledge"
)

// mendingTime is how long custody may take to mend itself before the operator is alerted.
const mendingTime = 5 * time.Minute

// Relay is one relay. It is the intake.Backend of its client routes.
type Relay struct {
	env      host.Env
	public   *public
	library  *library.Library
	custody  *custody.Custody
	lodging  *lodging
	mix      *mix.Mix
	spool    *backlog.Spool
	pollen   *pollen.Gatherer
	tickets  *tickets
	canaries *canaries
	site     *site
	// heartbeat is the feed's.
	heartbeat *heartbeat.Heartbeat
	// Admission goes by these three alone.
	trickleDue atomic.Pointer[time.Time]
	clients    *tally
	load       func() mix.Load
	// copies has the heads that auditors have left here. The door never reads it.
	copies   *home.Holder
	stranded *home.Stranded
	pledges  *pledge.Holder
	folder   *fold.Folder
	ready    atomic.Bool
	// mending is for how long custody has had a problem.
	mending atomic.Int64
}

// New makes a relay from what env's store holds.
func New(env host.Env) *Relay {
	p := &public{Ledger: ledger.New(env, ledger.Options{}), directory: env.Directory}
	p.prover = prover{mirrors: p.Mirrors, logs: map[head.LogID]provenLog{}}
	copies := home.NewHolder(env)
	r := &Relay{env: env, clients: newTally(), heartbeat: p.Feed.Heartbeat, public: p, copies: copies, tickets: newTickets(env.MemoryFor(host.Tickets))}
	r.library = library.New(env, p.Ledger)
	r.canaries, r.site, r.tickets.relay = newCanaries(env.Self, env.Directory), newSite(env, r.Collect), env.Self
	passCanary.Handle(env.Mux.For(r.site.has), r.serveCanary)
	isSafe := func(h head.Head) bool { return r.canaries.isSpent(h) || r.lodging.isSafe(h) }
	r.lodging = newLodging(p, newParking(copies.Unresolved), env.MemoryFor(host.Connections))
	r.pollen = pollen.New(env, pollen.Public{Common: p.common, Rival: p.rival, Rejoin: p.rejoin, MayBeRival: p.mayBeRival, Largest: p.largest, Forked: p.Forked, News: p.ClientNews, Proofs: p.prover.ahead})
	r.custody = custody.New(env, custody.Hooks{
		Safe: isSafe, Unsettled: paged{r}.unsettled, Adopt: r.adopt, Fate: r.fate, Queued: r.queued, HasWayOut: r.hasWayOut, CaughtUp: p.Feed.Ready(),
		Dummy: func() { r.heartbeat.Ask() },
	})
	r.lodging.custody = r.custody
	r.mix = mix.New(env, r.custody.Room(), mix.Hooks{
		Done:      func(h head.Head) bool { return r.canaries.isSpent(h) || isDone(h, p) },
		Waits:     func(h head.Head) bool { return courseOf(h, p, unasked).wait },
		Conflicts: r.Conflicts, Nearing: p.Nearing, Upstream: p.Feed.Upstream, Receipted: r.receipted, Almanac: paged{r},
	})
	r.folder = fold.New(env, directory.Relay, p.Ledger)
	r.load, r.spool = r.mix.Load, newSpool(env)
	r.library.Pollen = r.Pollen
	r.folder.IsBound = r.library.Covers
	r.folder.Pollen = func(log head.LogID) head.Head {
		grain, _ := r.Pollen().Of(log)
		return grain.Head
	}
	r.pledges = pledge.Hold(env)
	r.pollen.OnWitnessed = r.pledges.KeepCosignature
	r.pollen.OnCosignature = func(auditor directory.Node, key feed.Key, line []byte) {
		r.pledges.KeepCosignature(auditor.Key, key, line, p.Lookup)
	}
	r.stranded = home.NewStranded(r.copies, p.Feed)
	p.ShowAsMetrics(r.Status)
	return r
}

// Run works until ctx ends.
func (r *Relay) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer must.Wait(&running)
	running.Go(func() { r.public.TellProblems(ctx, r.Status) })
	running.Go(func() { r.public.HandOverLegacy(ctx, r.mix.HandOver) })
	for _, run := range []func(context.Context){
		r.public.Run, r.public.fillTable, r.custody.Run, r.mix.Run, r.spool.Run, r.pollen.Run,
		r.library.Run, r.copies.Run, r.stranded.Run, r.folder.Run, r.pledges.Run,
	} {
		running.Go(func() { run(ctx) })
	}
	for _, ready := range []<-chan struct{}{r.public.Feed.Ready(), r.custody.Ready()} {
		select {
		case <-ready:
		case <-ctx.Done():
			return
		}
	}
	r.ready.Store(true)
	r.env.Log.Info("caught up; taking hand-ins")
	for sound := time.Now(); clock.AwaitBeat(ctx, r.env.Directory.Get().Timing().Tick); {
		if r.custody.Problem() == "" {
			sound = time.Now()
		}
		r.mending.Store(int64(time.Since(sound)))
		r.lodging.review()
		r.tickets.expire()
	}
}

// Handler serves the routes that are not intake's.
func (r *Relay) Handler() http.Handler {
	mux, shared := http.NewServeMux(), r.public.Routes(r.restored, r.Status)
	mux.Handle("/", shared)
	// Operators wait for this before they replace the next relay.
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, request *http.Request) {
		if problem := r.custody.Problem(); problem != "" {
			ledger.WriteError(w, http.StatusServiceUnavailable, problem)
			return
		}
		shared.ServeHTTP(w, request)
	})
	return mux
}

// restored also waits for auditors' pledges and deposits, and the copies that make up for missing auditors. Hand-ins need not.
func (r *Relay) restored() bool {
	return r.Ready() && r.copies.Restored() && r.library.Restored() && !r.library.IsStarting() && r.pledges.Restored() && r.stranded.Replaceable()
}

// Status describes the relay.
func (r *Relay) Status() api.Status {
	status := r.public.Status(r.restored())
	status.Quiet, status.Stuck, status.ShortOfCopies = r.mix.Quiet(), r.mix.Stuck(), r.custody.ShortOfCopies()
	if problem := r.custody.Problem(); problem != "" {
		if status.Ready = false; r.mending.Load() >= int64(mendingTime) {
			status.AddProblems(problem)
		}
	}
	status.AddProblems(r.custody.DormantProblem())
	r.canaries.describe(&status)
	status.Refill = r.copies.Refill()
	status.AddProblems(r.custody.SendingProblem(), r.copies.Problem(), r.library.Problem(), r.stranded.Problem())
	return status
}

// Settled reports whether h is public, and has been on the disks of this relay and its neighbours.
func (r *Relay) Settled(h head.Head) bool { return r.public.Settled(h) }

// Ready implements intake.Backend.
func (r *Relay) Ready() bool { return r.ready.Load() }

// Logs implements intake.Backend.
func (r *Relay) Logs() *head.Logs { return r.env.Directory.Get().Carried() }

// Table implements intake.Backend.
func (r *Relay) Table() *intake.Table { return r.public.table.Load() }

// Recall implements intake.Backend.
func (r *Relay) Recall(queries []almanac.Query) { r.library.Recall(queries) }

// RecallsAtOnce implements intake.Backend.
func (r *Relay) RecallsAtOnce() bool { return r.library.IsQuick() }

// Conflicts implements intake.Backend.
func (r *Relay) Conflicts(log head.LogID, tree head.Tree) bool {
	return r.public.Check(log, tree) == ledger.Conflicting
}

// Backlog implements intake.Backend.
func (r *Relay) Backlog(heads int) { r.custody.Backlog(heads) }

// Pollen implements intake.Backend. A removed relay proves no head, since released clients would take its list of forks for an all-clear.
func (r *Relay) Pollen() *intake.Pollen {
	pollen := r.pollen.Pollen()
	if pollen != nil && r.public.Feed.WhyRemoved() != "" {
		return &intake.Pollen{Forked: pollen.Forked, News: intake.Unknown}
	}
	return pollen
}

func (r *Relay) hasWayOut() bool { return r.mix.HasWayOut() }

// queued counts nothing without a road, since heirs could then do no better.
func (r *Relay) queued() int {
	if load := r.mix.Load(); !load.HasRoad || load.Waiting == 0 {
		return 0
	}
	return r.mix.Bytes()
}
