package road

import (
	"context"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/auditor/judge"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/flow/runner"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/mirror"
	"keelstone.example/treepollen/internal/shared/source"
)

const (
	// inquiriesOfLog bounds the heads that wait for one log, in the whole network. One that becomes public as unresolved
	// keeps its place for logTime, so a log can make every auditor verify 6,400 heads a second, about half a core.
	inquiriesOfLog = 12_800
	// maxParts keeps an auditor's part in a large network wide enough for the time that a log takes.
	maxParts = 80
	// maxLate is well above the requests that may be open with a log, so the questions beyond it have mostly sent none.
	maxLate = 256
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
	bridge  *mirror.Bridge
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

func standingOf(j *judge.Judge, h head.Head) standing {
	var s standing
	s.verdict, s.bridge = j.Examine(h)
	if m := j.Mirrors.Of(h.LogID()); m != nil && s.verdict == ledger.Unresolved {
		tip, _ := m.Tip()
		s.public, s.asked, s.ahead = j.IsStuck(h), judge.IsAsked(h.Log()), h.Size() > tip.Size()
	}
	return s
}

// inquiries has the heads that wait for their logs. They hold no credit, so a slow log holds up no other.
type inquiries struct {
	judge     *judge.Judge
	directory *directory.Live
	// ended takes a head about which the log has said all that it will for now.
	ended     func(task, ledger.Verdict)
	log, poll patience
	stirred   clock.Signal

	mu      sync.Mutex
	waiting map[head.LogID][]*runner.Job
	open    map[head.LogID]int
	// late counts the questions that go on though their heads wait no longer.
	late map[head.LogID]int
}

func newInquiries(j *judge.Judge, d *directory.Live, ended func(task, ledger.Verdict)) *inquiries {
	return &inquiries{
		judge: j, directory: d, ended: ended, log: patience{length: logTime}, poll: patience{length: pollTime},
		stirred: clock.NewSignal(), waiting: map[head.LogID][]*runner.Job{}, open: map[head.LogID]int{}, late: map[head.LogID]int{},
	}
}

func (q *inquiries) add(job *runner.Job) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting[job.Head.LogID()] = append(q.waiting[job.Head.LogID()], job)
	q.stirred.Raise()
}

func (q *inquiries) run(ctx context.Context) {
	var running sync.WaitGroup
	defer must.Wait(&running)
	for q.stirred.Wait(ctx, time.Hour) {
		for _, job := range q.admit() {
			job.Release()
			running.Go(func() { q.inquire(ctx, job) })
		}
	}
}

func (q *inquiries) admit() (jobs []*runner.Job) {
	part := inquiriesOfLog / min(max(len(q.directory.Get().Auditors()), 1), maxParts)
	q.mu.Lock()
	defer q.mu.Unlock()
	for log, waiting := range q.waiting {
		n := min(max(part-q.open[log], 0), len(waiting))
		jobs, q.open[log], q.waiting[log] = append(jobs, waiting[:n]...), q.open[log]+n, waiting[n:]
		if n == len(waiting) {
			delete(q.waiting, log)
		}
	}
	return jobs
}

func (q *inquiries) leave(log head.LogID) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.open[log]--
	q.stirred.Raise()
}

// inquire learns what it can about a head in good time: "held" never waits long for the log.
func (q *inquiries) inquire(life context.Context, job *runner.Job) {
	h, over := job.Head, q.log.begin()
	if m := q.judge.Mirrors.Of(h.LogID()); m != nil {
		tip, _ := m.Tip()
		step := next(standing{asked: judge.IsAsked(h.Log()), ahead: h.Size() > tip.Size()})
		if step == awaitPoll {
			m.Hurry()
			step = q.awaitPoll(life, h)
		}
		if step == askLog {
			q.ask(life, over, m, job)
			return
		}
	}
	if life.Err() == nil {
		q.end(over, job)
	}
}

// ask ends a head's wait at the log's answer, or once it is over. The question then goes on: to
// break it off would cost a slow log its work and a connection, and it would be asked the same again.
func (q *inquiries) ask(life, over context.Context, m *mirror.Mirror, job *runner.Job) {
	h := job.Head
	ctx, cancel := context.WithCancel(life)
	defer cancel()
	counted := make(chan struct{})
	isInTime := context.AfterFunc(over, func() {
		defer close(counted)
		if q.end(over, job); q.countLate(h.LogID(), 1) > maxLate {
			cancel()
		}
	})
	err := m.Consult(source.InBulk(ctx), h.Tree())
	if err == nil {
		q.judge.Answered(h.LogID())
	}
	if isInTime() {
		if life.Err() == nil {
			q.end(over, job)
		}
		return
	}
	<-counted
	q.countLate(h.LogID(), -1)
	if bridge, known := m.BridgeFrom(h.Size()); known {
		m.Graft(bridge) // That decides the head, which is public by now.
	}
}

func (q *inquiries) countLate(log head.LogID, change int) int {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.late[log] += change
	return q.late[log]
}

func (q *inquiries) end(over context.Context, job *runner.Job) {
	h := job.Head
	verdict, bridge := q.judge.Examine(h)
	t := task{Job: job, bridge: bridge, begun: func() { q.leave(h.LogID()) }}
	if leave := t.begun; verdict == ledger.Unresolved {
		t.begun = func() { context.AfterFunc(over, leave) }
	}
	q.ended(t, verdict)
}

func (q *inquiries) awaitPoll(ctx context.Context, h head.Head) step {
	for over := q.poll.begin().Done(); ; {
		grown := q.judge.Grown(h.LogID())
		if step := next(standingOf(q.judge, h)); step != awaitPoll {
			return step
		}
		select {
		case <-grown:
		case <-over:
			return conclude
		case <-ctx.Done():
			return conclude
		}
	}
}
