package feed

import (
	"context"
	"errors"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/clock"
)

// Sweeps of several peers split missing keys between them. One waits this long
// for another's fetch before it asks its own peer too.
const (
	sharingPause = 50 * time.Millisecond
	sharingLimit = 20
)

// obtain offers the sink every one of keys that this node lacks.
func (s *sweeper) obtain(ctx context.Context, keys []Key) error {
	held := func(key Key) bool {
		s.pace()
		return !s.lacks(key)
	}
	for waits := 0; len(keys) > 0; {
		var mine []Key
		if mine, keys = s.claim(keys, waits >= sharingLimit); len(mine) == 0 {
			if waits++; !clock.Sleep(ctx, sharingPause) {
				return ctx.Err()
			}
			continue
		}
		err := s.fetchAll(ctx, slices.DeleteFunc(slices.Clone(mine), held))
		s.release(mine)
		// The wait holds no claim, so other peers can give these keys meanwhile.
		if err == nil {
			err = s.missing.Wait(ctx, s.name, s.ungiven)
		}
		if s.ungiven = 0; err != nil {
			return err
		}
	}
	return nil
}

// pace lets a relay's clients in between look-ups, unless it has a backlog to get through.
func (s *sweeper) pace() {
	if !s.options.Thorough && time.Now().After(s.hurryUntil) {
		s.pacer.Pace()
	}
}

func (f *Feed) claim(keys []Key, insist bool) (mine, rest []Key) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, key := range keys {
		if len(mine) < MaxEntries && (insist || !f.fetching[key]) {
			f.fetching[key] = true
			mine = append(mine, key)
		} else {
			rest = append(rest, key)
		}
	}
	return mine, rest
}

func (f *Feed) release(keys []Key) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, key := range keys {
		delete(f.fetching, key)
	}
}

func (s *sweeper) fetchAll(ctx context.Context, keys []Key) error {
	for len(keys) > 0 {
		page, err := read(ctx, s.Feed, s.name, Fetch, keys)
		if err != nil {
			return err
		}
		cost := max(len(page.Entries), len(keys))
		if err := errors.Join(s.fetched.Wait(ctx, s.name, cost), s.backlog.WaitN(ctx, len(page.Entries))); err != nil {
			return err
		}
		delivery := Delivery{From: s.name, Entries: page.Entries}
		if s.CaughtUp != 0 {
			delivery.Since = time.Unix(s.CaughtUp, 0)
		}
		old := s.isOld(keys[0])
		if old {
			err = s.deliverFlood(delivery)
		} else {
			err = s.deliver(delivery)
		}
		if err != nil {
			return err
		}
		s.noteDeclined(page.Entries)
		if !page.More || len(page.Entries) == 0 {
			s.ungiven += max(len(keys)-len(page.Entries), 0)
		}
		if len(page.Entries) == 0 {
			return nil
		}
		last := page.Entries[len(page.Entries)-1]
		if now := clock.Now(); !old && now.Sub(time.Unix(last.Time, 0)) > overdue && !s.lacks(last.Key) {
			s.lastOverdue = now
		}
		i := slices.Index(keys, last.Key)
		if !page.More || i < 0 {
			break
		}
		keys = keys[i+1:]
	}
	return nil
}
