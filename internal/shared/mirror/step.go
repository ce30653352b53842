package mirror

import (
	"context"
	"errors"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
)

// Auditors poll in turn, so each finds a slowly polled log at another size. If each stayed there
// until its next turn, they would cosign different heads, and none would get a quorum.

// othersPoll is a size that the log has served to another auditor.
type othersPoll struct {
	auditor string
	size    int64
}

// PolledBy has the mirror follow the auditor that polled h, if the log's interval is longer than
// the network's. It begins no branch.
func (m *Mirror) PolledBy(auditor string, h head.Head) {
	s, log := m.set, h.Log()
	tip, begun := m.Tip()
	if begun && tip.Size() < h.Size() && s.polls(log) && s.interval(log) > s.timing().Poll && auditor != s.env.Self && s.isAuditor(auditor) {
		m.ahead.Store(&othersPoll{auditor, h.Size()})
		m.overtaken.Raise()
	}
}

// keepStep takes the hashes from that auditor, not from the log. It tries the same one a few
// times: without tiles, that one may first have to learn where this tip lies.
func (m *Mirror) keepStep(ctx context.Context) {
	for {
		select {
		case <-m.overtaken:
		case <-ctx.Done():
			return
		}
		poll := m.ahead.Load()
		for tries := 0; tries < spreadPolls && m.reached() < poll.size; tries++ {
			if _, err := m.set.ask(peer.Brief(ctx), poll.auditor, []*Mirror{m}, false); err != nil && m.ahead.Load() != poll && !errors.Is(err, errUnlinked) {
				break // A later poll names an auditor that may answer.
			}
			if m.reached() < poll.size && !clock.Sleep(ctx, m.set.timing().Poll) {
				return
			}
		}
	}
}
