package road

import (
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/flow/runner"
)

// ticks measure a wait. Each lets all other work go first. A node that is paused or short of CPU gets fewer of them,
// so it does not take its own delay for the log's.
type ticks int

const (
	tick = 50 * time.Millisecond
	// pollTime is how long a head that is ahead of the tip waits for a poll.
	pollTime = ticks(700 * time.Millisecond / tick)
	// newsTime is how long the word of another auditor's poll takes, beyond the head's own way up.
	newsTime = 250 * time.Millisecond
	// silentTime is how long a head waits for a log that answers no question.
	silentTime = ticks(2 * time.Second / tick)
	// turnTime is how long it waits for one that answers others. With bulkPause it stays under the time after which a relay offers the head again.
	turnTime = ticks(5 * time.Second / tick)
	// bulkPause makes few and large blocks and deposits of a flood of unresolved heads.
	bulkPause = 2 * time.Second

	// placesOfLog bounds the offers that have given their credit back, and have no receipt yet.
	placesOfLog = 4096
	// maxAsking bounds the questions that are open with one log. Each may need its own connection,
	// so without it a log would get more of them the slower it is.
	maxAsking = 64
	// Up to maxLate heads that were given up are still asked about, once no other waits. The judge's review takes the rest.
	maxLate = 256
	// Unresolved heads go at once within a burst of promptBurst, and promptRate for each bulkPause.
	promptBurst, promptRate = 256, 8
)

// inquiry is one head that waits for its log, with all its offers.
type inquiry struct {
	head    head.Head
	subject head.ID
	jobs    []*runner.Job
	came    ticks
	step    step
	// left is closed when the head leaves its line.
	left chan struct{}
}

func (i *inquiry) hasLeft() bool {
	select {
	case <-i.left:
		return true
	default:
		return false
	}
}

// line has one log's inquiries, and decides which is asked and which is given up. It has no I/O, clock or lock.
type line struct {
	bySubject map[head.ID]*inquiry
	// all and unasked have the oldest first. Both may still list heads that have left.
	all, unasked []*inquiry
	asking       int
	// heard is when the log last answered a question, or was asked after a time with none open.
	heard ticks
	// served is the largest size that any auditor has polled. A larger head waits spared ticks less: some poll would have shown it by then.
	served int64
	spared ticks
	// lately counts the heads that have left unresolved, less promptRate for each bulk.
	lately int

	// offers counts the jobs that have come and not ended. credited has the last of them, which still hold their credit.
	offers   int
	credited []*runner.Job
}

func newLine() *line { return &line{bySubject: map[head.ID]*inquiry{}} }

// join returns a head's inquiry. A repeated offer shares the first one's.
func (l *line) join(h head.Head, subject head.ID, now ticks) (i *inquiry, isNew bool) {
	if i := l.bySubject[subject]; i != nil {
		return i, false
	}
	i = &inquiry{head: h, subject: subject, came: now, left: make(chan struct{})}
	l.bySubject[subject], l.all = i, append(l.all, i)
	return i, true
}

func (l *line) returnCredit() {
	for len(l.credited) > 0 && l.offers-len(l.credited) < placesOfLog {
		l.credited[0].Release()
		l.credited[0], l.credited = nil, l.credited[1:]
	}
}

func (l *line) advance(i *inquiry, to step) {
	i.step = to
	if to == askLog {
		l.unasked = append(l.unasked, i)
	}
}

// nextToAsk takes the newest head, or returns nil. At a log that cannot keep up, the oldest would be given up before its answer came.
func (l *line) nextToAsk(now ticks) *inquiry {
	last := len(l.unasked) - 1
	if last < 0 || l.asking == maxAsking {
		return nil
	}
	if l.asking == 0 {
		l.heard = now
	}
	l.asking++
	i := l.unasked[last]
	l.unasked = slices.Delete(l.unasked, last, last+1)
	return i
}

// endQuestion frees a place among the open questions.
func (l *line) endQuestion(answered bool, now ticks) {
	l.asking--
	if answered {
		l.heard = now
	}
}

func (l *line) leave(i *inquiry) {
	delete(l.bySubject, i.subject)
	close(i.left)
}

// notePolls takes the largest size that the log has served, and the time between two auditors' turns.
func (l *line) notePolls(served int64, every time.Duration) {
	l.served, l.spared = served, max(pollTime-ticks((every+newsTime)/tick), 0)
}

func (l *line) isOverdue(i *inquiry, now ticks) bool {
	switch waited := now - i.came; i.step {
	case conclude:
		return true
	case awaitPoll:
		return waited >= pollTime || i.head.Size() > l.served && waited >= pollTime-l.spared
	default:
		return waited >= turnTime || waited >= silentTime && now-l.heard >= silentTime
	}
}

// giveUp takes out the heads that have waited long enough, the oldest first. Call it at each tick.
// While there are few they go at once, and else in a bulk.
func (l *line) giveUp(now ticks, isBulk bool, most int) (overdue []*inquiry) {
	if !isBulk && l.lately >= promptBurst {
		return nil
	}
	for _, i := range l.all {
		if len(overdue) < most && !i.hasLeft() && l.isOverdue(i, now) {
			l.leave(i)
			overdue = append(overdue, i)
		}
	}
	l.all = slices.DeleteFunc(l.all, (*inquiry).hasLeft)
	for len(l.unasked) > maxLate && l.unasked[0].hasLeft() {
		l.unasked[0], l.unasked = nil, l.unasked[1:]
	}
	if isBulk {
		l.lately = max(l.lately-promptRate, 0)
	}
	l.lately = min(l.lately+len(overdue), promptBurst+promptRate)
	return overdue
}

// isIdle reports whether the line can be forgotten.
func (l *line) isIdle() bool {
	return l.offers == 0 && l.asking == 0 && l.lately == 0 && len(l.credited) == 0
}
