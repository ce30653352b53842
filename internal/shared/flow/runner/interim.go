package runner

import (
	"crypto/sha256"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// interimAfter is how long a head is at its home before that signs that it has it. This frees
// nothing. It lets the head's relay tell a slow log from a relay that dropped the head.
const interimAfter = 2 * Beat

// interimOf is what an interim result names in place of a subject, so that it never passes for a receipt.
func interimOf(subject head.ID) head.ID {
	return sha256.Sum256(slices.Concat([]byte("treepollen interim 1\n"), subject[:]))
}

// reassure signs, all at once, for the jobs that have been with Judge for long.
func (r *Runner) reassure() {
	var slow []*Job
	var findings []receipt.Finding
	r.mu.Lock()
	r.judging = slices.DeleteFunc(r.judging, func(j *Job) bool {
		due := !j.ended && time.Since(j.came) >= interimAfter
		if due {
			slow, findings = append(slow, j), append(findings, receipt.Finding{Head: interimOf(j.Subject)})
		}
		return due || j.ended
	})
	if len(r.judging) > 0 {
		r.stirred.Raise()
	}
	r.mu.Unlock()
	for i, signed := range receipt.Issue(r.env.Self, r.env.Key, findings) {
		encoded := peer.Encode(signed)
		r.locked(func() { slow[i].job.Reassure(encoded) })
	}
}
