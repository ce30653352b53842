package library

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/heartbeat"
	"keelstone.example/treepollen/internal/shared/home"
)

const (
	// For headStart a starting relay fetches also the pages that are safe elsewhere. The newest answer for most heads.
	headStart = 2 * time.Second
	// It waits up to patience for silent relays, who may be gone for good. The almanac only saves work.
	patience = 30 * time.Minute
	// Contents that have not come for followLimit, though auditors are in reach, are a problem.
	followLimit = 10 * time.Minute
)

// restore makes the relay ready once it would be safe to replace the next one's disk. Any disk may be new.
func (s *stock) restore(ctx context.Context, heard source) {
	if s.Restored() || s.shelf.awaitChecked(ctx) != nil {
		return
	}
	s.plan(s.planned, false) // The check may have found damage.
	if len(s.missing) > 0 {
		s.heartbeat.Ask()
		s.fetcher.Pardon()
	}
	s.isWaiting = heard == fromNobody
	began := time.Now()
	for _, it := range s.missing {
		if time.Since(began) > longestPause || ctx.Err() != nil { // The contents may have changed.
			return
		}
		if !s.isSought(it) || time.Since(began) > headStart && s.isSafeElsewhere(it) {
			continue
		}
		switch err := s.fetch(ctx, it, busyShare); {
		case err == nil:
			s.waitingSince = time.Now()
		case errors.Is(err, almanac.ErrUnanswered), errors.Is(err, errNoRoom) && !s.isSafeElsewhere(it):
			s.isWaiting = true
		}
	}
	s.restored.Store(!s.isWaiting || time.Since(s.waitingSince) > patience)
}

// isSafeElsewhere reports whether as many neighbours have a page as its editor gave it to.
func (s *stock) isSafeElsewhere(it item) bool {
	return len(s.heartbeat.Holders(heartbeat.PageKey(it.Digest))) >= home.Copies+s.planned.Sizing().F
}

func (s *stock) describeProblem() string {
	switch {
	case !s.Restored() && s.isWaiting:
		return "pages of the almanac may be missing: the relays that have them do not answer, or this disk has no room"
	case s.followError != nil && time.Since(s.followed) > followLimit:
		return fmt.Sprintf("no auditor gives the contents of the almanac, so more heads go up: %v", s.followError)
	}
	return ""
}
