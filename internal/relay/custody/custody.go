// Package custody makes a relay's pending heads durable on other relays without
// showing the heads to them.
//
// Keeping a parcel needs one honest relay, and keeping it secret needs many. So
// parcels go to a few relays, and the shares of their key to more.
//
// As an owner a relay gathers the heads of the last moment into a padded
// parcel, encrypts that under the epoch's key, and gives it to its custodians. Once
// an epoch it shares a new key among its key holders, seals the heads that are
// still unsafe into new parcels, and only then frees the old parcels and keys.
// Shares and parcels carry the renewals of its lease, which say what is freed.
//
// As a custodian or key holder it keeps parcels and shares until their owner frees
// them by name, and answers each lease with the names of all that it holds. So an
// owner that has lost its disk learns what it forgot.
//
// When an owner has been silent for a whole lease, its key holders give out their
// shares. Each custodian is the heir of its own copies: it opens them, and becomes
// the owner of their heads. So it needs no other relay's word to delete one.
package custody

import (
	"context"
	"errors"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/shared/directory"
)

// The reasons why Seal fails. Each means that the client should retry.
var (
	ErrTooFewCopies = errors.New("custody: too few copies could be made")
	ErrFull         = errors.New("custody: too many heads are waiting")
)

var (
	errNotRunning = errors.New("custody: not running")
	errNotRelay   = errors.New("custody: only a relay may ask, and for no more than one owner has")
)

// Hooks connect custody to the rest of a relay. They are called concurrently,
// and only once Run has begun.
type Hooks struct {
	// Safe reports whether a head is settled, has a receipt or is covered as a
	// tag, and so may be freed.
	Safe func(head.Head) bool
	// Unsettled, unless nil, leaves out of an estate the heads that pages make safe. It may read the disk.
	Unsettled func([]head.Head) []head.Head
	// Adopt makes heads pending here: they were recovered, or inherited from a
	// dead relay. It may take only some, for each epoch it is given again all
	// that are still unsafe and older than an epoch. Those that a crowded heir
	// leaves with their custodians come again more seldom.
	Adopt func(heads []head.Head, inherited bool)
	// Fate, unless nil, says by a head's subject whether the mix has it, and whether it has had its
	// receipt. Custody then need not keep a long backlog in memory.
	Fate func(subject head.ID) (mixed, receipted bool)
	// Queued, unless nil, is the size of the heads that wait for a road that works.
	Queued func() int
	// HasWayOut, unless nil, reports whether a head could now leave for the auditors. It must not depend on
	// whether one is pending, nor call custody.
	HasWayOut func() bool
	// Dummy, unless nil, is called with every other dummy parcel, to make the calls that a hand-in can bring beside its parcel.
	Dummy func()
	// CaughtUp, unless nil, is closed once the relay has the network's directory, and not just its disk's.
	CaughtUp <-chan struct{}
}

// Custody is one relay's part in custody.
type Custody struct {
	owner *owner
	vault *vault
	heir  *heir
}

// New starts answering as a custodian at once, so that relays which start
// together do not wait for each other.
func New(env host.Env, hooks Hooks) *Custody {
	shelf := openShelf(env.Store)
	c := &Custody{owner: newOwner(env, shelf, hooks)}
	c.heir = newHeir(c.owner)
	c.vault = newVault(env, shelf, c.heir)
	AnswerProbes(env)
	Remind.Handle(env.Mux, func(ctx context.Context, from string, request RemindRequest) (RemindReply, error) {
		reply, err := c.owner.serveRemind(ctx, from, request)
		c.vault.noteStart(from, request.Up)
		reply.Mending = reply.Mending || c.vault.isSpreading(request.Up)
		return reply, err
	})
	c.registerMetrics(env.Metrics)
	return c
}

// Run recovers this relay's parcels, and then works until ctx ends.
func (c *Custody) Run(ctx context.Context) {
	var running sync.WaitGroup
	running.Go(func() { c.owner.run(ctx) })
	running.Go(func() { c.vault.run(ctx) })
	running.Go(func() { c.vault.watchForWalls(ctx) })
	running.Go(func() { c.vault.greet(ctx, c.owner.hooks.CaughtUp) })
	running.Wait()
}

// Ready is closed once the relay has read its disk and asked its custodians for
// the rest. Recovery from slow or absent custodians goes on afterwards.
func (c *Custody) Ready() <-chan struct{} { return c.owner.ready }

// Seal returns nil once heads are synced here and at enough custodians. It does
// the same work whether or not they were sealed before.
func (c *Custody) Seal(ctx context.Context, heads []head.Head) error {
	return c.owner.groups.seal(ctx, heads)
}

// Room is about how many bytes of heads can be in custody before Seal refuses,
// once their padding is allowed for.
func (c *Custody) Room() int { return int(diskShare(c.owner.env) / 2 * 3 / 4) }

// Admits reports whether a log may add a head. Its heads may stay for good, so it must leave room for
// other logs, and for its own urgent heads. Dormant heads count as every log's own, or each log that is unlisted
// would take most of what is left. Beside them, a log still gets a small part of that.
func (c *Custody) Admits(log head.LogID, urgent bool) bool {
	const smallPart = 64
	limit, times := diskShare(c.owner.env)/2, int64(4)
	if urgent {
		times = 8
	}
	c.owner.mu.Lock()
	defer c.owner.mu.Unlock()
	own, allowed := c.owner.byLog[logSumOf(log)], times*(limit-c.owner.bytes)
	return own+c.owner.dormant <= allowed || own*smallPart <= allowed
}

// Epoch is how long a head that is safe may go on taking room. Under load it is less.
func (c *Custody) Epoch() time.Duration { return paceOf(c.owner.env).epoch }

// ShortOfCopies reports whether the last epoch found too few custodians. Every
// epoch seals a parcel, so this does not show whether a head is pending.
func (c *Custody) ShortOfCopies() bool { return c.owner.isShort() }

func (o *owner) isShort() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.short
}

// Backlog says how many heads still wait for their checks. With many, parcels are fewer and larger.
func (c *Custody) Backlog(heads int) { c.owner.groups.backlog.Store(int64(heads)) }

const (
	// sealTimeout bounds the making of a parcel's copies, unless custodians usually take long.
	sealTimeout = 1500 * time.Millisecond
	// A hand-in then waits for less than its client does, and an epoch for less than a silent connection lasts.
	longestSeal, longestReseal = 4 * time.Second, 9 * time.Second
	// callTimeout bounds the calls for which no client waits.
	callTimeout = 5 * time.Second
	// maxParcels bounds how many parcels and shares one owner may have at one custodian.
	maxParcels = 16384
	// maxTransfer is about how many bytes of parcels go in one message.
	maxTransfer = 512 << 10
)

// pace holds the intervals that follow from the lease.
type pace struct {
	lease time.Duration
	leave time.Duration // The lease of a relay that has stopped cleanly.
	epoch time.Duration // Between resealings.
	dummy time.Duration // The mean time between empty parcels.
	step  time.Duration // The least time between two rounds of anything.
}

func paceOf(env host.Env) pace {
	lease := env.Directory.Get().Timing().Lease
	return pace{
		lease: lease,
		leave: max(lease, min(10*lease, 2*time.Minute)),
		// An epoch is two renewals. It costs syncs at every custodian, so a short lease shortens it less.
		epoch: 2 * max(lease/12, min(lease/3, 5*time.Second)),
		dummy: max(lease, min(3*lease, time.Minute)),
		step:  min(max(lease/60, 10*time.Millisecond), time.Second),
	}
}

// renewal is the time between two calls that renew a lease.
func (p pace) renewal() time.Duration { return p.epoch / 2 }

// diskShare is the most that one owner may store at this custodian. The owners
// that normally use it get half of its disk budget between them.
func diskShare(env host.Env) int64 {
	return max(env.Budget()/int64(2*max(sizesOf(env.Directory.Get()).Custodians, 4)), 8*maxContents)
}

func namesOf(nodes []directory.Node) (list []string) {
	for _, node := range nodes {
		list = append(list, node.Name)
	}
	return list
}

func setOf(names []Name) map[Name]bool {
	set := make(map[Name]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}

func relayNamed(d *directory.Directory, name string) (directory.Node, bool) {
	node, ok := d.Node(name)
	return node, ok && node.Role == directory.Relay
}

// recent is a set that remembers at least the last maxParcels names added.
type recent struct{ young, old map[Name]bool }

func (r *recent) has(name Name) bool { return r.young[name] || r.old[name] }

func (r *recent) add(name Name) {
	if r.young == nil || len(r.young) >= maxParcels {
		r.young, r.old = map[Name]bool{}, r.young
	}
	r.young[name] = true
}
