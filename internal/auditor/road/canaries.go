package road

import (
	"context"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/shared/canary"
	"keelstone.example/treepollen/internal/shared/flow/runner"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// perch is where a canary's way ends. It gets its receipt there, and is neither judged nor stored.
type perch struct {
	env     host.Env
	arrived func(canary.Canary)
	others  func(*runner.Job)
	landed  *gathering[*runner.Job]
}

func (p *perch) take(job *runner.Job) {
	c, isCanary := canary.Of(p.env.Directory.Get(), job.Head)
	if !isCanary {
		p.others(job)
		return
	}
	p.arrived(c)
	p.landed.add(job)
}

func (p *perch) run(ctx context.Context) {
	p.landed.run(ctx, linger, func(_ context.Context, jobs []*runner.Job) {
		findings := make([]receipt.Finding, len(jobs))
		for i, job := range jobs {
			findings[i] = receipt.Finding{Head: job.Subject, Held: true}
		}
		for i, r := range receipt.Issue(p.env.Self, p.env.Key, findings) {
			jobs[i].Finish(r)
		}
	})
}
