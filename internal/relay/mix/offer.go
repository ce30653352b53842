package mix

import (
	"context"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/timing"
	"keelstone.example/treepollen/internal/relay/backlog"
	"keelstone.example/treepollen/internal/shared/flow/runner"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// next gives the road the head whose turn it is. The backlog has only such as have had their crowd.
func (m *Mix) next(urgent bool, hasRoom func(head.LogID) bool) (runner.Pending, bool) {
	if !urgent && len(m.public) > 0 {
		return <-m.public, true
	}
	turn, ok := m.backlog.Next(urgent, hasRoom, m.env.Directory.Get().Carried())
	if !ok {
		return runner.Pending{}, false
	}
	switch {
	case turn.Head.IsZero() || m.isDone(turn.Head):
		m.backlog.End(turn)
	case clock.Now().UnixNano() < turn.WaitUntil && m.hooks.Waits(turn.Head):
		m.postpone(turn)
	default:
		return m.pendingOf(turn), true
	}
	return runner.Pending{}, true
}

// heirsPatience is how long inherited heads wait before they win their relay turns. Their owner may be dead.
const heirsPatience = time.Minute

// waiting leaves out bulk, so that a flood from a few addresses wins its relay no turns.
func (m *Mix) waiting() int {
	counts := m.backlog.Counts()
	if counts.Inherited > 0 && m.backlog.LongestWait(time.Now()) >= heirsPatience {
		counts.WaitingBulk -= counts.Inherited
	}
	return counts.Waiting - counts.WaitingBulk
}

func (m *Mix) postpone(turn backlog.Turn) {
	m.arrive(noClient, func(_ uint64, came time.Time) { m.backlog.Postpone(turn, came) })
}

func (m *Mix) pendingOf(turn backlog.Turn) runner.Pending {
	if turn.Came != 0 {
		timing.Offer.Took(turn.Came.Age())
	}
	offered := time.Now()
	return runner.Pending{
		Head: turn.Head,
		Done: func(r receipt.Receipt) {
			timing.Trip.Since(offered)
			m.receipts.Inc()
			m.hooks.Receipted(turn.Entry, r)
			m.backlog.End(turn)
		},
		Wanted: func() bool {
			done := m.isDone(turn.Head)
			if done {
				m.backlog.End(turn)
			}
			return !done
		},
	}
}

// HandOver takes public heads, which need no crowd, to the auditors. It returns once each has its receipt, or has lost its key.
func (m *Mix) HandOver(ctx context.Context, heads []head.Head) error {
	ended := make(chan struct{}, len(heads))
	for _, h := range heads {
		p := runner.Pending{Head: h, Done: func(receipt.Receipt) { ended <- struct{}{} }, Wanted: func() bool {
			wanted := m.isListed(h)
			if !wanted {
				ended <- struct{}{}
			}
			return wanted
		}}
		select {
		case m.public <- p:
			m.road.Wake()
		case <-ctx.Done():
		}
	}
	for range heads {
		select {
		case <-ended:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
