package hop

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/fair"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/shared/receipt"
)

const (
	// jobOverhead is what a head costs beside its bytes, mostly for its receipt.
	jobOverhead  = 2048
	defaultBytes = 8 << 20
	// maxOpened bounds the heads whose checks are remembered, in bytes.
	maxOpened = 1 << 20
)

// Options says whom an Inbox serves. All are optional.
type Options struct {
	// Allow says who may call.
	Allow func(from string) bool
	// Note is given each part's note, if it has one.
	Note func(from string, note []byte)
	// Conflicts says whether a tree is off this node's branch, so that its head goes first.
	Conflicts func(log head.LogID, tree head.Tree) bool
	// Bytes bounds the heads from when they come until their results are fetched.
	Bytes int
}

// Inbox is the receiving end of a step.
type Inbox struct {
	// Arrived is raised when there may be something to Take.
	Arrived clock.Signal

	env     host.Env
	options Options
	// notifies is set at the auditor that a head reaches first.
	notifies bool

	mu      sync.Mutex
	bound   *fair.Bound[string]
	line    fair.Line[string, *Job]
	callers map[string]*caller
	swept   time.Time
	health  health

	// opened spares a second check of a head that many peers send. It never has a head from
	// this node's own clients, so the time that a check takes says nothing about those.
	opening     sync.Mutex
	opened      map[[sha256.Size]byte]head.Head
	openedBytes int
	openedUnder *head.Logs
}

// caller is what is owed to one peer.
type caller struct {
	open     int
	finished []*Job
	// noticed has the jobs whose notices are to be fetched.
	noticed []*Job
	// changed is closed, and replaced, when a job ends.
	changed chan struct{}
	asked   time.Time
}

// Job is a verified head from a peer. Finish or Drop it exactly once.
type Job struct {
	From   string
	Head   head.Head
	Urgent bool
	// Came is when the head reached this node.
	Came time.Time

	inbox  *Inbox
	raw    []byte
	place  fair.Place[string]
	size   int
	result Result
	notice *receipt.Receipt
	ended  bool
	// done is set for a job from this node itself.
	done func(receipt.Receipt, bool)
}

// NewInbox answers method on env's node.
func NewInbox(env host.Env, method Method, options Options) *Inbox {
	in := &Inbox{
		Arrived: clock.NewSignal(), env: env, options: options, notifies: method == Submit,
		bound: fair.NewBound[string](cmp.Or(options.Bytes, defaultBytes)), callers: map[string]*caller{},
	}
	method.Handle(env.Mux, in.serve)
	return in
}

func (in *Inbox) serve(ctx context.Context, from string, part Part) (Reply, error) {
	if in.options.Allow != nil && !in.options.Allow(from) {
		return Reply{}, errors.New("this node takes no such part from the caller")
	}
	if len(part.Offers) > maxOffers {
		return Reply{}, errors.New("the part has too many heads")
	}
	if swamped := in.noteOffers(from, len(part.Offers)); part.Probe {
		return Reply{Swamped: swamped}, nil
	}
	if len(part.Note) > 0 && in.options.Note != nil {
		in.options.Note(from, part.Note)
	}
	if refused := in.queue(from, part.Offers); len(refused) > 0 {
		return Reply{Results: refused}, nil
	}
	return Reply{Results: in.await(ctx, from)}, nil
}

// queue returns the results of the offers that do not fit.
func (in *Inbox) queue(from string, offers []Offer) (refused []Result) {
	logs, now, jobs := in.env.Directory.Get().Logs(), time.Now(), make([]*Job, 0, len(offers))
	for _, offer := range offers {
		job := &Job{
			From: from, Came: now, inbox: in, raw: offer.Head, place: fair.Place[string]{Sender: from},
			size: len(offer.Head) + jobOverhead, result: Result{Token: offer.Token},
		}
		if log, tree, ok := Claim(logs, offer.Head); ok {
			job.Urgent = in.options.Conflicts != nil && in.options.Conflicts(log, tree)
			job.place.Log, job.place.Urgent = log, job.Urgent
		}
		jobs = append(jobs, job)
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.forgetAbsent(now)
	c := in.callerOf(from)
	c.asked = now
	for _, job := range jobs {
		if len(job.raw) > head.MaxSize || !in.bound.Take(job.place, job.size) {
			refused, job.ended = append(refused, job.result), true
			continue
		}
		c.open++
		in.line.Push(job.place, job)
		in.Arrived.Raise()
	}
	if in.notifies && len(refused) < len(jobs) {
		time.AfterFunc(NoticeAfter, func() { in.notify(jobs, offers) })
	}
	return refused
}

// Put queues a head from this node itself, which takes its turn like any sender.
func (in *Inbox) Put(h head.Head, done func(r receipt.Receipt, ok bool)) {
	job := &Job{From: in.env.Self, Head: h, Came: time.Now(), inbox: in, size: len(h.Bytes()) + jobOverhead, done: done}
	job.Urgent = in.options.Conflicts != nil && in.options.Conflicts(h.LogID(), h.Tree())
	job.place = fair.Place[string]{Urgent: job.Urgent, Log: h.LogID(), Sender: job.From}
	in.mu.Lock()
	fits := in.bound.Take(job.place, job.size)
	if fits {
		in.line.Push(job.place, job)
		in.Arrived.Raise()
	}
	in.mu.Unlock()
	if !fits {
		done(receipt.Receipt{}, false)
	}
}

func (in *Inbox) callerOf(name string) *caller {
	if in.callers[name] == nil {
		in.callers[name] = &caller{changed: make(chan struct{})}
	}
	return in.callers[name]
}

// forgetAbsent frees the results that nobody has come for.
func (in *Inbox) forgetAbsent(now time.Time) {
	if now.Sub(in.swept) < time.Second {
		return
	}
	in.swept = now
	for name, c := range in.callers {
		if now.Sub(c.asked) > Patience && c.open == 0 {
			for _, job := range c.finished {
				in.bound.Give(job.place, job.size)
			}
			delete(in.callers, name)
		}
	}
}

// await returns a caller's results, once there are some or none can come.
func (in *Inbox) await(ctx context.Context, from string) (results []Result) {
	in.mu.Lock()
	c := in.callerOf(from)
	changed, wait := c.changed, c.open > 0 && len(c.finished)+len(c.noticed) == 0
	in.mu.Unlock()
	if wait && (!clock.SleepOrWake(ctx, maxHold, changed) || !clock.Sleep(ctx, linger)) {
		return nil
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	for size := 0; len(c.finished) > 0 && size < maxReply && len(results) < maxOffers; c.finished = c.finished[1:] {
		job := c.finished[0]
		if results, c.finished[0] = append(results, job.result), nil; job.result.Receipt != nil {
			size += job.result.Receipt.Size()
		}
		in.bound.Give(job.place, job.size)
	}
	return append(results, c.takeNotices()...)
}

// Take returns up to n heads, in their turn. It cuts off a peer that sent a forgery.
func (in *Inbox) Take(n int) []*Job { return in.TakeWhere(n, func(head.LogID) bool { return true }) }

// TakeWhere is Take, but leaves the heads of logs that have no room further on. It calls hasRoom
// with a lock held. With n of 1, hasRoom can count what was taken.
func (in *Inbox) TakeWhere(n int, hasRoom func(head.LogID) bool) (jobs []*Job) {
	for len(jobs) < n {
		in.mu.Lock()
		job, ok := in.line.PopWhere(hasRoom)
		in.mu.Unlock()
		if !ok {
			break
		}
		if time.Since(job.Came) > Patience || in.env.Bans.Banned(job.From) {
			job.Drop()
			continue
		}
		var err error
		if job.Head.IsZero() {
			job.Head, err = in.open(job.raw)
		}
		if err != nil {
			if job.Drop(); head.IsForged(err) {
				in.env.Log.Warn("cutting off a peer that forged", "peer", job.From, "err", err)
				in.env.Bans.Forged(job.From)
			}
			continue
		}
		job.raw, jobs = nil, append(jobs, job)
	}
	return jobs
}

func (in *Inbox) open(raw []byte) (head.Head, error) {
	logs, sum := in.env.Directory.Get().Logs(), sha256.Sum256(raw)
	in.opening.Lock()
	if in.openedUnder != logs || in.openedBytes > maxOpened {
		in.opened, in.openedBytes, in.openedUnder = map[[sha256.Size]byte]head.Head{}, 0, logs
	}
	opened := in.opened
	h, known := opened[sum]
	in.opening.Unlock()
	if known {
		return h, nil
	}
	h, err := logs.Open(raw)
	if err == nil {
		in.opening.Lock()
		opened[sum] = h
		in.openedBytes += len(raw)
		in.opening.Unlock()
	}
	return h, err
}

// Finish sends r back to the peer.
func (j *Job) Finish(r receipt.Receipt) {
	j.result.Receipt = &r
	j.Drop()
}

// Drop tells the peer that no receipt will come.
func (j *Job) Drop() {
	in := j.inbox
	if j.done != nil {
		defer j.done(*cmp.Or(j.result.Receipt, &receipt.Receipt{}), j.result.Receipt != nil)
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if j.done != nil {
		in.bound.Give(j.place, j.size)
		return
	}
	if r := j.result.Receipt; r != nil && r.Size() > jobOverhead {
		// Evidence is large, and the next hop may be lying.
		if in.bound.Take(j.place, r.Size()) {
			j.size += r.Size()
		} else {
			j.result.Receipt = nil
		}
	}
	if now := time.Now(); j.result.Receipt != nil && now.Sub(j.Came) < timely {
		in.health.of(j.From, now).timely++
	}
	c := in.callerOf(j.From)
	c.open, c.finished, j.ended = c.open-1, append(c.finished, j), true
	if len(c.finished) == 1 || c.open == 0 {
		c.wake()
	}
}

func (c *caller) wake() {
	close(c.changed)
	c.changed = make(chan struct{})
}
