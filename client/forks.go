package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/api"
)

const reportPath = "/v1/evidence"

// Fork is verified evidence that a log has signed two histories.
type Fork struct {
	Evidence evidence.Evidence
	// Own is the client's head that the evidence is against. It is zero if the
	// client has only heard of the fork, or if its head has proved to be the public one.
	Own head.Head
}

// Forks returns the saved evidence that concerns the client: a piece for each of its own heads that
// conflicts, or else one for each log of which it was ever given a head with [Client.Add].
// Evidence stays when its log or key is no longer listed.
func (c *Client) Forks() []Fork {
	s := c.current()
	own, _ := s.sortForks()
	return own
}

// OtherForks returns the saved evidence against logs that are not in [Client.Forks].
func (c *Client) OtherForks() []Fork {
	s := c.current()
	_, others := s.sortForks()
	return others
}

func (s *state) sortForks() (own, others []Fork) {
	victim := map[string]bool{}
	for _, fork := range s.forks {
		victim[fork.Own.Origin()] = true
	}
	for _, fork := range s.forks {
		switch origin := fork.Evidence.Origin(); {
		case fork.Own.IsZero() && victim[origin]: // Its own piece says more.
		case victim[origin] || slices.Contains(s.used, origin):
			own = append(own, fork)
		default:
			others = append(others, fork)
		}
	}
	return own, others
}

// Err is the fork as an error that wraps [ErrConflict] or [ErrForked].
func (f Fork) Err() error {
	if f.Own.IsZero() {
		return fmt.Errorf("%w: %q", ErrForked, f.Evidence.Origin())
	}
	return fmt.Errorf("%w: %v", ErrConflict, f.Own)
}

func (s *state) distrustError(origin string) error {
	if log, known := s.logs.ByOrigin(origin); known && log.Distrusted {
		return fmt.Errorf("%w: %q", ErrDistrusted, origin)
	}
	return nil
}

// noteDistrust remembers the logs in use that a new edition distrusts. That is no news
// after their fork, unless a head is held, which Add may have just passed.
func (s *state) noteDistrust(old *state) {
	for _, origin := range s.used {
		hasHead := slices.ContainsFunc(s.held, func(h Held) bool { return h.Head.Origin() == origin })
		if old.distrustError(origin) == nil && s.distrustError(origin) != nil && (hasHead || !old.hasForked(origin)) {
			s.untold = union(s.untold, origin)
		}
	}
}

// noteNews remembers the logs in use of which a round has brought the first evidence. If the round
// is cut short and the log is then distrusted, only the state knows of the fork.
func (s *state) noteNews(news []Fork) {
	for _, fork := range news {
		if origin := fork.Evidence.Origin(); slices.Contains(s.used, origin) && !s.hasForked(origin) && s.distrustError(origin) == nil {
			s.untold = union(s.untold, origin)
		}
	}
}

func (s *state) hasForked(origin string) bool {
	return slices.ContainsFunc(s.forks, func(f Fork) bool { return f.Evidence.Origin() == origin })
}

// tell gives a round's alarms. What an edition has brought is told once, since a lasting error would stop
// a program for good. It counts as told only beside nothing worse, which is all that a program may look at.
func (s *state) tell() error {
	s.untold = slices.DeleteFunc(slices.Clone(s.untold), func(origin string) bool { return s.distrustError(origin) == nil })
	var distrusted []error
	for _, origin := range s.untold {
		distrusted = append(distrusted, s.distrustError(origin))
	}
	forkErr := s.forkError()
	if forkErr == nil {
		s.untold = nil
	}
	worse := errors.Join(forkErr, errors.Join(distrusted...))
	return errors.Join(worse, s.tellAside(worse != nil))
}

// forkError names each forked log once. Distrust ends a bystander's alarm, but not a victim's.
func (s *state) forkError() error {
	var all []error
	named := map[string]bool{}
	own, _ := s.sortForks()
	for _, fork := range own {
		if !named[fork.Evidence.Origin()] && (!fork.Own.IsZero() || s.distrustError(fork.Evidence.Origin()) == nil) {
			all, named[fork.Evidence.Origin()] = append(all, fork.Err()), true
		}
	}
	for _, aside := range s.forksAside {
		if origin := aside.origin(); !named[origin] && slices.Contains(s.used, origin) {
			all, named[origin] = append(all, fmt.Errorf("the state has evidence against %q that no known key verifies now", origin)), true
		}
	}
	return errors.Join(all...)
}

// accuses compares trees, since a log can sign one tree as many heads.
func (f Fork) accuses(h head.Head) bool {
	return !h.IsZero() && f.Own.Origin() == h.Origin() && f.Own.Tree() == h.Tree()
}

func (s *state) conflictError(h head.Head) error {
	for _, fork := range s.forks {
		if fork.accuses(h) {
			return fork.Err()
		}
	}
	return nil
}

// suspicionError spares a bystander's other heads. A program that stops at the error would never hand in a second fork.
func (s *state) suspicionError(h head.Head) error {
	for _, fork := range s.forks {
		wasLiedTo := !fork.Own.IsZero() && fork.Own.Origin() == h.Origin()
		if wasLiedTo || isSideOf(fork.Evidence, h) && !slices.Contains(s.public, treeName(h)) {
			return Fork{Evidence: fork.Evidence}.Err()
		}
	}
	return nil
}

func (s *state) wasLiedToBy(origin string) bool {
	return slices.ContainsFunc(s.forks, func(f Fork) bool { return !f.Own.IsZero() && f.Own.Origin() == origin })
}

func isSideOf(e evidence.Evidence, h head.Head) bool {
	pair := e.Heads()
	return e.Origin() == h.Origin() && (pair[0].Tree() == h.Tree() || pair[1].Tree() == h.Tree())
}

func treeName(h head.Head) string {
	return fmt.Sprintf("%s %d %v", h.Origin(), h.Size(), h.Tree().Hash)
}

// notePublic remembers a proven head if it is a side of saved evidence.
func (s *state) notePublic(h head.Head) {
	if slices.ContainsFunc(s.forks, func(f Fork) bool { return isSideOf(f.Evidence, h) }) {
		s.public = union(s.public, treeName(h))
	}
}

func (s *state) hasFork(origin string, own head.Head) bool {
	return slices.ContainsFunc(s.forks, func(f Fork) bool { return f.Own.ID() == own.ID() && f.Evidence.Origin() == origin })
}

// addFork keeps the first piece for each log, and the first for each own head.
func (s *state) addFork(fork Fork) {
	if !s.hasFork(fork.Evidence.Origin(), fork.Own) {
		s.forks = append(s.forks, fork)
	}
}

// acquit turns evidence against proven heads into news of their logs: a fork has
// two sides, and those heads are on the public one. It returns the other conflicts.
func (s *state) acquit(proven []head.Head) map[head.ID]*evidence.Evidence {
	conflicts, forks := map[head.ID]*evidence.Evidence{}, s.forks
	s.forks = nil
	for _, fork := range forks {
		if slices.ContainsFunc(proven, fork.accuses) {
			fork.Own = head.Head{}
		}
		conflicts[fork.Own.ID()] = &fork.Evidence
		s.addFork(fork)
	}
	return conflicts
}

// Report sends evidence to the auditor at a URL, which verifies and spreads it.
// No crowd hides the sender, so the client never does this by itself. A relay
// sends the head up anyway, once it has its crowd. r.URLs is not used.
func (r Relays) Report(ctx context.Context, auditor string, e evidence.Evidence) error {
	body, err := e.MarshalJSON()
	if err != nil {
		return err
	}
	status, data, err := r.request(ctx, auditor, reportPath, body)
	if err == nil && status/100 != 2 {
		err = rejection(status, data)
	} else if err == nil {
		err = api.CheckReported(data)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", auditor, err)
	}
	return nil
}
