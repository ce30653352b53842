package road

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/auditor/judge"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/hop"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/receipt"
)

const (
	// signPause trades a receipt's delay against the signatures that a busy relay must check.
	signPause = 100 * time.Millisecond
	// deskWindow bounds a log's heads that wait for it. One that becomes public as unresolved keeps its
	// place for logTime, so a log can make every auditor verify 6,400 heads a second, about half a core.
	deskWindow = 12_800
	// logTime is how long a head waits for the log before it goes to every auditor as unresolved,
	// and pollTime how long one that is ahead of the tip waits for a poll.
	logTime, pollTime = 2 * time.Second, 700 * time.Millisecond
)

// step is what a home does next with a head.
type step int

const (
	conclude step = iota
	awaitPoll
	askLog
)

// standing is what a home knows of a head and its log.
type standing struct {
	verdict ledger.Verdict
	// public is set if every auditor has the head already, as unresolved, and no poll is about to change that.
	public bool
	// asked is set if the log takes questions, and ahead if the mirror has not reached the head's size.
	asked, ahead bool
}

// next is the whole course of a head at its home.
func next(s standing) step {
	switch {
	case s.verdict != ledger.Unresolved, s.public, !s.asked:
		return conclude
	case s.ahead:
		return awaitPoll
	default:
		return askLog
	}
}

// desk is the first home of the heads that it is given.
type desk struct {
	env      host.Env
	judge    *judge.Judge
	window   *window
	judged   *gathering[finding]
	receipts prometheus.Counter
	deposits *home.Depositor
}

// finding is a head that waits for its copies and its receipt.
type finding struct {
	head head.Head
	end  done
}

func (d *desk) take(ctx context.Context, running *sync.WaitGroup) {
	d.window.drain(ctx, d.env.Directory, func(job *hop.Job, leave func()) {
		if s := d.standingOf(job.Head); s.verdict != ledger.Unresolved || s.public {
			d.judged.add(finding{job.Head, ending(job)})
			leave()
			return
		}
		running.Go(func() {
			defer leave()
			d.inquire(ctx, job)
		})
	})
}

func (d *desk) standingOf(h head.Head) standing {
	s := standing{verdict: d.judge.Check(h.LogID(), h.Tree())}
	if s.verdict == ledger.Unresolved && d.judge.Recall(h) {
		s.verdict = d.judge.Check(h.LogID(), h.Tree())
	}
	if m := d.judge.Mirrors.Of(h.LogID()); m != nil && s.verdict == ledger.Unresolved {
		tip, _ := m.Tip()
		s.public, s.asked, s.ahead = d.judge.IsStuck(h), judge.IsAsked(h.Log()), h.Size() > tip.Size()
	}
	return s
}

// inquire learns what it can about a head in good time: "held" never waits long for the log.
func (d *desk) inquire(ctx context.Context, job *hop.Job) {
	h := job.Head
	ctx, cancel := context.WithTimeout(ctx, logTime)
	defer cancel()
	m, step := d.judge.Mirrors.Of(h.LogID()), next(d.standingOf(h))
	if step == awaitPoll && m != nil {
		m.Hurry()
		for until := time.Now().Add(pollTime); ctx.Err() == nil && time.Now().Before(until); {
			grown := d.judge.Grown(h.LogID())
			if step = next(d.standingOf(h)); step != awaitPoll {
				break
			}
			clock.SleepOrWake(ctx, time.Until(until), grown)
		}
	}
	if step == askLog && m != nil && m.Fetch(ctx, h.Tree()) == nil {
		d.judge.Answered(h.LogID())
	}
	verdict := d.judge.Check(h.LogID(), h.Tree())
	if verdict == ledger.Conflicting { // A fork need not wait for its batch.
		d.judge.Publish(h)
	}
	if d.judged.add(finding{h, ending(job)}); verdict == ledger.Unresolved {
		<-ctx.Done()
	}
}

// sign publishes what must be public, and signs for the heads once three disks have them.
func (d *desk) sign(ctx context.Context, batch []finding) {
	heads := make([]head.Head, len(batch))
	for i, f := range batch {
		heads[i] = f.head
	}
	d.judge.Publish(heads...)
	findings, copies, now := make([]receipt.Finding, len(batch)), make([]feed.Entry, len(batch)), clock.Now().Unix()
	for i, h := range heads {
		f := receipt.Finding{Head: receipt.SubjectOf(h), Bridge: d.judge.BridgeOf(h)}
		if f.Bridge == nil {
			f.Evidence = d.evidenceAgainst(h)
			f.Held = f.Evidence == nil || !d.isOffBranch(h) || d.judge.Mirrors.IsOffPledge(h.LogID())
		}
		findings[i], copies[i] = f, feed.Entry{Key: entry.HeadKey(h), Time: now, Body: entry.Encode(h, f.Bridge)}
	}
	isNew, err := d.judge.Homes.Store(ctx, copies)
	for i, h := range heads {
		if isNew[i] && findings[i].Evidence == nil {
			d.judge.Tally(h)
		}
	}
	if err != nil {
		for _, f := range batch {
			f.end(receipt.Receipt{}, false)
		}
		return
	}
	give := func(i int, r receipt.Receipt) {
		d.receipts.Inc()
		batch[i].end(r, true)
	}
	var unproven []head.Head
	var waiting []int
	receipts := receipt.Issue(d.env.Self, d.env.Key, findings)
	for i, r := range receipts {
		if r.Bridge != nil {
			give(i, r)
		} else {
			unproven, waiting = append(unproven, heads[i]), append(waiting, i)
		}
	}
	// A receipt frees the head at its relay, so one that cannot be folded goes to other relays first.
	var left []receipt.Finding
	var leftAt []int
	for k, outcome := range d.deposits.Deposit(ctx, unproven) {
		switch i := waiting[k]; outcome {
		case home.Deposited:
			give(i, receipts[i])
		case home.NoRoom:
			findings[i].Undeposited = true
			left, leftAt = append(left, findings[i]), append(leftAt, i)
		case home.Unanswered:
			batch[i].end(receipt.Receipt{}, false)
		}
	}
	for k, r := range receipt.Issue(d.env.Self, d.env.Key, left) {
		give(leftAt[k], r)
	}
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
