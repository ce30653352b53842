package runner

import (
	"context"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/flow"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// mostDetours ends a head's way among relays that each take another to be nearer to an auditor.
const mostDetours = 8

// Job is a verified head at its home. Finish or Drop it exactly once.
type Job struct {
	Head head.Head
	// Subject is what the receipt must name.
	Subject head.ID

	runner *Runner
	job    *flow.Job[*Offer]
	came   time.Time
	ended  bool
}

// Release takes the job out of its sender's share before it ends, so whoever keeps it must bound it.
func (j *Job) Release() { j.runner.locked(j.job.Release) }

// Finish sends a receipt back.
func (j *Job) Finish(r receipt.Receipt) { j.end(peer.Encode(r)) }

// Drop tells the head's relay to try another road.
func (j *Job) Drop() { j.end(nil) }

func (j *Job) end(encoded []byte) {
	j.runner.locked(func() {
		j.ended = true
		j.job.Answer(encoded)
	})
}

// work is one core's loop.
func (r *Runner) work(ctx context.Context) {
	for await(ctx, r.arrived) {
		var pacer clock.Pacer
		for job, stage := r.take(); job != nil && ctx.Err() == nil; job, stage = r.take() {
			r.arrived.Raise() // There may be more, for another core.
			r.serve(job, stage)
			pacer.Pace()
		}
	}
}

// take serves the roads in turn, and a road's stages in turn. Anyone can replay
// a fork, so the urgent road gets no more than every second turn.
func (r *Runner) take() (*flow.Job[*Offer], Stage) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for range roads {
		r.lastRoad = (r.lastRoad + 1) % roads
		for range stages {
			stage := (r.lastStage[r.lastRoad] + 1) % stages
			r.lastStage[r.lastRoad] = stage
			if job := r.hops[r.lastRoad][stage].Take(); job != nil {
				return job, stage
			}
		}
	}
	return nil, 0
}

func (r *Runner) serve(job *flow.Job[*Offer], stage Stage) {
	o := job.Head
	if o.verified.IsZero() {
		h, err := r.opened.open(r.env, o.Head)
		if err != nil {
			r.locked(func() { r.refuse(job, err) })
			return
		}
		o.verified, o.Head = h, h.Bytes()
	}
	if stage == Home {
		j := &Job{Head: o.verified, Subject: o.Nonce.Subject(o.verified), runner: r, job: job, came: time.Now()}
		r.locked(func() { r.judging = append(r.judging, j) })
		r.options.Judge(j)
		return
	}
	road := ordinary
	if r.options.Conflicts(o.verified) {
		road = urgent
	}
	switch {
	case stage != Entry:
	case r.options.Judge == nil && o.Detours >= mostDetours:
		r.locked(func() { job.Answer(nil) })
		return
	case r.options.Judge == nil:
		stage, o.Detours = Exit, o.Detours+1
		// It takes turns with carriers, each of which stands for a row of relays.
		job.Rounds = min(len(r.env.Directory.Get().Relays()), MaxColumns)
	case r.options.Arrived != nil:
		r.options.Arrived(o.verified, road == urgent)
	}
	r.locked(func() { r.hops[road][stage].Forward(job) })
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
