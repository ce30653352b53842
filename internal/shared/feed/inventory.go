package feed

import (
	"context"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
)

// The settler's calls tell a relay which entries its neighbours have. A survey asks about the rest, as after
// a restart of either. What it asks follows from the feed alone, so it shows nobody what a client has brought.
const (
	// Each survey begins with the last latestAsked entries, which may have reached the neighbour since.
	latestAsked = 64
	surveyPause = 2 * time.Second
	// Older ones are asked about at one neighbour at a time. A step is followed by a rest of
	// stepRest times its length, so that a slow link stays free for parcels.
	surveyStep   = 256
	stepRest     = 4
	minStepPause = 250 * time.Millisecond
	// A neighbour that lacked some may have been catching up, so all are asked about again, ever more rarely.
	firstRepeat, rarestRepeat = 10 * time.Second, 10 * time.Minute
)

// positions is a set of places in this node's feed.
type positions map[uint64]uint64

func (p positions) add(position uint64)      { p[position/64] |= 1 << (position % 64) }
func (p positions) remove(position uint64)   { p[position/64] &^= 1 << (position % 64) }
func (p positions) has(position uint64) bool { return p[position/64]>>(position%64)&1 != 0 }

// An inventory is what one neighbour has confirmed, and not dropped by its tenure. It needs recounter.mu.
type inventory struct {
	tenure Tenure
	held   positions
	// heard is the last recount that began before a call which the neighbour has answered.
	heard uint64
	// settledAt is when the settler last had an answer from it.
	settledAt time.Time

	surveying  bool
	surveyedAt time.Time
	// All up to surveyed has been asked about, and all between unasked and surveyTop.
	surveyed, unasked, surveyTop uint64
	// lacked is set if an older entry has been denied since the last repeat.
	lacked      bool
	repeatPause time.Duration
	repeatedAt  time.Time
}

// ask is the one way to a neighbour's inventory. It reports whether that has taken the answer in.
func (c *recounter) ask(ctx context.Context, name string, keys []Key) (held []bool, noted bool) {
	c.mu.Lock()
	q, latest := Inquiry{Keys: keys}, c.latest
	if has := c.inventories[name]; has != nil {
		q.Known = has.tenure
	}
	c.mu.Unlock()
	reply, err := StillHolds.Call(ctx, c.env.Net, name, q)
	if err != nil || len(reply.Held) != len(keys) || len(reply.Dropped) > maxDropped || len(reply.Dropped) > 0 && c.charge(ctx, name, keyCost*len(reply.Dropped)) != nil {
		return nil, false
	}
	var gained, lost []uint64
	for i, key := range keys {
		if reply.Held[i] {
			gained = append(gained, c.positionOf(key))
		}
	}
	for _, key := range reply.Dropped {
		lost = append(lost, c.positionOf(key))
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	has := c.inventories[name]
	switch {
	case has == nil || has.tenure.Life != reply.Tenure.Life || has.tenure.Drops+uint64(len(lost)) < reply.Tenure.Drops:
		has = &inventory{held: positions{}}
		c.inventories[name] = has
	case reply.Tenure.Drops < has.tenure.Drops: // A later answer has overtaken this one, and may have dropped what it confirms.
		has.heard = max(has.heard, latest)
		return reply.Held, len(keys) == 0
	}
	has.tenure, has.heard = reply.Tenure, max(has.heard, latest)
	for _, position := range lost {
		has.held.remove(position)
	}
	for _, position := range gained {
		has.held.add(position)
	}
	return reply.Held, true
}

// askToSettle is ask for the settler, whose neighbours recounts then ask too.
func (c *recounter) askToSettle(ctx context.Context, name string, keys []Key) []bool {
	held, _ := c.ask(ctx, name, keys)
	c.mu.Lock()
	defer c.mu.Unlock()
	if has := c.inventories[name]; has != nil && held != nil {
		has.settledAt = time.Now()
	}
	return held
}

// positionOf is zero for an entry that this node does not list.
func (s *Store) positionOf(key Key) uint64 {
	record, _ := s.Get(key)
	return record.Position
}

// confirm asks about the settled entries among the count up to top that an inventory lacks.
func (c *recounter) confirm(ctx context.Context, name string, has *inventory, top, count uint64) (held []bool, ok bool) {
	listed := c.List(top-min(top, count), int(count))
	c.mu.Lock()
	listed = slices.DeleteFunc(listed, func(l Listing) bool { return l.Position > top || has.held.has(l.Position) })
	isVoid := c.inventories[name] != has
	c.mu.Unlock()
	if isVoid {
		return nil, false
	}
	var keys []Key
	for _, l := range listed {
		if record, _ := c.Get(l.Key); record.Marks&Settled != 0 {
			keys = append(keys, l.Key)
		}
	}
	if len(keys) == 0 {
		return nil, true
	}
	ctx, cancel := peer.Patient(ctx, callLimit)
	defer cancel()
	return c.ask(ctx, name, keys)
}

// beginSurvey returns a neighbour's inventory if it is time for survey, and whether that is its first.
func (c *recounter) beginSurvey(name string) (has *inventory, isFirst bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if has = c.inventories[name]; has == nil || has.surveying || time.Since(has.surveyedAt) < surveyPause {
		return nil, false
	}
	has.surveying = true
	return has, has.surveyedAt.IsZero()
}

// survey goes from the newest entry down, and after a failure the next one goes on from there.
// It calls hasLatest once it has asked about the latest entries.
func (c *recounter) survey(ctx context.Context, name string, has *inventory, hasLatest func()) {
	end := c.End()
	_, ok := c.confirm(ctx, name, has, end, latestAsked)
	hasLatest()
	if has.unasked <= has.surveyed { // Only one survey at a time uses these.
		if has.lacked && time.Since(has.repeatedAt) >= has.repeatPause {
			has.surveyTop, has.lacked, has.repeatedAt = 0, false, time.Now()
			has.repeatPause = min(max(2*has.repeatPause, firstRepeat), rarestRepeat)
		}
		has.surveyed, has.unasked, has.surveyTop = has.surveyTop, end-min(end, latestAsked), end-min(end, latestAsked)
	}
	for ok && has.unasked > has.surveyed && c.stepTurn.Acquire(ctx, 1) == nil {
		began, count := time.Now(), min(surveyStep, has.unasked-has.surveyed)
		var held []bool
		if held, ok = c.confirm(ctx, name, has, has.unasked, count); ok {
			has.unasked, has.lacked = has.unasked-count, has.lacked || slices.Contains(held, false)
		}
		if len(held) > 0 && ok {
			clock.Sleep(ctx, max(minStepPause, min(stepRest*time.Since(began), callLimit)))
		}
		c.stepTurn.Release(1)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	has.surveying, has.surveyedAt = false, time.Now()
}
