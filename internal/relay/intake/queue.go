package intake

import (
	"context"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/fair"
	"keelstone.example/treepollen/internal/machine/must"
)

// restAfter is the least work after which a resting worker rests: a timer costs too.
const restAfter = time.Millisecond

const (
	// maxRound is how long a newcomer may expect to wait for its turn. Past that there are more
	// clients than the cores can serve, and a quick "retry" gets each to its next relay sooner.
	maxRound = 250 * time.Millisecond
	// The turns since a job came show the queue's pace once it has waited for minSample.
	minSample = maxRound / 5
	// fewSources are always let wait, and manySources for longPause, so that neither a few flooders
	// nor a pause of the machine turn anybody away.
	fewSources, manySources = 32, 128
	longPause               = 3 * maxRound
)

type place = fair.Place[source]

// A queue runs costly work on its own workers, a job of each source in turn.
//
// Urgent jobs have room of their own and every second turn. They do not have all
// turns, because a head is urgent by its own word, before its signature is checked.
type queue struct {
	wake       clock.Signal
	maxSources int

	mu           sync.Mutex
	room         *fair.Bound[source]
	urgent, rest fair.Queue[source, job]
	urgentsTurn  bool
	closed       bool
	turns        int // that sources have had
	// newcomers has an arrival for each first job, in the order of their turns.
	newcomers []arrival
	// gaps has the latest times between two turns while sources waited, and lastTurn is zero once none does.
	gaps     [5]time.Duration
	lastTurn time.Time
}

type arrival struct {
	at    time.Time
	turns int
}

type job struct {
	at    place
	bytes int
	run   func()
	done  *sync.WaitGroup // may be nil
	// first is set if its source had no job waiting, and somebody waits for this one.
	first bool
}

func newQueue(bytes, maxSources int) *queue {
	return &queue{wake: clock.NewSignal(), maxSources: maxSources, room: fair.NewBound[source](bytes)}
}

// add reports whether the job fits. If so it will run, and then be done.
func (q *queue) add(j job) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.closed || !j.at.Urgent && q.crowded() || !q.room.Take(j.at, j.bytes) {
		return false
	}
	if j.done != nil {
		if waiting, _ := q.rest.Of(j.at.Sender); waiting == 0 && !j.at.Urgent {
			j.first, q.newcomers = true, append(q.newcomers, arrival{time.Now(), q.turns})
		}
		j.done.Add(1)
	}
	if j.at.Urgent {
		q.urgent.Push(j.at.Sender, j, 0)
	} else {
		q.rest.Push(j.at.Sender, j, 0)
	}
	q.wake.Raise()
	return true
}

// isCrowded reports whether only urgent jobs would be added now.
func (q *queue) isCrowded() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.crowded()
}

// crowded judges by the pace since the oldest newcomer came. That is the machine's own, after
// all its other work. The caller holds q.mu.
func (q *queue) crowded() bool {
	sources, _ := q.rest.All()
	if sources >= q.maxSources || sources < fewSources || len(q.newcomers) == 0 {
		return sources >= q.maxSources
	}
	if time.Duration(sources)*q.usualGap() > longPause {
		return true
	}
	waited, turns := time.Since(q.newcomers[0].at), q.turns-q.newcomers[0].turns
	sure := waited > longPause || waited > minSample && sources >= manySources
	return sure && time.Duration(sources)*waited > time.Duration(turns)*maxRound
}

// usualGap is a median, so a pause of the machine does not move it, and a slow one shows within three turns.
func (q *queue) usualGap() time.Duration {
	gaps := q.gaps
	slices.Sort(gaps[:])
	return gaps[len(gaps)/2]
}

func (q *queue) noteTurn() {
	q.turns++
	if !q.lastTurn.IsZero() {
		q.gaps[q.turns%len(q.gaps)] = time.Since(q.lastTurn)
	}
	if sources, _ := q.rest.All(); sources > 0 {
		q.lastTurn = time.Now()
	} else {
		q.lastTurn = time.Time{}
		clear(q.gaps[:])
	}
}

// do waits for a source's turn to run something, unless there is no room.
func (q *queue) do(from source, bytes int, run func()) bool {
	var done sync.WaitGroup
	defer must.Wait(&done)
	return q.add(job{at: place{Sender: from}, bytes: bytes, run: run, done: &done})
}

// backlog is the bytes of the jobs that wait.
func (q *queue) backlog() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.room.Used()
}

// next removes the job whose turn it is. If there is none, it may close the queue.
func (q *queue) next(closing bool) (job, bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	first, second := &q.rest, &q.urgent
	if q.urgentsTurn {
		first, second = second, first
	}
	j, ok := first.Pop()
	if !ok {
		j, ok = second.Pop()
	}
	if !ok {
		q.closed = q.closed || closing
		return j, false
	}
	q.urgentsTurn = !j.at.Urgent
	if !j.at.Urgent {
		q.noteTurn()
	}
	if j.first {
		q.newcomers = q.newcomers[1:]
	}
	if q.room.Give(j.at, j.bytes); q.room.Used() > 0 {
		q.wake.Raise()
	}
	return j, true
}

// work runs jobs until ctx has ended and none is left. It uses one part in parts of a core at most.
func (q *queue) work(ctx context.Context, parts int, guard func(run func())) {
	var worked time.Duration
	var pacer clock.Pacer // New work must not crowd out the road, which finishes the old.
	for {
		closing := ctx.Err() != nil
		j, ok := q.next(closing)
		switch {
		case ok:
		case closing:
			return
		default:
			select {
			case <-q.wake:
			case <-ctx.Done():
			}
			pacer = clock.Pacer{}
			continue
		}
		pacer.Pace()
		start := time.Now()
		if guard(j.run); j.done != nil {
			j.done.Done()
		}
		if worked += time.Since(start); parts > 1 && worked >= restAfter {
			clock.Sleep(ctx, time.Duration(parts-1)*worked)
			worked = 0
		}
	}
}
