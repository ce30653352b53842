package judge

import (
	"context"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// Relays know of branches whose auditors are out of reach, or have left the directory.

// relaysLimit leaves a witness call half of its time.
const relaysLimit = time.Second

// tipsAtRelays returns the tip of each log that most relays have, unless those are so few that all may lie.
func (j *Judge) tipsAtRelays(ctx context.Context, logs ...*head.Log) map[head.LogID]head.Head {
	if len(logs) == 0 {
		return nil
	}
	var request mirror.FollowRequest
	for _, log := range logs {
		request.Positions = append(request.Positions, mirror.Position{Log: log.ID(), Tip: head.Tree{N: -1}})
	}
	d := j.env.Directory.Get()
	relays := append(d.Leavers(directory.Relay), j.Feed.RelaySample()...)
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
	return best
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
