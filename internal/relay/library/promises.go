package library

import (
	"cmp"
	"context"
	"errors"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/home"
)

// A peer may be sent servedRate bytes of pages a second. A quotation counts as quoteCost.
const servedRate, quoteCost = 2 << 20, 4 << 10

// bytesPerRead take a disk about as long as it takes to find them.
const bytesPerRead = 64 << 10

// A promise binds the relay to keep a page.
type promise struct {
	log     head.LogID
	renewal uint64
	until   time.Time
}

func (p promise) binds(now time.Time) bool { return now.Before(p.until) }

// Room is the part of a relay's disk budget that pages may take.
func Room(budget int64) int64 { return budget / 2 }

// pagesPerMemory keeps the pages' indexes within a sixth of the relay's memory.
const pagesPerMemory = 24

// room gives way to the store.
func (l *Library) room() int64 {
	return min(Room(l.env.Budget()), l.env.Budget()-l.env.Store.Size(), pagesPerMemory*cmp.Or(l.env.Memory, host.DefaultMemory))
}

// promisedRoom lets the relays keep a few times as much between them as one can use, and leaves each most of its room for the best pages.
func (l *Library) promisedRoom(d *directory.Directory) int64 {
	const least, spare = 4, 3
	room := l.room()
	return max(room/least, min(room, room/int64(len(d.Relays()))*int64(spare*(home.Copies+d.Sizing().F))))
}

func (l *Library) serveKeep(ctx context.Context, from string, request almanac.Request) ([]almanac.Answer, error) {
	d := l.env.Directory.Get()
	log, listed := d.Logs().ByID(request.Log)
	if !listed {
		return nil, errors.New("promises are only for listed logs")
	}
	if err := l.shelf.await(ctx); err != nil {
		return nil, err
	}
	answers := l.shelf.promise(request, l.promisedRoom(d))
	for i, wanted := range request.Pages {
		if answers[i] == almanac.Lacking && wanted.Page != nil {
			if err := l.shelf.add(log, d.Logs(), wanted.Page); err != nil {
				return nil, err
			}
			answers = l.shelf.promise(request, l.promisedRoom(d))
		}
	}
	if request.Renewal != 0 {
		l.stirred.Raise()
	}
	return answers, nil
}

// promise lets a log take most of the room that the others leave. A renewal gets less,
// so that in a full room the oldest pages lapse, and new ones fit.
func (s *shelf) promise(request almanac.Request, room int64) []almanac.Answer {
	s.changing.Lock()
	defer s.changing.Unlock()
	now := time.Now()
	var own, renewed int64
	for _, p := range s.pages {
		switch {
		case !p.binds(now) || p.log == head.LogID{}:
		case p.log != request.Log:
			room -= p.Bytes()
		case p.renewal == request.Renewal:
			renewed += p.Bytes()
			fallthrough
		default:
			own += p.Bytes()
		}
	}
	share, answers := room/8*7, make([]almanac.Answer, len(request.Pages))
	for i, wanted := range request.Pages {
		p, bytes := s.pages[wanted.Digest], min(max(wanted.Bytes, int64(len(wanted.Page))), almanac.MaxPage)
		added := bytes
		if p != nil && p.binds(now) && p.log == request.Log {
			if added = 0; p.renewal == request.Renewal {
				bytes = 0
			}
		}
		if added > 0 && own+added > share || request.Renewal != 0 && renewed+bytes > share/8*7 {
			continue
		}
		if own, renewed, answers[i] = own+added, renewed+bytes, almanac.Lacking; p != nil {
			p.promise, answers[i] = promise{request.Log, request.Renewal, now.Add(almanac.Term)}, almanac.Promised
		}
	}
	return answers
}

// serveGet gives nothing for a page that is not here.
func (l *Library) serveGet(ctx context.Context, from string, digest almanac.Digest) ([]byte, error) {
	p := l.shelf.get(digest)
	if p == nil {
		return nil, nil
	}
	if err := errors.Join(l.shelf.await(ctx), l.shares.Wait(ctx, from, int(max(p.Bytes(), quoteCost)))); err != nil {
		return nil, err
	}
	defer l.shelf.files.Veil(1 + int(p.Bytes()/bytesPerRead))()
	return l.shelf.read(digest), nil
}

func (l *Library) serveQuote(ctx context.Context, from string, c almanac.Citation) (almanac.Excerpt, error) {
	p := l.shelf.get(c.Digest)
	if p == nil {
		return almanac.Excerpt{}, errors.New("the page is not here")
	}
	if err := l.shares.Wait(ctx, from, quoteCost); err != nil {
		return almanac.Excerpt{}, err
	}
	defer l.shelf.files.Veil(1)()
	return l.shelf.excerpt(c.Digest, p.Index, c.Size, nil)
}
