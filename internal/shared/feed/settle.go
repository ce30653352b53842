package feed

import (
	"context"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/heartbeat"
)

const (
	// syncDelay lets the blocks of one reply share a sync.
	syncDelay = 20 * time.Millisecond
	// A new head is asked about settleTries times, and with the older ones from then on.
	settleTries                    = 8
	minReviewPause, maxReviewPause = 5 * time.Second, 30 * time.Second
	// Only one review in wideReviewEvery asks far along the ring, in case the nearest neighbours lie.
	wideReviewEvery = 8
)

// settler syncs a relay's new heads, vouches for them, and marks those that enough neighbours have too.
type settler struct {
	*Feed
	// tries counts the rounds since each new head came. overdue has the unsettled heads that are no longer new.
	tries       map[Key]int
	overdue     map[Key]bool
	idleReviews int
}

// newSettler vouches for the stored heads.
func newSettler(f *Feed) *settler {
	s := &settler{Feed: f, tries: map[Key]int{}, overdue: map[Key]bool{}}
	s.loadHeads()
	s.takeNews()
	return s
}

func (s *settler) run(ctx context.Context) {
	s.settling.Store(true)
	var round, review <-chan time.Time
	for {
		if round == nil && len(s.tries) > 0 {
			round = time.After(s.untilRound())
		}
		if review == nil && len(s.overdue) > 0 {
			review = time.After(min(minReviewPause*time.Duration(1+s.idleReviews), maxReviewPause))
		}
		select {
		case <-s.wrote:
			clock.Sleep(ctx, syncDelay)
			s.takeNews()
			markHeld(s, s.tries)
		case <-s.Heartbeat.Heard():
			markHeld(s, s.tries)
		case <-round:
			round = nil
			s.ask()
		case <-review:
			review = nil
			s.review()
		case <-ctx.Done():
			return
		}
	}
}

func (s *settler) takeNews() {
	for _, key := range s.vouchForNews() {
		if len(s.tries) < MaxKeys {
			s.tries[key] = 0
		} else {
			s.overdue[key] = true
		}
	}
}

// untilRound leaves the neighbours time to sync the heads that the same beat has brought them.
func (s *settler) untilRound() time.Duration {
	if s.Heartbeat.Load() == heartbeat.Busy {
		return clock.UntilPhase(minBeat, minBeat*2/5)
	}
	period := s.usualBeat()
	if s.mostTries() > 0 {
		period = min(period, heartbeat.Period)
	}
	return clock.UntilPhase(period, heartbeat.Lag)
}

func (s *settler) mostTries() (most int) {
	for _, tries := range s.tries {
		most = max(most, tries)
	}
	return most
}

// ask goes further along the ring, the longer a head has waited. The first round may come early, for a head from a busy neighbour.
func (s *settler) ask() {
	if len(s.tries) == 0 {
		return
	}
	if most := s.mostTries(); most > 1 {
		s.Heartbeat.Widen(most / 2)
	}
	if s.Heartbeat.Load() != heartbeat.Active { // Its beats are enough.
		s.Heartbeat.AskQuorum()
	}
	for key := range s.tries {
		if s.tries[key]++; s.tries[key] > settleTries {
			delete(s.tries, key)
			s.overdue[key] = true
		}
	}
}

// review goes by the answers to the review before. It is ever rarer while none settles: neighbours that started later have only the last few heads.
func (s *settler) review() {
	if s.idleReviews++; markHeld(s, s.overdue) {
		s.idleReviews = 0
	}
	if len(s.overdue) == 0 {
		return
	}
	if s.idleReviews%wideReviewEvery == 1 {
		s.Heartbeat.Widen(heartbeat.MostAsked)
	}
	s.Heartbeat.AskQuorum()
}

// markHeld settles and removes the waiting heads that have their copies, and reports whether there were any.
func markHeld[V any](s *settler, waiting map[Key]V) bool {
	var held []Key
	for key := range waiting {
		if s.Heartbeat.HadCopies(key.Short()) {
			held = append(held, key)
			delete(waiting, key)
		} else if !s.Heartbeat.Vouches(key.Short()) {
			delete(waiting, key)
		}
	}
	if len(held) == 0 {
		return false
	}
	s.syncIfNeeded() // Their blocks too, which show an auditor with an old disk what it lacks.
	s.Mark(&kv.Batch{}, Settled, held...)
	s.settled.Raise()
	return true
}

// NewlySettled is raised when heads have been marked Settled. It serves one listener.
func (f *Feed) NewlySettled() clock.Signal { return f.settled }
