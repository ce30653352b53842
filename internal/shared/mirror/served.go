package mirror

import (
	"context"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/source"
)

// keptAnswers outlasts the wait for another auditor's hashes.
const keptAnswers = 4 * spreadPolls

// served is what the log has shown to this auditor's own polls. The tip may be ahead of it.
type served struct {
	// answers has the last few trees, and when each first came.
	answers []answer
	// onBranch is the largest size that Served has found.
	onBranch int64
	// largest is the largest size so far, which came at grew.
	largest int64
	grew    time.Time
	// last is when the log last answered, or else when the mirror was opened.
	last time.Time
	// elsewhere is the largest size that another auditor has polled.
	elsewhere int64
	// insisted is when a poll last asked again for that.
	insisted time.Time
}

type answer struct {
	tree head.Tree
	came time.Time
}

func (s *served) note(tree head.Tree) {
	if s.last = time.Now(); tree.N > s.largest || s.grew.IsZero() {
		s.largest, s.grew = tree.N, s.last
	}
	if !s.has(tree) {
		s.answers = append(s.answers[max(len(s.answers)+1-keptAnswers, 0):], answer{tree, s.last})
	}
}

func (s *served) has(tree head.Tree) bool {
	return slices.ContainsFunc(s.answers, func(a answer) bool { return a.tree == tree })
}

// WasServed reports whether the log has lately shown a tree to this auditor's poll.
func (m *Mirror) WasServed(tree head.Tree) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.served.has(tree)
}

// Served returns the largest size of the branch that the log showed to this auditor at least age
// ago. It reports false if the log has not answered for several intervals.
func (m *Mirror) Served(age time.Duration) (size int64, answering bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	s := &m.served
	for _, a := range s.answers {
		if a.tree.N > s.onBranch && time.Since(a.came) >= age && m.branch.contains(a.tree) {
			s.onBranch = a.tree.N
		}
	}
	return s.onBranch, time.Since(s.last) < m.Patience()
}

// IsAnswered reports whether the log has answered one of this auditor's last few polls.
func (m *Mirror) IsAnswered() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.served.answers) > 0 && time.Since(m.served.last) < m.Patience()
}

// StandsStill reports whether the log answers polls, and has shown no growth to those of several intervals.
// It is false while a pledge may lie above the tip.
func (m *Mirror) StandsStill() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, ahead := m.pledgeAhead(); ahead || !m.KnowsPledge() {
		return false
	}
	s := &m.served
	return !s.grew.IsZero() && s.last.Sub(s.grew) >= m.Patience() && time.Since(s.last) < m.Patience()
}

// Interval is the time between this auditor's polls.
func (m *Mirror) Interval() time.Duration {
	if log, listed := m.log(); listed {
		return m.interval(log)
	}
	return m.set.timing().Poll
}

// Patience is the time in which polls bring what a log shows to everyone.
func (m *Mirror) Patience() time.Duration { return spreadPolls * m.Interval() }

// IsRationed reports whether the log's rate limit is so low that it holds back the polls.
func (m *Mirror) IsRationed() bool {
	log, listed := m.log()
	return listed && m.source(log).PollGap() > m.set.timing().Poll
}

// Waiting is how long this auditor has kept to the pause that the log asked for last.
func (m *Mirror) Waiting() time.Duration {
	if log, listed := m.log(); listed {
		return m.source(log).Waiting()
	}
	return 0
}

// Expect says that the log has served a size to another auditor.
func (m *Mirror) Expect(size int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.served.elsewhere = max(m.served.elsewhere, size)
}

// latest asks for the log's head. Front ends that answer in turn can give every poll of one auditor
// to the stale one, so an auditor that others have left behind now and then asks again at once.
func (p *poller) latest(ctx context.Context, from *source.Source) (head.Head, error) {
	logs := p.set.env.Directory.Get().Logs()
	p.mu.Lock()
	before := p.served
	p.mu.Unlock()
	polled, err := from.Latest(ctx, logs)
	if err != nil {
		return polled, err
	}
	isStale := func() bool { return polled.Size() <= before.largest }
	insists := isStale() && before.elsewhere > before.largest && time.Since(before.insisted) >= p.Patience()
	for asked := 1; insists && isStale() && asked < source.FrontEnds; asked++ {
		if again, err := from.Latest(ctx, logs); err == nil {
			if again.Tree() != polled.Tree() {
				p.passOn(ctx, polled) // What looks stale may be a fork.
			}
			polled = again
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.served.note(polled.Tree())
	if insists {
		p.served.insisted = time.Now()
	}
	return polled, nil
}
