package hop

import (
	"crypto/sha256"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// NoticeAfter is how long a head is at its first auditor before that sends a notice: its signed
// word that it has the head. A notice frees nothing. It lets the head's relay tell a slow log
// from a relay that dropped the head.
const NoticeAfter = 300 * time.Millisecond

// NoticeID is what a notice names where a receipt names a head, so that neither passes for the other.
func NoticeID(checkpoint []byte) head.ID {
	return sha256.Sum256(append([]byte("treepollen notice 1\n"), checkpoint...))
}

// isNotice keeps notices within the room that their jobs have taken already.
func isNotice(r *receipt.Receipt) bool { return r != nil && r.Plausible() && r.Size() <= jobOverhead/2 }

// notify signs notices for the jobs of one part that have not ended.
func (in *Inbox) notify(jobs []*Job, offers []Offer) {
	var open []int
	in.mu.Lock()
	for i, job := range jobs {
		if !job.ended {
			open = append(open, i)
		}
	}
	in.mu.Unlock()
	findings := make([]receipt.Finding, len(open))
	for k, i := range open {
		findings[k].Head = NoticeID(offers[i].Head)
	}
	for k, notice := range receipt.Issue(in.env.Self, in.env.Key, findings) {
		jobs[open[k]].Notice(notice)
	}
}

// Notice sends a notice back to the peer, unless the job has ended or has had one.
func (j *Job) Notice(notice receipt.Receipt) {
	j.inbox.mu.Lock()
	defer j.inbox.mu.Unlock()
	if j.ended || j.notice != nil {
		return
	}
	c := j.inbox.callerOf(j.From)
	if j.notice, c.noticed = &notice, append(c.noticed, j); len(c.noticed) == 1 {
		c.wake()
	}
}

func (c *caller) takeNotices() (results []Result) {
	for size := 0; len(c.noticed) > 0 && size < maxReply; c.noticed = c.noticed[1:] {
		if job := c.noticed[0]; !job.ended {
			results = append(results, Result{Token: job.result.Token, Receipt: job.notice, Interim: true})
			size += job.notice.Size()
		}
		c.noticed[0] = nil
	}
	return results
}
