package mix

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/visitor"
)

// StepsPerTick is how often Step is called in one tick, so that a head's hops
// together take less than a tick.
const StepsPerTick = 4

var (
	errNotSender = errors.New("mix: this relay is not one of the sender's carriers")
	errNotRelay  = errors.New("mix: only relays may pass heads")
	errOverShare = errors.New("mix: the sender's share of the inbox is full")
	errBadLength = errors.New("mix: a head is empty or too long")

	errNotReferee       = errors.New("mix: this auditor is not one of the sender's referees")
	errTooManyReferrals = errors.New("mix: the sender's allowance of referrals is used up")
)

// Hooks connect the mix to its relay. They are called from one goroutine, with
// no lock held.
type Hooks struct {
	// Public reports whether a head is on this relay's feed.
	Public func(head.Head) bool
	// Done reports whether a head is settled or covered, and can be forgotten.
	Done func(head.Head) bool
	// Accept applies the budgets to a head that another relay sent.
	Accept func(sender string, h head.Head) bool
	// Publish puts a batch on the feed. It may leave heads out: they come again.
	Publish func(Batch)
	// Stuck, if set, reports whether a head may be a fork that the quotas keep off the feeds.
	Stuck func(head.Head) bool
}

// Core is one relay's mix, with no clock and no I/O. Step and SetView belong to
// one goroutine; the other methods may be called from any.
type Core struct {
	hooks Hooks

	mu        sync.Mutex
	view      View
	now       moment
	pool      pool
	inbox     inbox
	own       crowd
	pooled    pooledCrowd
	lastCrowd int64
	// Heads that came without a client wait for a second crowd, which counts
	// only while there are such heads.
	second      crowd
	secondStart moment // zero while it does not count
	lastAdd     moment

	// The rest belongs to Step.
	rand         *rand.Rand
	pace         pace
	schedule     schedule
	verified     verified
	referrals    referrals
	announce     bool // there was a crowd that the carriers have not heard of
	nextAnnounce int64
}

// NewCore returns an empty mix. Outside tests, seed must be secret and random.
func NewCore(view View, hooks Hooks, seed [32]byte) *Core {
	return &Core{
		hooks:     hooks,
		view:      view,
		pool:      pool{entries: make(map[head.ID]*entry), logBytes: make(map[head.LogID]int)},
		referrals: referrals{others: allowances{}},
		own:       newCrowd(),
		pooled:    pooledCrowd{need: view.Senders},
		rand:      rand.New(rand.NewChaCha8(seed)), //nolint:gosec // ChaCha8 is a cryptographic generator.
		verified:  make(verified),
	}
}

// SetView follows a change of the directory. If the senders or their threshold
// change, the pooled crowd starts again, so no change releases a head.
func (c *Core) SetView(view View) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if view.Senders != c.view.Senders || !slices.Equal(view.senders(), c.view.senders()) {
		c.pooled = pooledCrowd{need: view.Senders}
	}
	c.view = view
	clear(c.verified)
}

// HandIn counts a client that brought valid heads, and keeps the fresh ones.
// It reports false if the pool has no room for some; the client counts even then, since
// only a crowd can empty the pool.
func (c *Core) HandIn(addr netip.Addr, fresh []head.Head, settled int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if addr.IsValid() && len(fresh)+settled > 0 {
		who := visitor.Of(addr)
		c.own.add(who)
		if c.secondStart.order != 0 {
			c.second.add(who)
		}
	}
	if len(fresh) == 0 {
		return true
	}
	// Room is judged before any head goes in, so that it never depends on
	// whether one of them was pending.
	fitting := slices.DeleteFunc(slices.Clone(fresh), c.pool.fullFor)
	now := c.next()
	for _, h := range fitting {
		c.pool.add(h, now).byClient = true
	}
	return len(fitting) == len(fresh)
}

// Add keeps heads that came without a client. They wait for a crowd that starts
// after now. They were acknowledged, so they go in even if the pool is full.
func (c *Core) Add(heads []head.Head) {
	if len(heads) == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lastAdd = c.next()
	for _, h := range heads {
		c.pool.add(h, c.lastAdd)
	}
	if c.second.count == 0 {
		c.second, c.secondStart = newCrowd(), c.next()
	}
}

// Receive queues a part from another relay. Step verifies its heads later, so
// neither the answer nor its timing depends on what this relay holds.
func (c *Core) Receive(sender string, dealt bool, part Part) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if dealt {
		if !slices.Contains(c.view.senders(), sender) {
			return errNotSender
		}
		if part.Crowd {
			c.pooled.add(sender, c.next())
		}
	} else if !slices.Contains(c.view.Others, sender) {
		return errNotRelay
	}
	// Stuck heads first: they come again less often.
	if err := c.inbox.pushAll(delivery{sender: sender, stuck: true}, part.Stuck); err != nil {
		return err
	}
	return c.inbox.pushAll(delivery{sender: sender, dealt: dealt}, part.Heads)
}

// StepsSinceCrowd returns the age of the latest crowd, own or pooled, or of the
// core if there was none.
func (c *Core) StepsSinceCrowd() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.now.step - c.lastCrowd
}

func (c *Core) next() moment {
	c.now.order++
	return c.now
}
