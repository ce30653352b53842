package judge

import (
	"context"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// Relays know of branches whose auditors are out of reach, or have left the directory.

// relaysLimit leaves a witness call half of its time.
const relaysLimit = time.Second

const searchPause = 50 * time.Millisecond

// MayBegin is asked before a witness call can begin a log's branch. It reports whether this auditor
// has what the others have published. If that is a head of the log, it seeks the branch again.
func (j *Judge) MayBegin(ctx context.Context, log *head.Log) bool {
	m := j.Mirrors.Of(log.ID())
	if m == nil || IsAsked(log) {
		return true
	}
	// The call would go on by itself when the search ends, with a retired log unasked.
	for log.URL != "" && j.SeeksBranch(log) {
		if !clock.Sleep(ctx, searchPause) {
			return false
		}
	}
	if m.Anchor().N > 0 || j.SeeksBranch(log) {
		return true
	}
	brief, cancel := context.WithTimeout(ctx, relaysLimit)
	defer cancel()
	last := make(chan head.Head, 1)
	go func() { last <- lastHeadOf(brief, m, log) }()
	inTouch := j.Feed.Refresh(brief) || j.Mirrors.Inherit(ctx, j.Mirrors.OtherAuditors(), []*mirror.Mirror{m})
	if h := <-last; inTouch && !j.SeeksBranch(log) {
		j.beginAt(m, h)
	}
	return inTouch
}

// inheritFromRelays begins each mirror without a branch at the tip that most relays have, unless
// those are so few that all may lie. It reports whether most relays have answered.
func (j *Judge) inheritFromRelays(ctx context.Context, logs []*head.Log) bool {
	var request mirror.FollowRequest
	for _, log := range logs {
		if m := j.Mirrors.Of(log.ID()); m != nil && m.Anchor().N == 0 {
			request.Positions = append(request.Positions, mirror.Position{Log: log.ID(), Tip: head.Tree{N: -1}})
		}
	}
	if len(request.Positions) == 0 {
		return true
	}
	d, relays := j.env.Directory.Get(), j.Feed.RelaySample()
	replies := askEach(ctx, j, relays, relaysLimit, mirror.Follow, request)
	type tip struct {
		log  head.LogID
		tree head.Tree
	}
	votes, best := map[tip]int{}, map[head.LogID]head.Head{}
	for _, reply := range replies {
		voted := map[head.LogID]bool{}
		for _, news := range reply.News[:min(len(reply.News), len(request.Positions))] {
			h, err := d.Logs().Open(news.Tip)
			if err != nil || h.Size() == 0 || voted[h.LogID()] {
				continue
			}
			log := h.LogID()
			voted[log] = true
			votes[tip{log, h.Tree()}]++
			if count := votes[tip{log, h.Tree()}]; count > d.Sizing().F && count > votes[tip{log, best[log].Tree()}] {
				best[log] = h
			}
		}
	}
	for _, p := range request.Positions {
		if m := j.Mirrors.Of(p.Log); m != nil {
			m.Adopt(best[p.Log])
		}
	}
	return 2*len(replies) > len(relays)
}

// askEach returns the replies that come within limit.
func askEach[Request, Reply any](ctx context.Context, j *Judge, names []string, limit time.Duration, method peer.Method[Request, Reply], request Request) (replies []Reply) {
	ctx, cancel := context.WithTimeout(peer.Brief(ctx), limit)
	defer cancel()
	var asking sync.WaitGroup
	var mu sync.Mutex
	for _, name := range names {
		asking.Go(func() {
			if reply, err := method.Call(ctx, j.env.Net, name, request); err == nil {
				mu.Lock()
				defer mu.Unlock()
				replies = append(replies, reply)
			}
		})
	}
	asking.Wait()
	return replies
}
