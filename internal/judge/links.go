package judge

import (
	"slices"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/mirror"
)

// A link can arrive before the mirror has reached its head. It waits for that.
const (
	maxWaitingLinks = 1024
	linkWait        = time.Minute
)

type waitingLink struct {
	mirror.Link
	since time.Time
}

// UseLink learns from a verified link whose head is public or came from the
// log. One that leads from off the branch is evidence.
func (j *Judge) UseLink(link mirror.Link) {
	j.asker.noteLink()
	j.useLink(link)
}

func (j *Judge) useLink(link mirror.Link) {
	log := link.To.LogID()
	tip := j.tipSize(log)
	if j.applyLink(link) {
		return
	}
	j.withDocket(log, func(d *docket) {
		d.links = append(d.links[max(len(d.links)+1-maxWaitingLinks, 0):], waitingLink{link, time.Now()})
	})
	// Waiting links are tried when the mirror grows, and this one may just have missed that.
	if j.tipSize(log) != tip {
		j.retryLinks(log)
	}
}

func (j *Judge) tipSize(log head.LogID) int64 {
	if m := j.Mirrors.Of(log); m != nil {
		if tip, ok := m.Tip(); ok {
			return tip.Size()
		}
	}
	return 0
}

func (j *Judge) applyLink(link mirror.Link) bool {
	log := link.To.LogID()
	m := j.Mirrors.Of(log)
	if m == nil {
		return true
	}
	// Most links lead to a recent tip, whose heads were judged when the mirror got there.
	_, reached := m.RootAt(link.To.Size())
	if m.Learn(link) {
		if j.decideSizes(log, link.From.N, link.From.N); !reached {
			j.decideSizes(log, link.To.Size(), link.To.Size())
		}
		return true
	}
	e, forked := j.againstBranch(link.To, link.From, link.Proof)
	if forked {
		j.KeepEvidence([]evidence.Evidence{e})
	}
	return forked
}

func (j *Judge) retryLinks(log head.LogID) {
	for progress := true; progress; {
		var waiting []waitingLink
		j.withDocket(log, func(d *docket) { waiting, d.links = d.links, nil })
		before := len(waiting)
		waiting = slices.DeleteFunc(waiting, func(w waitingLink) bool {
			return time.Since(w.since) > linkWait || j.applyLink(w.Link)
		})
		j.withDocket(log, func(d *docket) { d.links = append(waiting, d.links...) })
		progress = len(waiting) < before
	}
}
