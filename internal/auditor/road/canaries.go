package road

import (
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
}

func (p *perch) take(job *runner.Job) {
	c, isCanary := canary.Of(p.env.Directory.Get(), job.Head)
	if !isCanary {
		p.others(job)
		return
	}
	p.arrived(c)
	job.Finish(receipt.Finding{Held: true})
}
