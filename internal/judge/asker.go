package judge

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/feed"
)

const (
	askTick = 100 * time.Millisecond
	// asksInFlight, with askTick, keeps an auditor at 40 questions a second to a log.
	asksInFlight = 4
	askLimit     = 20 * time.Second
	// The first few auditors in a head's order ask in quick turns. The others
	// ask only if no proof has come from those.
	firstAskers  = 3
	firstTurn    = 700 * time.Millisecond
	laterTurns   = 4 * time.Second
	laterTurn    = 500 * time.Millisecond
	busyTurn     = 100 * time.Millisecond
	minAskRetry  = 2 * time.Second
	maxAskRetry  = 5 * time.Minute
	maxQuestions = 4096
	refillPause  = time.Minute
	// While links keep coming, the first askers are at work and the feeds are only slow.
	// An auditor then asks out of its turn once in this time.
	outOfTurnPause = time.Second
)

// asker gets the proofs that the mirror lacks from the logs. Only auditors run it.
type asker struct {
	judge *Judge
	wake  clock.Signal

	mu     sync.Mutex
	queues map[head.LogID]*queue
	// lastLink is when a link last came unasked, and lastOutOfTurn when a question last left so.
	lastLink, lastOutOfTurn time.Time
}

// queue is a bounded part of a log's open heads. The rest wait on disk.
type queue struct {
	questions  map[feed.Key]*question
	inFlight   int
	refillFrom feed.Key
	referred   referred
	pace       pace
}

type question struct {
	due         time.Time
	retry       time.Duration
	failedSince time.Time
	outOfTurn   bool
	// cutOff is set if it last failed in a pause.
	cutOff bool
}

func newAsker(j *Judge) *asker {
	return &asker{judge: j, wake: clock.NewSignal(), queues: map[head.LogID]*queue{}}
}

func (a *asker) queueOf(log head.LogID) *queue {
	if a.queues[log] == nil {
		a.queues[log] = &queue{questions: map[feed.Key]*question{}}
	}
	return a.queues[log]
}

func (a *asker) schedule(log *head.Log, key feed.Key) {
	if a.judge.Share == nil || log.URL == "" {
		return
	}
	rank := a.rank(key)
	due := time.Now().Add(a.turn(log, key, rank))
	a.mu.Lock()
	defer a.mu.Unlock()
	q := a.queueOf(log.ID())
	if q.questions[key] != nil {
		return
	}
	if len(q.questions) == maxQuestions {
		deleteAny(q.questions)
	}
	if rank >= firstAskers {
		// With many heads open, the first askers are probably just busy.
		due = due.Add(time.Duration(len(q.questions)) * busyTurn)
	}
	q.questions[key] = &question{due: due, retry: minAskRetry, outOfTurn: rank >= firstAskers}
	a.wake.Raise()
}

func deleteAny[K comparable, V any](m map[K]V) {
	for key := range m {
		delete(m, key)
		return
	}
}

// forget drops the question about a head that has its verdict.
func (a *asker) forget(key feed.Key) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.queueOf(entry.LogOf(key)).questions, key)
}

func (a *asker) noteLink() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.lastLink = time.Now()
}

// rank is this auditor's place in a head's order of auditors.
func (a *asker) rank(key feed.Key) uint64 {
	auditors := a.judge.env.Directory.Get().Auditors()
	self := slices.IndexFunc(auditors, func(n directory.Node) bool { return n.Name == a.judge.env.Self })
	return (uint64(self) + binary.BigEndian.Uint64(key[feed.KeySize-8:])) % uint64(max(len(auditors), 1))
}

// turn is how long this auditor leaves a head to others, and to its own mirror.
func (a *asker) turn(log *head.Log, key feed.Key, rank uint64) (wait time.Duration) {
	d := a.judge.env.Directory.Get()
	if m := a.judge.Mirrors.Of(log.ID()); m != nil && log.API != head.APIRFC6962 {
		if tip, _ := m.Tip(); tip.IsZero() || entry.SizeOf(key) > tip.Size() {
			wait = d.Timing().Poll * 3 / 2
		}
	}
	if rank < firstAskers {
		return wait + time.Duration(rank)*firstTurn
	}
	return wait + laterTurns + time.Duration(rank)*laterTurn
}

func (a *asker) run(ctx context.Context) {
	var asking sync.WaitGroup
	defer asking.Wait()
	var refilled time.Time
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-a.wake:
		case <-timer.C:
		}
		if time.Since(refilled) >= refillPause {
			a.refill()
			refilled = time.Now()
		}
		due, next := a.takeDue()
		for _, key := range due {
			asking.Go(func() { a.finish(key, a.ask(ctx, key)) })
		}
		referred, more := a.takeReferred()
		for _, h := range referred {
			asking.Go(func() { a.askReferred(ctx, h) })
		}
		if more {
			next = 0
		}
		timer.Reset(max(next, askTick))
		clock.Sleep(ctx, askTick)
	}
}

// refill schedules the next part of the open heads that are only on disk.
func (a *asker) refill() {
	for _, log := range a.judge.env.Directory.Get().Logs().All() {
		a.mu.Lock()
		q := a.queueOf(log.ID())
		a.mu.Unlock()
		keys := a.judge.Unresolved(log.ID(), q.refillFrom, maxQuestions/4)
		if q.refillFrom = (feed.Key{}); len(keys) == maxQuestions/4 {
			q.refillFrom = keys[len(keys)-1]
		}
		for _, key := range keys {
			a.schedule(log, key)
		}
	}
}

// takeDue picks questions to ask now, and says how soon there may be more.
func (a *asker) takeDue() (due []feed.Key, next time.Duration) {
	now, next := time.Now(), refillPause
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, q := range a.queues {
		// Those that a pause cut off go first, then those that were never asked.
		var cutOff, fresh, again []feed.Key
		for key, question := range q.questions {
			wait := a.waitOf(question, now)
			switch next = min(next, wait); {
			case wait > 0:
			case question.cutOff:
				cutOff = append(cutOff, key)
			case question.failedSince.IsZero():
				// The largest leads, so that no backlog of replays delays a current head.
				if fresh = append(fresh, key); entry.SizeOf(key) > entry.SizeOf(fresh[0]) {
					fresh[0], fresh[len(fresh)-1] = key, fresh[0]
				}
			default:
				again = append(again, key)
			}
		}
		for _, key := range slices.Concat(cutOff, fresh, again) {
			question := q.questions[key]
			switch {
			case q.inFlight == asksInFlight || a.waitOf(question, now) > 0 || !q.pace.allows(now):
			case !a.judge.isOpen(key):
				delete(q.questions, key)
			default:
				q.pace.count(now)
				if question.outOfTurn {
					a.lastOutOfTurn = now
				}
				q.inFlight++
				question.due, question.outOfTurn, due = now.Add(2*askLimit), false, append(due, key)
			}
		}
	}
	return due, next
}

func (a *asker) waitOf(q *question, now time.Time) time.Duration {
	if q.outOfTurn && now.Sub(a.lastLink) < laterTurns {
		return max(q.due.Sub(now), outOfTurnPause-now.Sub(a.lastOutOfTurn))
	}
	return q.due.Sub(now)
}

// ask reports whether the head has a verdict afterwards.
func (a *asker) ask(ctx context.Context, key feed.Key) bool {
	j := a.judge
	h, _, ok := j.Lookup(key)
	m := j.Mirrors.Of(entry.LogOf(key))
	if !ok || m == nil {
		return true
	}
	if j.decide([]head.Head{h}); !j.isOpen(key) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	link, err := m.Ask(ctx, h)
	if err != nil {
		return false
	}
	j.useLink(link)
	// Nodes that poll a log's tiles find larger trees by themselves.
	if j.Check(h.LogID(), h.Tree()) == Consistent && (link.From.N == h.Size() || h.Log().API == head.APIRFC6962) {
		j.Share(link)
	}
	return !j.isOpen(key)
}

// notePause slows the questions to a log if one has just failed in a pause, and reports whether it has.
func (a *asker) notePause(log head.LogID) bool {
	m := a.judge.Mirrors.Of(log)
	if m == nil {
		return false
	}
	left := time.Until(m.PausedUntil())
	if left > 0 {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.queueOf(log).pace.pause(time.Now(), left)
	}
	return left > 0
}

func (a *asker) finish(key feed.Key, resolved bool) {
	cutOff := !resolved && a.notePause(entry.LogOf(key))
	a.mu.Lock()
	defer a.mu.Unlock()
	q := a.queueOf(entry.LogOf(key))
	q.inFlight--
	question := q.questions[key]
	if resolved || question == nil {
		delete(q.questions, key)
		return
	}
	if question.cutOff = cutOff; question.failedSince.IsZero() {
		question.failedSince = time.Now()
	}
	question.due, question.retry = time.Now().Add(question.retry), min(2*question.retry, maxAskRetry)
	a.wake.Raise()
}

// Withholding reports whether a log has long failed to prove some head, or to
// serve the tiles of its own checkpoint.
func (j *Judge) Withholding(log head.LogID) bool {
	limit := j.env.Directory.Get().Timing().Withholding
	if m := j.Mirrors.Of(log); m != nil {
		if since := m.Health().StalledSince; !since.IsZero() && clock.Now().Sub(since) > limit {
			return true
		}
	}
	j.asker.mu.Lock()
	defer j.asker.mu.Unlock()
	for key, question := range j.asker.queueOf(log).questions {
		if !question.failedSince.IsZero() && time.Since(question.failedSince) > limit && j.isOpen(key) {
			return true
		}
	}
	return false
}
