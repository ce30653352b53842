package judge

import (
	"context"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// Relays know of branches whose auditors are out of reach, or have left the directory.

// relaysLimit leaves a witness call half of its time.
const relaysLimit = time.Second

// tipsPause keeps the first calls of many logs well within this auditor's share at each relay.
const tipsPause = 100 * time.Millisecond

// tipsQueue has the question that new searches join, and when the last one was due.
type tipsQueue struct {
	mu   sync.Mutex
	next *tipsQuestion
	due  time.Time
}

type tipsQuestion struct {
	logs []*head.Log
	done chan struct{}
	// These are final once done is closed. isCut says that the one who asked has given up.
	tips  map[head.LogID]head.Head
	isCut bool
}

// tipAtRelays is tipsAtRelays for one log. Searches at the same time share a question.
func (j *Judge) tipAtRelays(ctx context.Context, log *head.Log) head.Head {
	for ctx.Err() == nil {
		q, due, isFirst := j.tipsQueue.join(log)
		if isFirst {
			clock.Sleep(ctx, time.Until(due))
			j.tipsQueue.mu.Lock()
			j.tipsQueue.next = nil
			j.tipsQueue.mu.Unlock()
			q.tips = j.tipsAtRelays(ctx, q.logs...)
			q.isCut = ctx.Err() != nil
			close(q.done)
		}
		<-q.done
		if !q.isCut {
			return q.tips[log.ID()]
		}
	}
	return head.Head{}
}

func (t *tipsQueue) join(log *head.Log) (q *tipsQuestion, due time.Time, isFirst bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	isFirst = t.next == nil
	if isFirst {
		t.next, t.due = &tipsQuestion{done: make(chan struct{})}, time.Now().Add(max(tipsPause-time.Since(t.due), 0))
	}
	t.next.logs = append(t.next.logs, log)
	return t.next, t.due, isFirst
}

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
