package round

import (
	"context"
	"crypto/ed25519"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
)

// tryAnother is how long a relay stays with an auditor that has no round for it. That one may be cut
// off from the gatherer, and count too few relays of its own.
const tryAnother = 10 * time.Second

// answerLife outlasts a few draws of the way up, of which a liar may win some.
const answerLife = 15 * time.Second

// Crowds is what a Follower needs of its relay's mix.
type Crowds interface {
	Report(now time.Time) Report
	// Hear is given the answer to a report that was sent at the given time, and has come now.
	Hear(news News, report Report, sent, now time.Time)
}

// Follower is a relay's part: it reports crowds, brings news of rounds, and does both for
// relays that reach no auditor.
type Follower struct {
	// Changed is to be raised when the report has changed. Heard is raised with the news of each round.
	Changed, Heard clock.Signal

	env      host.Env
	crowds   Crowds
	upstream func() (auditors, relays []string)
	serial   atomic.Uint64
	// failures moves the follower on to its next upstream node.
	failures atomic.Uint64
	// relayed is when an auditor last answered this relay through others.
	relayed atomic.Pointer[time.Time]
}

// NewFollower returns the Follower of env's relay.
func NewFollower(env host.Env, crowds Crowds, upstream func() (auditors, relays []string)) *Follower {
	f := &Follower{Changed: clock.NewSignal(), Heard: clock.NewSignal(), env: env, crowds: crowds, upstream: upstream}
	f.serial.Store(uint64(clock.Now().UnixNano()))
	gate, carried := newGate(env), new(atomic.Int64)
	Method.Handle(env.Mux, func(ctx context.Context, from string, q Question) (Answer, error) {
		return gate.pass(ctx, from, q, func() (Answer, error) {
			defer carried.Add(-1)
			if carried.Add(1) > maxCarried {
				return Answer{}, errBusy
			}
			return f.send(ctx, q)
		})
	})
	return f
}

// Run keeps one question waiting for news, and sends another whenever the report changes.
func (f *Follower) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer must.Wait(&wg)
	wg.Go(func() {
		for f.Changed.Wait(ctx, time.Hour) {
			f.ask(ctx, false)
		}
	})
	for moved := time.Now(); ctx.Err() == nil; {
		began := time.Now()
		if f.ask(ctx, true) {
			moved = time.Now()
			continue
		}
		if time.Since(moved) >= tryAnother {
			moved = time.Now()
			f.failures.Add(1)
		}
		clock.Sleep(ctx, maxHold/8-time.Since(began))
	}
}

// ask reports whether it learned of a round.
func (f *Follower) ask(ctx context.Context, wait bool) bool {
	sent := time.Now()
	q := Question{Relay: f.env.Self, Serial: f.serial.Add(1), Report: f.crowds.Report(sent), Wait: wait}
	a, err := f.send(ctx, q)
	if err != nil {
		return false
	}
	f.crowds.Hear(a.News, q.Report, sent, time.Now())
	if a.News.Round == q.Report.Round {
		return false
	}
	f.Heard.Raise()
	return true
}

// send hands q upstream, and returns the answer if it is an auditor's.
func (f *Follower) send(ctx context.Context, q Question) (Answer, error) {
	names, relays := f.upstream()
	direct := len(names) > 0
	if !direct {
		names = relays
	}
	if len(names) == 0 {
		return Answer{}, errNoWay
	}
	own := q.Relay == f.env.Self
	if own && !direct {
		q.Signature = ed25519.Sign(f.env.Key, q.message())
	}
	failures := f.failures.Load()
	ctx, cancel := context.WithTimeout(ctx, maxHold+slack)
	defer cancel()
	a, err := Method.Call(ctx, f.env.Net, names[failures%uint64(len(names))], q)
	if err == nil && !direct && !signedBy(f.env.Directory.Get(), a.Auditor, directory.Auditor, a.message(q), a.Signature) {
		err = errSignature
	}
	if err != nil && own {
		f.failures.CompareAndSwap(failures, failures+1)
	}
	if err == nil && own && !direct {
		now := time.Now()
		f.relayed.Store(&now)
	}
	return a, err
}

// ReachesAuditor reports whether one is in touch, or has lately signed an answer that other relays
// brought. A route alone shows nothing, since any relay can claim one.
func (f *Follower) ReachesAuditor() bool {
	auditors, relays := f.upstream()
	at := f.relayed.Load()
	return len(auditors) > 0 || len(relays) > 0 && at != nil && time.Since(*at) < answerLife
}
