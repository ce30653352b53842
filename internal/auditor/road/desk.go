package road

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/auditor/judge"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/timing"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/flow/runner"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/mirror"
	"keelstone.example/treepollen/internal/shared/receipt"
)

const (
	// signPause trades a receipt's delay against the syncs, and the signatures that a busy relay must check.
	signPause = 80 * time.Millisecond
	// batchesAtOnce covers the time that three disks take in calm. Beyond it heads keep their credit
	// while they wait, and so the road slows to the pace of the disks.
	batchesAtOnce = 4
)

// task is a judged head that waits for its copies and its receipt. Until its batch begins it holds
// its sender's credit, unless that batch is about to begin or the head has a place in its log's line.
type task struct {
	*runner.Job
	bridge *mirror.Bridge
	// done, if not nil, is called once the job has ended.
	done func()
}

// desk is the first home of the heads that it is given.
type desk struct {
	env       host.Env
	judge     *judge.Judge
	inquiries *inquiries
	// A head that is not consistent is first exposed, which waits for no other node's disk.
	exposed *gathering[task]
	// Unproven heads wait for relays' disks too, so they are signed apart.
	proven, unproven *gathering[task]
	receipts         prometheus.Counter
	// proved is told of each offer whose receipt has a proof.
	proved func(head.Head)
}

func newDesk(env host.Env, j *judge.Judge) *desk {
	d := &desk{
		env: env, judge: j, exposed: newGathering[task](batchesAtOnce),
		proven: newGathering[task](batchesAtOnce), unproven: newGathering[task](batchesAtOnce),
		receipts: promauto.With(env.Metrics).NewCounter(prometheus.CounterOpts{
			Name: "treepollen_receipts_total", Help: "Receipts that this auditor has signed.",
		}),
	}
	d.inquiries = newInquiries(env, j, d.conclude, d.proven.isBehind)
	return d
}

func (d *desk) run(ctx context.Context) {
	var running sync.WaitGroup
	defer must.Wait(&running)
	running.Go(func() { d.exposed.run(ctx, linger, d.expose) })
	running.Go(func() { d.proven.run(ctx, signPause, d.sign) })
	running.Go(func() { d.unproven.run(ctx, signPause, d.sign) })
	d.inquiries.run(ctx)
}

// take runs on any of the node's cores.
func (d *desk) take(job *runner.Job) {
	s := standingOf(d.judge, job.Head)
	if s.verdict == ledger.Unresolved && !s.public {
		d.inquiries.add(job, next(s))
		return
	}
	if s.verdict == ledger.Consistent && !d.proven.isBehind() {
		job.Release()
	}
	d.conclude(task{Job: job, bridge: s.bridge}, s.verdict)
}

func (d *desk) conclude(t task, verdict ledger.Verdict) {
	if verdict == ledger.Consistent {
		d.proven.add(t)
	} else {
		d.exposed.add(t)
	}
}

func (d *desk) expose(_ context.Context, tasks []task) {
	heads, _ := distinct(tasks)
	d.judge.PublishJudged(heads)
	for _, t := range tasks {
		if !d.unproven.isBehind() {
			t.Release()
		}
		d.unproven.add(t)
	}
}

// distinct returns each head once, and for each task the place of its head.
func distinct(tasks []task) (heads []home.Judged, places []int) {
	seen := map[head.ID]int{}
	for _, t := range tasks {
		subject := receipt.SubjectOf(t.Head)
		if _, known := seen[subject]; !known {
			seen[subject], heads = len(heads), append(heads, home.Judged{Head: t.Head, Bridge: t.bridge})
		}
		places = append(places, seen[subject])
	}
	return heads, places
}

// sign publishes what must be public, and signs for each offer once three disks have its head.
func (d *desk) sign(ctx context.Context, tasks []task) {
	for _, t := range tasks {
		t.Release()
	}
	heads, places := distinct(tasks)
	found, kept := d.keep(ctx, heads)
	for i, t := range tasks {
		d.answer(t.Job, found[places[i]], kept[places[i]].Outcome)
		if t.done != nil {
			t.done()
		}
	}
}

func (d *desk) answer(job *runner.Job, f receipt.Finding, outcome home.Outcome) {
	if outcome == home.Unanswered {
		job.Drop()
		return
	}
	f.Undeposited = outcome == home.NoRoom
	if f.Bridge != nil {
		d.proved(job.Head)
	}
	d.receipts.Inc()
	job.Finish(f)
}

func (d *desk) keep(ctx context.Context, heads []home.Judged) ([]receipt.Finding, []home.Kept) {
	d.judge.PublishJudged(heads)
	found := make([]receipt.Finding, len(heads))
	for i, judged := range heads {
		if found[i].Bridge = judged.Bridge; judged.Bridge == nil || d.judge.Mirrors.IsOffPledge(judged.Head.LogID()) {
			found[i] = d.find(judged.Head)
			heads[i].Bridge = found[i].Bridge
		}
	}
	defer timing.Store.Since(time.Now())
	kept := d.judge.Homes.Keep(ctx, heads)
	for i, judged := range heads {
		if kept[i].IsNew && found[i].Evidence == nil {
			d.judge.Tally(judged.Head)
		}
	}
	return found, kept
}

func (d *desk) find(h head.Head) (f receipt.Finding) {
	if f.Bridge = d.judge.BridgeOf(h); f.Bridge == nil {
		f.Evidence = d.evidenceAgainst(h)
		f.Held = f.Evidence == nil || !d.isOffBranch(h) || d.judge.Mirrors.IsOffPledge(h.LogID())
	}
	return f
}

// isOffBranch is false for both sides of a fork that the mirror reaches on neither.
func (d *desk) isOffBranch(h head.Head) bool {
	record, _ := d.judge.Feed.Get(entry.HeadKey(h))
	return d.judge.Check(h.LogID(), h.Tree()) == ledger.Conflicting || ledger.VerdictOf(record) == ledger.Conflicting
}

// evidenceAgainst also serves a head for which a storm of forks has left no room.
func (d *desk) evidenceAgainst(h head.Head) []byte {
	if e, ok := d.judge.Accuse(h); ok {
		body, _ := e.MarshalJSON() // Checked evidence always has a JSON form.
		return body
	}
	return d.judge.EvidenceOn(entry.HeadKey(h))
}
