package runner

import (
	"crypto/sha256"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/flow"
	"keelstone.example/treepollen/internal/shared/receipt"
)

const (
	// interimAfter is how long a head is at its home before that signs that it has it. This frees
	// nothing. It lets the head's relay tell a slow log from a relay that dropped the head.
	interimAfter = 2 * Beat
	// A home signs in the last beat of each step, so a round's results go back as one wave.
	beatsPerWave = 3
	// A receipt that follows an interim result waits up to lateAfter for a wave that goes anyway.
	lateAfter = 5 * Beat
)

// Job is a verified head at its home. Finish or Drop it exactly once.
type Job struct {
	Head head.Head

	runner  *Runner
	job     *flow.Job[*Offer]
	subject head.ID
	// prompt is set if its results wait for no wave.
	prompt bool
	// since is when it came or, once it has had an interim result, when it was finished.
	since              time.Time
	finding            *receipt.Finding
	reassured, dropped bool
}

// Release takes the job out of its sender's share before it ends, so whoever keeps it must bound it.
func (j *Job) Release() { j.runner.locked(j.job.Release) }

// Finish has a receipt signed and sent back. It sets the finding's Head.
func (j *Job) Finish(f receipt.Finding) {
	f.Head = j.subject
	j.runner.locked(func() {
		if j.job.Release(); j.reassured {
			j.since, j.runner.judging = time.Now(), append(j.runner.judging, j)
		}
		j.runner.endedHere(true)
		if j.finding, j.prompt = &f, j.prompt || f.Evidence != nil; j.prompt {
			j.runner.hurried.Raise()
		}
	})
}

// Drop tells the head's relay to try another road.
func (j *Job) Drop() {
	j.runner.locked(func() {
		j.dropped = true
		j.job.Answer(nil)
		j.runner.endedHere(false)
	})
}

func (r *Runner) endedHere(receipted bool) {
	if r.options.Ended != nil {
		r.options.Ended(r.env.Self, receipted)
	}
}

// interimOf is what an interim result names in place of a subject, so that it never passes for a receipt.
func interimOf(subject head.ID) head.ID {
	return sha256.Sum256(slices.Concat([]byte("treepollen interim 1\n"), subject[:]))
}

// sign gives all results that are due one signature, and reports whether there were any.
func (r *Runner) sign(isWave bool) bool {
	jobs, findings := r.due(isWave)
	if len(jobs) == 0 {
		return false
	}
	batch, encoded := receipt.NewBatch(len(jobs)), make([][]byte, len(jobs))
	r.onAllCores(len(jobs), fewReceipts, func(i int) { batch.Set(i, findings[i]) })
	batch.Sign(r.env.Self, r.env.Key)
	r.onAllCores(len(jobs), fewReceipts, func(i int) { encoded[i] = peer.Encode(new(batch.Receipt(i))) })
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, j := range jobs {
		if findings[i].Head == j.subject {
			timeStays(Home, j.job.Head)
			j.job.Answer(encoded[i])
		} else {
			j.job.Reassure(encoded[i])
		}
	}
	return true
}

func (r *Runner) due(isWave bool) (jobs []*Job, findings []receipt.Finding) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	isWave = isWave && slices.ContainsFunc(r.judging, func(j *Job) bool {
		return now.Sub(j.since) >= lateAfter || !j.reassured && now.Sub(j.since) >= interimAfter
	})
	r.judging = slices.DeleteFunc(r.judging, func(j *Job) bool {
		prompt, old := j.prompt, now.Sub(j.since) >= interimAfter
		switch {
		case j.dropped:
		case j.finding != nil && (prompt || isWave && (old || j.reassured)):
			jobs, findings = append(jobs, j), append(findings, *j.finding)
		case j.finding == nil && old && (prompt || isWave):
			j.reassured = true
			jobs, findings = append(jobs, j), append(findings, receipt.Finding{Head: interimOf(j.subject)})
		default:
			return false
		}
		return true
	})
	if len(r.judging) > 0 {
		r.stirred.Raise()
	}
	return jobs, findings
}
