package library

import (
	"context"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/home"
)

// A source is who has brought the contents up to date in a round.
type source int

const (
	fromNobody source = iota
	fromNeighbour
	fromAuditor
)

// follow asks the first auditor that answers. It asks neighbours if none does, and after a start for the logs
// of which that has nothing: auditors may have lost their contents. A call may take a time that grows with pause.
func (s *stock) follow(ctx context.Context, pause time.Duration) (heard source) {
	d := s.env.Directory.Get()
	logs := d.Logs().All()
	auditors, _ := s.public.Feed.Upstream()
	var err error
	for _, name := range auditors {
		if err = s.ask(ctx, name, logs, 2*almanac.CallLimit+pause); err == nil {
			heard = fromAuditor
			break
		}
	}
	if s.followError = err; err == nil {
		s.followed = time.Now()
	}
	if heard == fromAuditor {
		logs = slices.DeleteFunc(slices.Clone(logs), func(log *head.Log) bool { return s.Restored() || s.contents.Of(log.ID()) != nil })
	}
	if len(logs) > 0 && s.askNeighbours(ctx, d, logs, pause) {
		heard = max(heard, fromNeighbour)
	}
	return heard
}

// askNeighbours reports whether any has answered, or there is none. Contents are signed, so a liar can only withhold them.
func (l *Library) askNeighbours(ctx context.Context, d *directory.Directory, logs []*head.Log, limit time.Duration) bool {
	neighbours := d.After(l.env.Self, directory.Relay)
	answered := make([]bool, min(len(neighbours), home.Copies+d.Sizing().F))
	var asking sync.WaitGroup
	for i := range answered {
		asking.Go(func() { answered[i] = l.ask(peer.Brief(ctx), neighbours[i].Name, logs, limit) == nil })
	}
	asking.Wait()
	return len(answered) == 0 || slices.Contains(answered, true)
}

func (l *Library) ask(ctx context.Context, name string, logs []*head.Log, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for range logs { // Each reply has room for one log at least.
		news, more, err := l.contents.Ask(ctx, name, logs)
		for _, c := range news {
			l.adopt(c)
		}
		if err != nil || !more {
			return err
		}
	}
	return nil
}

// adopt keeps newer contents, and has the mirror keep the tree at which they end.
func (l *Library) adopt(c *almanac.Contents) {
	l.opening.Lock()
	defer l.opening.Unlock()
	old, m := l.contents.Of(c.Log), l.public.Mirrors.Of(c.Log)
	log, listed := l.env.Directory.Get().Logs().ByID(c.Log)
	if m == nil || !listed || c != old && !c.Replace(old, log) {
		return
	}
	m.Keep(c.End.N)
	if c == old {
		return
	}
	l.contents.Put(c.Log, c)
	if old != nil && old.End.N != c.End.N && !l.hasPublicHead(c.Log, old.End.N) {
		m.Forget(old.End.N)
	}
}

func (l *Library) hasPublicHead(log head.LogID, size int64) (has bool) {
	prefix := entry.SizePrefix(entry.KindHead, log, size)
	l.public.Feed.Scan(prefix, kv.End(prefix), func(feed.Record) bool {
		has = true
		return false
	})
	return has
}
