package mirror

import (
	"context"
	"errors"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/source"
)

const (
	// A log that only ever asks for pauses is stalled after this many times the directory's Withholding.
	throttlePatience = 6
	// Polls that are only throttled show an error once no head has come for so long.
	quietPause = time.Minute
	// A stall is stored this many times in each Withholding.
	stallSaves = 10
)

// Health says how following a log is going.
type Health struct {
	// LastPoll is when the log last served a valid head. At a relay, it is when
	// an auditor last agreed with the branch.
	LastPoll time.Time
	// StalledSince is when the log began to serve a head without its hashes,
	// not counting the time in which this auditor did not run.
	StalledSince time.Time
	// Throttled says that the log asks this node to slow down: our problem, not
	// the log's. If that keeps the tip back for long, it becomes a stall.
	Throttled bool
	// Declined says that the log served a head which this auditor would not follow.
	Declined bool
	// Diverged says that it did so because the log's own hashes lead off the branch.
	Diverged bool
	// Err is what went wrong in the last poll, if anything.
	Err string
}

// stall is a polled size that the tip has not reached.
type stall struct {
	_    struct{} `cbor:",toarray"`
	Size int64
	// Lasted counts only what polls have seen, so that a node which was away blames no log for that.
	Lasted time.Duration
	// Failed is set once the log has done worse than ask for a pause.
	Failed bool
}

// Health reports on the polls of the log.
func (m *Mirror) Health() Health {
	log, listed := m.log()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.set.options.Auditor && (!listed || !m.set.polls(log)) {
		return Health{LastPoll: m.health.LastPoll}
	}
	health, lasted := m.health, m.stall.Lasted
	if health.Throttled { // A pause counts only once the log has refused again.
		lasted = max(lasted-m.client.Waiting(), 0)
	}
	if m.stall.Size > m.branch.size() && (m.stall.Failed || lasted >= throttlePatience*m.set.timing().Withholding) {
		health.StalledSince = clock.Now().Add(-lasted)
	}
	return health
}

// Offline reports whether this auditor hears neither the log nor any peer. The fault is then likely its own.
func (m *Mirror) Offline() bool {
	m.mu.Lock()
	silent := clock.Now().Sub(m.health.LastPoll) >= slowPoll
	m.mu.Unlock()
	return silent && m.set.options.CutOff != nil && m.set.options.CutOff()
}

func (m *Mirror) loadStall() {
	if data, ok := m.shelf.store.Get(m.shelf.key(kindStall)); ok {
		if saved, err := peer.Decode[stall](data); err == nil && saved.Lasted > 0 {
			m.stall = saved
		}
	}
}

// stallIsDue reports whether the stall is about to become withholding. The log gets a try then,
// however long this node meant to pause.
func (p *poller) stallIsDue() bool {
	left := p.set.timing().Withholding - p.stall.Lasted
	return p.stall.Failed && left >= 0 && left < time.Since(p.reported)+time.Second
}

// report records the outcome of a poll. polled is zero if no head came.
func (p *poller) report(ctx context.Context, polled head.Head, err error) {
	log, listed := p.log()
	if ctx.Err() != nil || !listed {
		return
	}
	p.mu.Lock()
	old, size, now := p.stall, p.branch.size(), time.Now()
	p.mu.Unlock()

	next := old
	switch {
	case size < old.Size && errors.Is(err, errPledgeUnread): // That says nothing of the log.
	// A stale answer does not end a stall: only reaching its head does.
	case size >= old.Size || isDeclined(err) || source.IsPruned(err):
		next = stall{}
	case !p.reported.IsZero() && (!polled.IsZero() || !p.Offline()):
		next.Lasted += min(now.Sub(p.reported), p.interval(log)+maxBackoff)
	}
	if p.reported.IsZero() {
		defer close(p.tried)
	}
	p.reported = now
	if !polled.IsZero() && polled.Size() > size && unserved(err) && !source.IsPruned(err) {
		if next.Size == 0 {
			next.Size = polled.Size()
		}
		next.Failed = next.Failed || !source.IsThrottled(err)
	}
	p.storeStall(old, next)

	p.mu.Lock()
	defer p.mu.Unlock()
	p.stall, p.health.Throttled, p.health.Err = next, source.IsThrottled(err), ""
	p.health.Declined, p.health.Diverged = isDeclined(err), errors.Is(err, errDiverged)
	if !polled.IsZero() {
		p.health.LastPoll = clock.Now()
		if err == nil && polled.Size() <= size {
			p.current = now
		}
	}
	isPause := polled.IsZero() && p.health.Throttled && clock.Now().Sub(p.health.LastPoll) < quietPause
	if err != nil && !isPause {
		p.health.Err = err.Error()
		p.logger.Debug("poll failed", "err", err)
	}
}

// storeStall makes a stall durable before it shows as withholding. A brief one costs no write.
func (m *Mirror) storeStall(old, next stall) {
	step := m.set.timing().Withholding / stallSaves
	var batch kv.Batch
	switch {
	// A stall of exactly the limit does not show yet, so it belongs to the step before.
	case (old.Lasted-1)/step == (next.Lasted-1)/step && (old.Failed == next.Failed || next.Lasted < step):
		return
	case next.Lasted < step:
		batch.Delete(m.shelf.key(kindStall))
	default:
		batch.Set(m.shelf.key(kindStall), peer.Encode(next))
	}
	m.shelf.store.WriteSync(&batch)
}
