package library

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/heartbeat"
)

const (
	// Fetching takes one part in idleShare of a core, or in busyShare if this relay or a neighbour is busy, or waits for a page.
	idleShare, busyShare = 32, 4
	// A relay that has failed to answer is not asked for shunTime, nor is a disk that has failed a write.
	shunTime = time.Minute
	// A page that nobody had is not asked for during nowhereTime. After maxMisses in a row, its log's older pages are not either:
	// the other relays have less room than this one.
	nowhereTime, maxMisses = 10 * time.Minute, 16
	// strangers are asked after all who should have a page.
	strangers = 2
)

var errNoRoom = errors.New("there is no room for a page")

// fetchNext fetches the best page that is missing, and reports false if none is left to try in this round.
func (s *stock) fetchNext(ctx context.Context) bool {
	share := idleShare
	if s.heartbeat.HighestLoad() == heartbeat.Busy {
		share = busyShare
	}
	for len(s.missing) > 0 {
		it := s.missing[0]
		s.missing = s.missing[1:]
		if s.isSought(it) {
			_ = s.fetch(ctx, it, share) // The next round tries again.
			return true
		}
	}
	return false
}

func (s *stock) isSought(it item) bool {
	now := time.Now()
	return s.shelf.get(it.Digest) == nil && now.After(s.nowhere[it.Digest]) && now.After(s.barren[it.log.ID()])
}

// fetch gets a page, and then rests so as to take one part in share of a core.
func (s *stock) fetch(ctx context.Context, it item, share int) error {
	began := time.Now()
	if began.Before(s.fullUntil) || s.shelf.size()+int64(it.Bytes) > s.room() {
		return errNoRoom
	}
	data, err := s.fetcher.Fetch(ctx, *it.Page, s.sourcesOf(it))
	if errors.Is(err, almanac.ErrNowhere) {
		s.noteNowhere(it)
	}
	if err != nil {
		return err
	}
	delete(s.misses, it.log.ID())
	came := time.Now()
	if err := s.store(it.log, data); err != nil {
		s.shelf.report(err)
		s.fullUntil = time.Now().Add(shunTime)
		return errNoRoom
	}
	clock.Sleep(ctx, min(time.Until(began.Add(time.Duration(share)*time.Since(came))), shortestPause))
	return nil
}

func (s *stock) noteNowhere(it item) {
	log, until := it.log.ID(), time.Now().Add(nowhereTime)
	s.nowhere[it.Digest] = until
	s.misses[log]++
	if s.misses[log] >= maxMisses {
		s.misses[log], s.barren[log] = 0, until
	}
}

// sourcesOf begins with the neighbours that have a page, since connections to them are open.
func (s *stock) sourcesOf(it item) (names []string) {
	add := func(name string) {
		if name != s.env.Self && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	holders, relays := s.heartbeat.Holders(heartbeat.PageKey(it.Digest)), s.planned.Relays()
	for _, i := range rand.Perm(len(holders)) {
		add(holders[i].Name)
	}
	for _, name := range s.fetcher.Sources(s.planned.Directory, it.log.ID(), it.label.Range) {
		add(name)
	}
	for range min(strangers, len(relays)) {
		add(relays[rand.IntN(len(relays))].Name)
	}
	return names
}
