package feed

import (
	"context"
	"time"

	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/directory"
)

const (
	// auditorSilence is how long a relay waits for any auditor before it believes other relays. Or
	// else each relay would stamp every head again, and run out of quota.
	auditorSilence = 2 * time.Minute
	// standIns is how many other auditors a relay asks at a time, in place of its steady ones.
	standIns = 2
)

// isHearsay reports whether a peer's entries need an auditor's word too. A liar can stamp a
// fork with a quota that it has spent only at the auditors, and that copy must not keep honest
// relays from publishing the fork.
func (f *Feed) isHearsay(from string) bool {
	if f.isAuditor(from) || f.isAuditor(f.env.Self) || len(f.env.Directory.Get().Auditors()) == 0 {
		return false
	}
	return clock.Now().Sub(f.started)-time.Duration(f.auditorAnswered.Load()) < auditorSilence
}

func (f *Feed) noteAnswer(from string) {
	if f.isAuditor(from) {
		f.auditorAnswered.Store(int64(clock.Now().Sub(f.started)))
	}
}

// auditorsInTouch names the steady auditors that answer, if this node is a relay.
func (f *Feed) auditorsInTouch() (names []string) {
	if f.isAuditor(f.env.Self) {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for name, health := range f.health {
		if health.Connected && f.isAuditor(name) {
			names = append(names, name)
		}
	}
	return names
}

// splitHearsay parts the keys of Hearsay from the rest.
func (f *Feed) splitHearsay(keys []Key) (hearsay, rest []Key) {
	for _, key := range keys {
		if record, _ := f.Get(key); record.Marks&Hearsay != 0 {
			hearsay = append(hearsay, key)
		} else {
			rest = append(rest, key)
		}
	}
	return hearsay, rest
}

// confirmed returns the keys that an auditor has. What one auditor has, all the others take.
func (s *settler) confirmed(ctx context.Context, keys []Key) []Key {
	if len(keys) == 0 || len(s.env.Directory.Get().Auditors()) == 0 {
		return keys
	}
	auditors := s.auditorsInTouch()
	if len(auditors) == 0 {
		auditors = s.liveAfter(directory.Auditor, standIns, 1)
	}
	return s.heldBy(ctx, auditors, 1, keys)
}

func (f *Feed) isAuditor(name string) bool {
	node, _ := f.env.Directory.Get().Node(name)
	return node.Role == directory.Auditor
}
