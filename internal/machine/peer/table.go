package peer

import (
	"context"
	"errors"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
)

// State is what a node makes of a peer.
type State int

const (
	// Well is a peer whose last call worked, or that has had none.
	Well State = iota
	// Slow is one whose last call was late or failed. Work goes to others, and nothing is repaired.
	Slow
	// Gone is one that has also been silent for GoneAfter.
	Gone
)

const (
	// GoneAfter outlasts a restart.
	GoneAfter = 5 * time.Second
	// slowLimit outlasts a spell of overload. A peer that fails every call for so long is gone, whatever else it sends.
	slowLimit = 3 * time.Minute
	// A tick that comes late, since this node was paused or starved, counts as longestTick.
	tick, longestTick = time.Second, 1250 * time.Millisecond
)

// Table says of each peer whether it is well, slow or gone. The zero value is ready, and needs Run.
//
// Callers report what became of their calls. The Network reports all that comes over this node's own
// connections, so a reply that nobody waits for any more is still a sign of life.
// Only the time in which this node ran counts against a peer.
type Table struct {
	mu       sync.Mutex
	awake    time.Duration // Until tickedAt.
	tickedAt time.Time
	peers    map[string]*standing
}

// standing has times of the Table's own clock.
type standing struct {
	heardAt, failingSince, silentSince time.Duration
	// silent is set if a call has failed, and nothing has come since.
	failing, silent bool
}

// Run keeps the Table's clock until ctx ends.
func (t *Table) Run(ctx context.Context) {
	for running := true; running; running = clock.AwaitBeat(ctx, tick) {
		t.mu.Lock()
		t.awake, t.tickedAt = t.now(), time.Now()
		t.mu.Unlock()
	}
}

// now needs t.mu.
func (t *Table) now() time.Duration { return t.awake + min(time.Since(t.tickedAt), longestTick) }

func (t *Table) update(name string, change func(p *standing, now time.Duration)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.peers == nil {
		t.peers = map[string]*standing{}
	}
	if t.peers[name] == nil {
		t.peers[name] = new(standing)
	}
	change(t.peers[name], t.now())
}

// Heard is for a Network.
func (t *Table) Heard(name string) {
	t.update(name, func(p *standing, now time.Duration) { p.heardAt, p.silent = now, false })
}

// Late makes a peer slow until a call to it works.
func (t *Table) Late(name string) { t.update(name, (*standing).fail) }

func (p *standing) fail(now time.Duration) {
	if !p.failing {
		p.failing, p.failingSince = true, now
	}
}

// Ask begins a call, and returns the function that takes its outcome. Whoever reports a failure keeps asking.
func (t *Table) Ask(name string) (done func(error)) {
	t.mu.Lock()
	asked := t.now()
	t.mu.Unlock()
	return func(err error) {
		t.update(name, func(p *standing, now time.Duration) {
			switch {
			case err == nil:
				*p = standing{heardAt: now}
			case errors.Is(err, context.Canceled): // The caller gave up.
			case errors.Is(err, ErrRefused), p.silent:
				p.fail(now)
			case IsTimeout(err):
				p.fail(now)
				p.silent, p.silentSince = true, max(asked, p.heardAt)
			default:
				p.fail(now)
				p.silent, p.silentSince = true, now
			}
		})
	}
}

// IsTimeout reports whether a call failed only for want of time.
func IsTimeout(err error) bool {
	var timeout interface{ Timeout() bool }
	return errors.Is(err, errTooManyCalls) || errors.As(err, &timeout) && timeout.Timeout()
}

// State is the peer's present one.
func (t *Table) State(name string) State {
	state, _ := t.look(name)
	return state
}

// Silence is for how long a failing peer has given no sign of life, or zero. A costly repair waits for more than GoneAfter.
func (t *Table) Silence(name string) time.Duration {
	_, silence := t.look(name)
	return silence
}

func (t *Table) look(name string) (state State, silence time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p, now := t.peers[name], t.now()
	switch {
	case p == nil || !p.failing:
		return Well, 0
	case now-p.failingSince >= slowLimit:
		silence = now - p.failingSince
	case p.silent:
		silence = now - p.silentSince
	}
	if silence >= GoneAfter {
		return Gone, silence
	}
	return Slow, silence
}
