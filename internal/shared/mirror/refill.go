package mirror

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
)

// linkWait is how long a peer's hashes may fail to hang from this node's. Two tips of one branch
// share hashes within a few polls, and those of two branches may never.
const linkWait = 10 * time.Second

// firstPollWait is how long a start leaves it to the log to move the tip, before another auditor may.
// It leaves it longer to begin a branch.
const firstPollWait, firstTipWait = 3 * time.Second, 10 * time.Second

// Refiller lets a starting auditor take at once, and know that it has, what Run copies at leisure.
type Refiller struct {
	Archives *Archives

	set     *Set
	started time.Time
	// tipsDue counts from its first call.
	tipsDue func() time.Time
	// turns keeps two peers from sending the same hashes.
	turns sync.Map // *Mirror → chan struct{}
}

// NewRefiller makes the Refiller of an auditor's mirrors.
func NewRefiller(s *Set) *Refiller {
	tipsDue := sync.OnceValue(func() time.Time { return time.Now().Add(firstTipWait) })
	return &Refiller{set: s, started: time.Now(), tipsDue: tipsDue, Archives: &Archives{set: s, trades: map[head.LogID]map[string]trade{}}}
}

// From returns once this auditor has the hashes that another can give it, with or without the
// crumbs. No log can hold it up for long. A relay has only its archives to give.
func (r *Refiller) From(ctx context.Context, source string, crumbs bool) error {
	s := r.set
	for _, m := range s.allKept() { // Each change of auditors comes by here.
		m.mu.Lock()
		m.noteLegacy()
		m.mu.Unlock()
	}
	if !s.isAuditor(source) {
		for _, m := range s.allKept() {
			m.awaitPledge(ctx)
		}
		return r.Archives.Trade(ctx, source)
	}
	for _, m := range s.all() {
		if log, listed := m.log(); listed && s.polls(log) {
			clock.SleepOrWake(ctx, time.Until(r.pollDue(ctx, m)), m.tried)
		}
	}
	for behind := s.allKept(); len(behind) > 0; {
		moved, err := s.ask(ctx, source, behind, false)
		if err != nil && !errors.Is(err, errUnlinked) {
			return err
		}
		// One reply may not have room for every log.
		if behind = slices.DeleteFunc(behind, func(m *Mirror) bool { _, begun := m.Tip(); return begun }); !moved {
			break
		}
	}
	for left, until := s.allKept(), time.Now().Add(linkWait); len(left) > 0; {
		var unlinked []*Mirror
		for _, m := range left {
			if err := r.refill(ctx, m, source, crumbs); errors.Is(err, errUnlinked) {
				unlinked = append(unlinked, m)
			} else if err != nil {
				return err
			}
		}
		if left = unlinked; len(left) > 0 && (time.Now().After(until) || !clock.Sleep(ctx, followEvery)) {
			break
		}
	}
	return ctx.Err()
}

// pollDue is when a mirror's first poll has had its time. Without a tip, that begins only once the pledge is read.
func (r *Refiller) pollDue(ctx context.Context, m *Mirror) time.Time {
	if m.awaitPledge(ctx); m.hasBegun() {
		return r.started.Add(firstPollWait)
	}
	return r.tipsDue()
}

func (r *Refiller) refill(ctx context.Context, m *Mirror, source string, crumbs bool) error {
	stored, _ := r.turns.LoadOrStore(m, make(chan struct{}, 1))
	turn, _ := stored.(chan struct{})
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for shrank := true; shrank; {
		var err error
		if shrank, err = m.copyPage(ctx, source); err != nil {
			return err
		}
	}
	if _, begun := m.Tip(); !begun || !crumbs {
		return nil
	}
	if err := m.copyCrumbs(ctx, source); err != nil {
		return err
	}
	var done kv.Batch
	done.Delete(m.shelf.key(kindVisit, []byte(source)))
	m.shelf.store.Write(&done)
	return nil
}
