package runner

import (
	"context"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/flow"
)

// mostDetours ends a head's way among relays that each take another to be nearer to an auditor.
const mostDetours = 8

// fewReceipts are not worth waking another core.
const fewReceipts = 64

// work is one core's loop.
func (r *Runner) work(ctx context.Context) {
	for await(ctx, r.arrived) {
		var pacer clock.Pacer
		for job, road, stage := r.take(); job != nil && ctx.Err() == nil; job, road, stage = r.take() {
			if r.options.Cores > 1 {
				r.arrived.Raise() // There may be more, for another core.
			}
			if !r.setAside(ctx, suspect{job, road, stage}) {
				r.serve(job, road, stage)
			}
			pacer.Pace()
		}
	}
}

// onAllCores calls do with each number below count. A core takes no fewer than fewest.
// It has no pacer: a beat that gives way to a full door starves the road.
func (r *Runner) onAllCores(count, fewest int, do func(int)) {
	part := max(count/r.options.Cores+1, fewest)
	doPart := func(from int) {
		for i := from; i < min(from+part, count); i++ {
			do(i)
		}
	}
	var doing sync.WaitGroup
	defer must.Wait(&doing)
	for from := part; from < count; from += part {
		doing.Go(func() { doPart(from) })
	}
	doPart(0)
}

// take serves the roads in turn, and a road's stages in turn. Anyone can replay
// a fork, so the urgent road gets no more than every second turn.
func (r *Runner) take() (job *flow.Job[*Offer], road int, at Stage) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for range roads {
		r.lastRoad = (r.lastRoad + 1) % roads
		for range stages {
			stage := (r.lastStage[r.lastRoad] + 1) % stages
			r.lastStage[r.lastRoad] = stage
			if job := r.hops[r.lastRoad][stage].Take(); job != nil {
				return job, r.lastRoad, stage
			}
		}
	}
	return nil, 0, 0
}

func (r *Runner) serve(job *flow.Job[*Offer], cameBy int, stage Stage) {
	o := job.Head
	if o.verified.IsZero() {
		h, err := r.opened.open(r.env, o.Head)
		if err != nil {
			r.locked(func() { r.refuse(job, err) })
			return
		}
		o.verified, o.Head = h, h.Bytes()
	}
	road := cameBy
	if stage != Home {
		if road = ordinary; r.options.Conflicts(o.verified) {
			road = urgent
		}
	}
	switch {
	case stage != Entry:
	case r.options.Judge == nil && o.Detours >= mostDetours:
		r.locked(func() { job.Answer(nil) })
		return
	case r.options.Judge == nil:
		stage, o.Detours = Carrier, o.Detours+1
	case r.options.Arrived != nil:
		r.options.Arrived(o.verified, road == urgent)
	}
	if j := r.place(job, road, stage, road == cameBy); j != nil {
		r.options.Judge(j)
	}
}

// place forwards a verified head, unless this is its home. One that came by the wrong road first takes its turn on the right one.
func (r *Runner) place(job *flow.Job[*Offer], road int, stage Stage, isOnItsRoad bool) *Job {
	o := job.Head
	var subject head.ID
	if stage >= Entry {
		subject = o.Nonce.Subject(o.verified)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stir()
	if isHome := stage == Home || stage == Entry && isOnItsRoad && r.draw(Home, o, 0) == r.env.Self; isHome {
		j := &Job{Head: o.verified, subject: subject, runner: r, job: job, prompt: road == urgent || o.cameAlone || !r.traffic.isSteady(), since: time.Now()}
		r.judging = append(r.judging, j)
		return j
	}
	if r.hops[road][stage].Forward(job); stage == Entry {
		r.hurried.Raise() // A referral need not wait for a beat.
	}
	return nil
}

func (r *Runner) refuse(job *flow.Job[*Offer], err error) {
	if job.Answer(nil); !head.IsForged(err) {
		return
	}
	r.env.Log.Warn("cutting off a peer that forged", "peer", job.From(), "err", err)
	r.env.Bans.Forged(job.From())
	for _, links := range r.links {
		if l := links[job.From()]; l != nil {
			r.close(l, peer.ErrBanned)
		}
	}
}
