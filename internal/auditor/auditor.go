// Package auditor wires up an auditor: it takes heads from relays, keeps old ones as a home,
// judges and publishes, cosigns, and shows its verdicts and evidence to anyone.
package auditor

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/auditor/editor"
	"keelstone.example/treepollen/internal/auditor/judge"
	"keelstone.example/treepollen/internal/auditor/lookout"
	"keelstone.example/treepollen/internal/auditor/road"
	"keelstone.example/treepollen/internal/auditor/statuspage"
	"keelstone.example/treepollen/internal/auditor/witness"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/relay/custody"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/fold"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/mirror"
	"keelstone.example/treepollen/internal/shared/pledge"
	"keelstone.example/treepollen/internal/shared/round"
)

// quietAfter is promise 2's time. With no round and no head from clients for that long, a fork would miss it.
const quietAfter = 10 * time.Minute

// Auditor is one auditor.
type Auditor struct {
	// Judge is what the auditor knows.
	Judge *judge.Judge
	// Lookout sends the canaries. It needs a way to relays' URLs, so Run leaves it to the caller.
	Lookout *lookout.Lookout

	env      host.Env
	started  time.Time
	road     *road.Road
	editor   *editor.Editor
	witness  *witness.Witness
	pledges  *pledge.Holder
	folder   *fold.Folder
	gatherer *round.Gatherer
	refiller *mirror.Refiller
	stranded *home.Stranded
}

// New makes an auditor from what env's store holds.
func New(env host.Env) *Auditor {
	j := judge.New(env)
	refiller := mirror.NewRefiller(j.Mirrors)
	refiller.Forked, refiller.Refuted = j.Forked, j.RefutedTrees
	homes := &j.Homes.Auditor
	homes.CopyHashes, homes.GiveHashes, homes.OwesHashes = refiller.From, refiller.Archives.Trade, j.Mirrors.HasArchivesToTrade
	homes.Founder, homes.Upgraded = j.Feed.IsFounder, j.Feed.Upgraded()
	custody.AnswerProbes(env)
	a := &Auditor{
		Judge: j, env: env, started: clock.Now(), witness: witness.New(env, j), pledges: pledge.Hold(env),
		folder: fold.New(env, directory.Auditor, j.Ledger), gatherer: round.NewGatherer(env),
		editor: editor.New(env, j), refiller: refiller, stranded: home.NewStranded(j.Homes, j.Feed),
	}
	a.Lookout = lookout.New(env, lookout.Hooks{Roll: a.roll, RoundWithin: a.gatherer.ClosedWithin})
	a.road = road.New(env, j, a.Lookout.Arrived)
	a.folder.Homes, homes.Copied = j, a.folder.Copied
	a.road.OnProof(a.editor.Receipted)
	j.ShowAsMetrics(a.Status)
	return a
}

// Run works until ctx ends.
func (a *Auditor) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer must.Wait(&running)
	running.Go(func() { a.Judge.TellProblems(ctx, a.Status) })
	for _, run := range []func(context.Context){a.Judge.Run, a.road.Run, a.editor.Run, a.witness.Run, a.pledges.Run, a.folder.Run, a.stranded.Run, a.gatherer.Run} {
		running.Go(func() { run(ctx) })
	}
}

// Ready reports whether the auditor has all that others count on it for, so that the next one may
// be replaced. Old heads and hashes take as long as they are many, so the lists do not wait for them.
func (a *Auditor) Ready() bool {
	return a.Judge.CaughtUp() && a.Judge.HasCounts() && a.Judge.Homes.Restored() && a.Judge.Homes.HandedOver() && a.folder.Copied() && a.pledges.Restored() &&
		a.Judge.Feed.HandedOver() && a.Judge.Refilled() && a.stranded.Replaceable() && !a.witness.IsTakingOver() && a.Judge.HasSucceeded(a.witness.HasInherited) && a.refiller.Problem() == ""
}

// Status describes the auditor.
func (a *Auditor) Status() api.Status {
	status, d := a.Judge.Status(a.Ready()), a.env.Directory.Get()
	status.AddProblems(a.witness.Problem()) // The search for pledges begins before it has caught up.
	if a.Judge.CaughtUp() {
		status.AddProblems(a.Judge.Homes.Problem(), a.stranded.Problem(), a.refiller.Problem(), a.Judge.Problem())
		status.AddProblems(a.Judge.HeldBackProblem(), a.Judge.OffPledgeProblem(), a.Judge.SearchProblem(), a.Judge.Feed.HandOverProblem())
	}
	for i := range status.Logs {
		if log, known := d.Logs().ByOrigin(status.Logs[i].Origin); known {
			a.Judge.Describe(log, &status.Logs[i])
			status.Logs[i].FromClients, status.LastFromClients = a.road.FromClients(log.ID())
		}
	}
	// Settled heads never come up, so only the rounds show clients that bring no others.
	status.Quiet = clock.Now().Sub(a.started) > quietAfter && clock.Now().Sub(status.LastFromClients) > quietAfter && !a.gatherer.ClosedWithin(quietAfter)
	status.Nodes, status.Refill = a.roll(d), a.Judge.Homes.Refill()
	status.Exposure = a.Lookout.Describe(status.Nodes)
	return status
}

func (a *Auditor) roll(d *directory.Directory) (nodes []api.NodeStatus) {
	for _, heard := range a.Judge.Feed.Roll() {
		listed, _ := d.Node(heard.Name)
		node := api.NodeStatus{Name: heard.Name, Role: string(listed.Role), URL: listed.URL, Version: heard.Version, LastHeard: heard.LastHeard, Problem: heard.Problem}
		if node.Silent(clock.Now()) {
			node.Problem = api.Unheard
		}
		nodes = append(nodes, node)
	}
	slices.SortFunc(nodes, func(x, y api.NodeStatus) int {
		return cmp.Or(cmp.Compare(x.Role, y.Role), api.CompareNames(x.Name, y.Name))
	})
	return nodes
}

// Handler serves the auditor's public routes.
func (a *Auditor) Handler() http.Handler {
	mux := a.Judge.Routes(a.Ready, a.Status)
	mux.HandleFunc("GET /v1/heads", a.Judge.WhenReady(a.Judge.CaughtUp, a.Judge.Query(true, a.heads)))
	mux.HandleFunc("GET /v1/unresolved", a.Judge.WhenReady(a.Judge.CaughtUp, a.Judge.Query(true, a.unresolved)))
	mux.HandleFunc("GET /v1/rate", a.Judge.WhenReady(a.Judge.CaughtUp, a.Judge.Query(true, a.rate)))
	mux.HandleFunc("POST /v1/evidence", a.Judge.FewAtOnce(a.takeEvidence))
	a.witness.Register(mux)
	statuspage.Register(mux, a.env, a.Judge, a.Status, a.Lookout.History)
	return mux
}
