package mirror

import (
	"cmp"
	"encoding/binary"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
)

const (
	// Up to manyLogs are polled together, so that their tips share a sync. Of more, the idle
	// ones share the polls that so many would get.
	manyLogs = 256
	// A log is idle once it has not grown for idleAfter. It is then still polled that often.
	idleAfter = time.Minute
)

// usualInterval is the time between the polls of a log that grows.
func (s *Set) usualInterval(log *head.Log) time.Duration { return cmp.Or(log.Poll, s.timing().Poll) }

func (m *Mirror) interval(log *head.Log) time.Duration {
	usual := m.set.usualInterval(log)
	if !m.isIdle.Load() || log.Poll > 0 {
		return usual
	}
	times := min((m.set.polled.Load()+manyLogs-1)/manyLogs, int64(idleAfter/usual))
	return usual * time.Duration(max(times, 1))
}

// noteIdle takes a log for idle from its first poll on, or a start would poll all at the full rate.
func (p *poller) noteIdle(polled head.Head, unfollowed error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := &p.served
	isStill := len(s.answers) == 1 || time.Since(s.grew) >= idleAfter
	p.isIdle.Store(isStill && unfollowed == nil && p.branch.contains(polled.Tree()) && s.elsewhere <= s.largest)
}

// offset spreads many logs over an interval, in the same way at every auditor.
func (m *Mirror) offset(interval time.Duration) time.Duration {
	if m.set.polled.Load() <= manyLogs {
		return 0
	}
	// Logs that are due in the same tenth of a second share a wake-up.
	return time.Duration(binary.BigEndian.Uint64(m.shelf.log[:]) % uint64(interval)).Truncate(time.Second / 10)
}

// untilTurn is the time to this auditor's first poll after a pause. The auditors' turns are spread
// evenly over the network's interval, even for a log with a longer one, so that all find much the same head.
func (m *Mirror) untilTurn(interval, pause time.Duration) time.Duration {
	s := m.set
	auditors, rank := s.env.Directory.Get().Auditors(), s.Turn()
	phase := min(interval, s.timing().Poll)/time.Duration(max(len(auditors), 1))*time.Duration(rank) + m.offset(interval)
	return pause + interval - time.Duration(clock.Now().Add(pause-phase).UnixNano())%interval
}

// Turn is this auditor's place in the order in which all poll a log.
func (s *Set) Turn() (rank int) {
	for _, node := range s.env.Directory.Get().Auditors() {
		if node.Name < s.env.Self {
			rank++
		}
	}
	return rank
}
