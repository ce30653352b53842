package library

import (
	"cmp"
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// A relay fetches a page once the want of it has cost as much as the page does. It goes by a model of
// clients, never by their heads: each brings a few, of any log alike, with ages that are even over their logarithm.
const (
	headsPerHandIn = 4
	// ageSpan is the logarithm of the oldest age over the youngest.
	ageSpan = 16
	// Of a log's newest heads, about settledHeads need no page.
	settledHeads = 16
	// These are in units of one head in a page that is fetched, verified and written.
	missCost, pageCost = 10, 40

	// A page also pays if it lets the relay fold heads that it has had for replacingAge, which it looks for that often.
	replacingAge = 3 * time.Hour

	// fetchShare leaves clients three quarters of a core.
	fetchShare = 4
	// A relay that has failed to answer is not asked for shunTime.
	shunTime = time.Minute
	// Every scrubPause one page is checked for damage.
	scrubPause = 2 * time.Second
)

// An item is a page that counts, whether or not it is here.
type item struct {
	*almanac.Label
	log *head.Log
	// share is the part of all heads from clients that it should answer.
	share float64
	// isOwed is set if the contents name this relay as a holder, and isWanted if there is room for it.
	isOwed, isWanted bool
}

// stock decides which pages a relay has.
type stock struct {
	*Library
	planned *catalog
	items   []item // the most useful first
	// missed has, for each label, the count of hand-ins since which its range has lacked a page here.
	missed   map[head.LogID][]int64
	shunned  map[string]time.Time
	unread   []almanac.Digest
	scrubbed time.Time
	replaced time.Time

	wasMissing bool
	lackEnds   time.Time
}

func newStock(l *Library) *stock {
	return &stock{Library: l, planned: &catalog{}, shunned: map[string]time.Time{}, scrubbed: time.Now(), replaced: time.Now()}
}

// plan chooses the pages that fit, and drops the others.
func (s *stock) plan(c *catalog) {
	if c.Directory != s.planned.Directory || !maps.EqualFunc(c.volumes, s.planned.volumes, func(a, b almanac.Volume) bool { return a.Contents == b.Contents }) {
		s.rank(c)
	}
	room, listed := s.room(), make(map[almanac.Digest]bool, len(s.items))
	left := room
	for _, owed := range []bool{true, false} {
		for i := range s.items {
			if it := &s.items[i]; it.isOwed == owed {
				left -= it.Bytes
				it.isWanted = owed || left >= 0
				listed[it.Digest] = it.isWanted
			}
		}
	}
	// Pages that do not count just now stay while there is room.
	for _, log := range c.Logs().All() {
		if v := s.volumes.Of(log.ID()); v.Contents != nil && s.shelf.size() <= room {
			for i := range v.Labels {
				if _, counts := listed[v.Labels[i].Digest]; !counts {
					listed[v.Labels[i].Digest] = true
				}
			}
		}
	}
	for _, digest := range s.shelf.digests() {
		if !listed[digest] && (len(listed) > 0 || s.shelf.size() > room) {
			s.shelf.drop(digest)
		}
	}
}

// rank puts the pages in the public order: by the answers that each should give for a byte.
func (s *stock) rank(c *catalog) {
	missed, now := map[head.LogID][]int64{}, s.handIns.Load()
	s.items = nil
	for _, log := range c.Logs().All() {
		v, old := c.volumes[log.ID()], s.planned.volumes[log.ID()]
		if v.Contents == nil {
			continue
		}
		since, newer := make([]int64, len(v.Labels)), float64(settledHeads)
		for i := range slices.Backward(v.Labels) {
			label := &v.Labels[i]
			if since[i] = now; old.Contents != nil {
				if at := almanac.At(old.Labels, label.Range.Lo()+1); at < len(old.Labels) && s.shelf.get(old.Labels[at].Digest) == nil {
					since[i] = s.missed[log.ID()][at]
				}
			}
			if label.Counts() {
				share := math.Log1p(float64(label.Heads)/newer) / ageSpan / float64(len(c.Logs().All()))
				s.items = append(s.items, item{Label: label, log: log, share: share, isOwed: isHolder(c.place, label)})
			}
			newer += float64(label.Heads)
		}
		missed[log.ID()] = since
	}
	slices.SortStableFunc(s.items, func(a, b item) int { return cmp.Compare(b.share*float64(a.Bytes), a.share*float64(b.Bytes)) })
	s.planned, s.missed = c, missed
}

func isHolder(place int, label *almanac.Label) bool {
	return place >= 0 && slices.Contains(label.Holders, uint16(place))
}

// fill fetches the pages that have become worth it, and reports whether it ran out of time.
func (s *stock) fill(ctx context.Context, c *catalog, deadline time.Time) (more bool) {
	room, replacing := s.room(), time.Since(s.replaced) > replacingAge
	for _, it := range s.items {
		if !it.isWanted || s.shelf.get(it.Digest) != nil || s.shelf.size()+it.Bytes > room || !s.pays(c, it) && (!replacing || !s.replaces(it)) {
			continue
		}
		began := time.Now()
		if began.After(deadline) {
			return true
		}
		if s.fetch(ctx, c, it); !clock.Sleep(ctx, min((fetchShare-1)*time.Since(began), time.Second)) {
			break
		}
	}
	if replacing {
		s.replaced = time.Now()
	}
	return false
}

func (s *stock) replaces(it item) (some bool) {
	above := func(size int64) []byte { return entry.SizePrefix(entry.KindHead, it.log.ID(), size+1) }
	s.public.Feed.Scan(above(it.Range.Lo()), above(it.Range.Hi()), func(record feed.Record) bool {
		some = clock.Now().Sub(time.Unix(record.Time, 0)) > replacingAge
		return false
	})
	return some
}

func (s *stock) pays(c *catalog, it item) bool {
	since := s.missed[it.log.ID()][almanac.At(c.volumes[it.log.ID()].Labels, it.Range.Hi())]
	return float64(s.handIns.Load()-since)*headsPerHandIn*it.share*missCost >= float64(it.Heads+pageCost)
}

func (s *stock) fetch(ctx context.Context, c *catalog, it item) bool {
	if s.shuns(s.env.Self) {
		return false
	}
	holders := slices.DeleteFunc(it.HoldersIn(c.Directory), func(name string) bool { return name == s.env.Self || s.shuns(name) })
	rand.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	data := almanac.Fetch(ctx, s.env.Net, it.Digest, holders, s.shun)
	if data == nil {
		return false
	}
	err := s.shelf.add(it.log, c.Logs(), data)
	if s.shelf.report(err); err != nil {
		s.shun(s.env.Self) // A full disk would waste the next page too.
	}
	return err == nil
}

func (s *stock) shun(name string) { s.shunned[name] = time.Now().Add(shunTime) }

func (s *stock) shuns(name string) bool { return time.Now().Before(s.shunned[name]) }

// scrub reads the pages in turn. The door cannot report damage: that would show what a client brought.
func (s *stock) scrub() {
	due := int(min(time.Since(s.scrubbed), longestPause) / scrubPause)
	if len(s.unread) < due {
		s.unread = append(s.unread, s.shelf.digests()...)
	}
	for ; due > 0 && len(s.unread) > 0; s.unread = s.unread[1:] {
		if s.shelf.read(s.unread[0]) != nil { // Damage seldom comes alone, so it takes no turn.
			due--
		}
		s.scrubbed = time.Now()
	}
}
