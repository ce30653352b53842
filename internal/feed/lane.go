package feed

import (
	"context"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/clock"
)

// The narrow lane. Quotas bound how many old entries a liar can bring in an hour, but it can bring
// them all at once, and every relay would verify, store and pass on each of them. A thorough node
// has no clients to think of, and takes them all as soon as it has time.
const (
	maxDeclined          = 4 * MaxKeys
	keysPerPace          = 16
	oldBurst             = 32
	oldStreamedPerSecond = 1 // for each publisher
	oldSweptPerSecond    = 2 // for each peer
	oldSweptPause        = 15 * time.Second
	// A larger network has more liars, and fewer old heads for each honest publisher. So an entry
	// weighs one for each relaysPerWeight relays.
	relaysPerWeight = 64
	maxWeight       = 4
	lateBy          = 2 * time.Minute
	pickedLate      = int(lateBy/time.Second) * oldSweptPerSecond
)

// debt is the old entries that a sweep has passed.
type debt struct {
	_ struct{} `cbor:",toarray"`
	// Rest is the first page that may have more of them than are Picked.
	Rest *ListRequest
	// Read is how many keys of that page were gone through.
	Read int
	// Picked are next. PickedAt is in Unix seconds.
	Picked   []Key
	PickedAt int64
}

func (f *Feed) isOld(key Key) bool { return f.options.Old != nil && f.options.Old(key) }

// takesLate reports whether a peer's old entries can wait, because the steady auditors will bring
// all that they accept.
func (f *Feed) takesLate(from string) bool {
	return f.auditorsSpreadNews() && (!f.isAuditor(from) || !f.isSteady(from))
}

// narrowStream sets a publisher's flood aside, so that it holds up no other's entries.
func (f *Feed) narrowStream(from string, entries []Entry) (current, old, flood []Entry) {
	late, weight := f.takesLate(from), f.oldWeight()
	if f.options.Thorough {
		weight = 1
	}
	if f.isAuditor(from) {
		from = "" // They all bring the same entries, and have checked the stamps.
	}
	for _, e := range entries {
		switch {
		case f.recent.has(e.Key):
		case !f.isOld(e.Key):
			current = append(current, e)
		case !late && f.fitsStream(from, e, weight):
			old = append(old, e)
		default:
			flood = append(flood, e)
		}
	}
	return current, old, flood
}

func (f *Feed) oldWeight() int {
	return min(max(len(f.env.Directory.Get().Relays())/relaysPerWeight, 1), maxWeight)
}

// fitsStream charges an old entry to its publisher's share of a stream.
func (f *Feed) fitsStream(stream string, e Entry, weight int) bool {
	return f.oldStreamed.Take(stream+" "+f.options.Publisher(e), weight)
}

// isFlood reports whether relays would leave an entry to the sweep, so that a thorough node need not stream it to them.
func (f *Feed) isFlood(e Entry) bool {
	return f.isOld(e.Key) && !f.fitsStream(f.env.Self, e, f.oldWeight())
}

// sweepPage obtains a page's entries, but for the old ones that must take the narrow lane.
func (s *sweeper) sweepPage(ctx context.Context, request ListRequest) (page Page, err error) {
	if request.Whole {
		page, err = read(ctx, s.Feed, s.name, List, request)
	} else {
		page, err = s.listUnshared(ctx, request)
	}
	if err != nil {
		return page, err
	}
	s.wanted = page.Wanted
	narrow := !s.options.Thorough && time.Now().After(s.hurryUntil)
	var current, old []Key
	for i, key := range page.Keys {
		if i%keysPerPace == 0 {
			s.pace()
		}
		switch enough := narrow && (len(old) > pickedLate || s.Owed != nil && s.Owed.Rest != nil); {
		case enough && s.isOld(key), s.recent.has(key):
		case !s.isOld(key):
			current = append(current, key)
		case s.wants(key):
			old = append(old, key)
		}
	}
	if narrow {
		s.owe(request, old)
		old = nil
	}
	if err := s.obtain(ctx, current); err != nil {
		return page, err
	}
	return page, s.obtain(ctx, old)
}

// owe notes the first old keys that a page has and this node wants.
func (s *sweeper) owe(request ListRequest, passed []Key) {
	if len(passed) == 0 {
		return
	}
	if s.Owed != nil {
		s.Owed.Rest = &request
		return
	}
	s.Owed = &debt{Rest: &request}
	// Picking them here spares a second list, which no sketch could shorten.
	if s.takesLate(s.name) {
		s.Owed.Picked, s.Owed.PickedAt = passed[:min(len(passed), pickedLate)], clock.Now().Unix()
		if len(passed) <= pickedLate {
			s.Owed.Rest = nil
		}
	}
}

func (s *sweeper) wants(key Key) bool { return !s.wasDeclined(key) && s.lacks(key) }

// noteDeclined remembers the old entries that the sink did not keep. Each node
// keeps another part of a flood, and would fetch the rest from every other.
// A thorough node does so: the next peer's copy may have an honest stamp.
func (s *sweeper) noteDeclined(entries []Entry) {
	if s.options.Thorough {
		return
	}
	var keys []Key
	for _, e := range entries {
		if s.isOld(e.Key) && s.lacks(e.Key) {
			keys = append(keys, e.Key)
		}
	}
	s.declined[s.role].add(keys)
}

// wasDeclined is false during a backlog, which the sink judges more kindly.
func (s *sweeper) wasDeclined(key Key) bool {
	return s.declined[s.role].has(key) && clock.Now().Sub(time.Unix(s.CaughtUp, 0)) < 2*tourTime
}

// collectOwed goes back for the old entries that were passed. It picks a pause's worth of keys, and
// fetches them after the pause at the latest. So lateness goes by this node's clock, not the peer's word.
func (s *sweeper) collectOwed(ctx context.Context) error {
	late, pause := s.takesLate(s.name), oldSweptPause
	if late {
		pause = lateBy
	}
	if s.Owed == nil || clock.Now().Sub(time.Unix(s.Owed.PickedAt, 0)).Abs() < pause {
		return nil
	}
	if err := s.obtain(ctx, s.Owed.Picked); err != nil {
		return err
	}
	next, err := s.pick(ctx, *s.Owed, int(pause.Seconds())*oldSweptPerSecond)
	if err != nil {
		return err
	}
	if s.Owed = &next; len(next.Picked) == 0 {
		s.Owed = nil
	}
	if s.save(); late {
		return nil
	}
	return s.obtain(ctx, next.Picked)
}

// pick lists on from where the last pick ended, until it has count keys or the list ends.
func (s *sweeper) pick(ctx context.Context, last debt, count int) (next debt, err error) {
	for next.Rest = last.Rest; next.Rest != nil && len(next.Picked) < count; clock.Sleep(ctx, streamPause) {
		page, err := read(ctx, s.Feed, s.name, List, *next.Rest)
		if err != nil {
			return next, err
		}
		keys := page.Keys
		// A restored feed has another order, and a key that was listed again has moved to the end.
		if len(last.Picked) > 0 && next.Rest == last.Rest && page.Next.Life == next.Rest.After.Life {
			keys = keys[slices.Index(keys[:min(len(keys), last.Read)], last.Picked[len(last.Picked)-1])+1:]
		}
		for ; len(keys) > 0 && len(next.Picked) < count; keys = keys[1:] {
			if s.wants(keys[0]) {
				next.Picked = append(next.Picked, keys[0])
			}
		}
		if len(keys) > 0 {
			next.Read = len(page.Keys) - len(keys)
			break
		}
		if next.Rest = nil; page.More {
			next.Rest = &ListRequest{After: page.Next, Whole: true}
		}
	}
	next.PickedAt = clock.Now().Unix()
	return next, nil
}
