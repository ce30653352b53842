package road

import (
	"context"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/auditor/judge"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/flow/runner"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/receipt"
)

const (
	// bulkOfLog bounds a log's heads in one bulk of all auditors together. So it can make each check 6,400 heads a second, under half a core.
	bulkOfLog = 12_800
	// maxParts keeps an auditor's part of that, in a large network, wide enough to empty a full line in a minute.
	maxParts = 80
)

// inquiries has the heads that wait for their logs. They hold no credit, so a slow log holds up no other.
type inquiries struct {
	env   host.Env
	judge *judge.Judge
	// ended takes a head about which the log has said all that it will for now.
	ended func(task, ledger.Verdict)
	// isBehind reports whether judged heads wait for the disks. New ones then keep their credit.
	isBehind        func() bool
	filled, started clock.Signal

	mu    sync.Mutex
	now   ticks
	lines map[head.LogID]*line
	// unstarted has the work that waits for run to give it a goroutine.
	unstarted []func(context.Context)
}

func newInquiries(env host.Env, j *judge.Judge, ended func(task, ledger.Verdict), isBehind func() bool) *inquiries {
	return &inquiries{
		env: env, judge: j, ended: ended, isBehind: isBehind,
		filled: clock.NewSignal(), started: clock.NewSignal(), lines: map[head.LogID]*line{},
	}
}

func (q *inquiries) add(job *runner.Job, first step) {
	h, subject := job.Head, receipt.SubjectOf(job.Head)
	q.mu.Lock()
	defer q.mu.Unlock()
	l := q.lines[h.LogID()]
	if l == nil {
		l = newLine()
		q.lines[h.LogID()] = l
	}
	i, isNew := l.join(h, subject, q.now)
	i.jobs, l.credited = append(i.jobs, job), append(l.credited, job)
	l.offers++
	if !q.isBehind() {
		l.returnCredit()
	}
	if isNew {
		q.advance(l, i, first)
	}
	q.filled.Raise()
}

// advance needs q.mu.
func (q *inquiries) advance(l *line, i *inquiry, to step) {
	l.advance(i, to)
	if to == awaitPoll {
		q.start(func(ctx context.Context) { q.awaitPoll(ctx, l, i) })
	}
	if first := l.nextToAsk(q.now); first != nil {
		q.start(func(ctx context.Context) {
			for i := first; i != nil && ctx.Err() == nil; {
				i = q.ask(ctx, l, i)
			}
		})
	}
}

// start needs q.mu.
func (q *inquiries) start(work func(context.Context)) {
	q.unstarted = append(q.unstarted, work)
	q.started.Raise()
}

func (q *inquiries) run(ctx context.Context) {
	var running sync.WaitGroup
	defer must.Wait(&running)
	running.Go(func() { q.keepTime(ctx) })
	for q.started.Wait(ctx, time.Hour) {
		q.mu.Lock()
		for _, work := range q.unstarted {
			running.Go(func() { work(ctx) })
		}
		q.unstarted = nil
		q.mu.Unlock()
	}
}

// keepTime ticks while there is any line.
func (q *inquiries) keepTime(ctx context.Context) {
	var pacer clock.Pacer
	lastBulk := time.Now()
	for q.filled.Wait(ctx, time.Hour) && clock.Sleep(ctx, tick) {
		pacer.Pace()
		isBulk := time.Since(lastBulk) >= bulkPause
		if isBulk {
			lastBulk = time.Now()
		}
		for _, i := range q.tick(isBulk) {
			q.end(i)
		}
	}
}

func (q *inquiries) tick(isBulk bool) (overdue []*inquiry) {
	part, isBehind := bulkOfLog/min(max(len(q.env.Directory.Get().Auditors()), 1), maxParts), q.isBehind()
	q.mu.Lock()
	defer q.mu.Unlock()
	q.now++
	for log, l := range q.lines {
		if !isBehind {
			l.returnCredit()
		}
		l.notePolls(q.judge.Served(log))
		overdue = append(overdue, l.giveUp(q.now, isBulk, part)...)
		if l.isIdle() {
			delete(q.lines, log)
		} else {
			q.filled.Raise()
		}
	}
	return overdue
}

// ask puts one question, and returns the next head to ask about. A question goes on after its head was given up:
// to break it off would cost a slow log its work and a connection, and it would be asked the same again.
func (q *inquiries) ask(ctx context.Context, l *line, i *inquiry) (next *inquiry) {
	h, answered := i.head, false
	m := q.judge.Mirrors.Of(h.LogID())
	if m != nil && m.Consult(ctx, h.Tree()) == nil {
		answered = true
		q.judge.Answered(h.LogID())
	}
	q.mu.Lock()
	l.endQuestion(answered, q.now)
	isLate := i.hasLeft()
	if answered && !isLate {
		l.leave(i)
	}
	i.step, next = conclude, l.nextToAsk(q.now)
	q.mu.Unlock()
	switch {
	case !answered:
	case !isLate:
		q.end(i)
	default:
		if bridge, known := m.BridgeFrom(h.Size()); known {
			m.Graft(bridge) // That decides the head, which is public by now.
		}
	}
	return next
}

func (q *inquiries) awaitPoll(ctx context.Context, l *line, i *inquiry) {
	if m := q.judge.Mirrors.Of(i.head.LogID()); m != nil {
		m.Hurry()
	}
	for {
		grown := q.judge.Grown(i.head.LogID())
		if s := standingOf(q.judge, i.head); next(s) != awaitPoll {
			q.polled(l, i, s)
			return
		}
		select {
		case <-grown:
		case <-i.left:
			return
		case <-ctx.Done():
			return
		}
	}
}

// polled takes a head that need not wait for a poll any more.
func (q *inquiries) polled(l *line, i *inquiry, s standing) {
	q.mu.Lock()
	ends := !i.hasLeft() && s.verdict != ledger.Unresolved
	if ends {
		l.leave(i)
	} else if !i.hasLeft() {
		q.advance(l, i, next(s))
	}
	q.mu.Unlock()
	if ends {
		q.end(i)
	}
}

// end is for a head that has left its line.
func (q *inquiries) end(i *inquiry) {
	verdict, bridge := q.judge.Examine(i.head)
	done := func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.lines[i.head.LogID()].offers--
	}
	for _, job := range i.jobs {
		q.ended(task{Job: job, bridge: bridge, done: done}, verdict)
	}
}
