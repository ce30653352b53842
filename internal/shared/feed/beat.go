package feed

import (
	"context"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/heartbeat"
)

// Heads come down to all relays together, on a beat, and cost each one reply, one sync and one round
// of questions to its neighbours. Anything else is urgent, and goes at once.
const (
	minBeat = 250 * time.Millisecond
	maxBeat = 2 * time.Second
	// backupBeats is how many beats a relay's other auditors keep the heads back that its first one brings.
	backupBeats = 3
)

func isUrgent(entries []Entry) bool {
	return slices.ContainsFunc(entries, func(e Entry) bool { return e.Key[0] != kindHead && e.Key[0] != kindPolled })
}

func (f *Feed) usualBeat() time.Duration {
	return min(max(f.env.Directory.Get().Timing().Poll, minBeat), maxBeat)
}

// beat is shorter at a relay that has clients, and at its neighbours: a head that clients bring before it is settled must be sealed.
func (f *Feed) beat() time.Duration {
	if f.Heartbeat == nil {
		return f.usualBeat()
	}
	switch f.Heartbeat.HighestLoad() {
	case heartbeat.Busy:
		return minBeat
	case heartbeat.Active:
		return min(f.usualBeat(), heartbeat.Period)
	default:
		return f.usualBeat()
	}
}

// beatFor is a relay's Want.Beat for an auditor. While living auditors miss each other, any head may be one that they need.
func (f *Feed) beatFor(auditor string) time.Duration {
	if !f.ready.isDone() || f.searching() && f.mayBeCut() {
		return 0
	}
	beat, backup := f.beat(), backupBeats*f.usualBeat()
	f.mu.Lock()
	defer f.mu.Unlock()
	if l := f.links[f.firstAuditor]; auditor != f.firstAuditor && l != nil && l.Connected && l.ready && clock.Now().Sub(l.brought) < backup {
		return backup
	}
	return beat
}

// callPull asks again, for an answer at once, if clients come while the poll is held for a slower beat.
// They would bring that beat's heads before the relay has them.
func (f *Feed) callPull(ctx context.Context, name string, want Want) (Page, error) {
	if f.Heartbeat == nil || !want.Wait || want.Beat <= minBeat || want.Beat > f.usualBeat() {
		return call(ctx, f, name, Pull, want)
	}
	held, cancel := context.WithCancel(ctx)
	defer cancel()
	stop := f.Heartbeat.AfterRise(func() {
		if f.beat() < want.Beat {
			cancel()
		}
	})
	defer stop()
	page, err := call(held, f, name, Pull, want)
	if err == nil || held.Err() == nil || ctx.Err() != nil {
		return page, err
	}
	want.Wait, want.Base, want.Have = false, 0, f.vectorFor(name, want) // The first call may or may not have arrived.
	return call(ctx, f, name, Pull, want)
}

// hold keeps a poll waiting until it has something to bring, and for that thing's beat.
func (f *Feed) hold(ctx context.Context, want Want, signer Signer, wake, newDirectory <-chan struct{}) {
	limit := minHold + clock.UntilPhase(holdTime, -minHold)
	if want.Beat > 0 {
		limit = clock.UntilBeat(maxBeat) + (backupBeats-1)*maxBeat
	}
	end := time.NewTimer(limit)
	defer end.Stop()
	await := func(news <-chan struct{}, beat <-chan time.Time) bool {
		select {
		case <-news:
			return true
		case <-beat:
		case <-wake:
		case <-newDirectory:
		case <-end.C:
		case <-ctx.Done():
		}
		return false
	}
	lack := f.shelf.lackOf(want.Have, want.Lane, signer)
	if len(lack.keys) == 0 {
		if !await(lack.news, nil) {
			return
		}
		lack = f.shelf.lackOf(want.Have, want.Lane, signer)
	}
	if want.Beat > 0 && !lack.urgent && !lack.More {
		await(lack.urgentNews, time.After(clock.UntilBeat(want.Beat)))
	}
}
