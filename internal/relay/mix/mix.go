package mix

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/relay/backlog"
	"keelstone.example/treepollen/internal/relay/listed"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/flow/runner"
	"keelstone.example/treepollen/internal/shared/receipt"
	"keelstone.example/treepollen/internal/shared/round"
)

const (
	// sweepPerStep is how many heads without a crowd a step asks whether they are done.
	sweepPerStep = 128
	publicAtOnce = 256
)

// Hooks connect the mix to its relay. They are called from any goroutine, with no lock held.
type Hooks struct {
	// Done reports whether a head is settled or covered as a tag, and needs no receipt.
	Done func(head.Head) bool
	// Conflicts reports whether a tree is off this relay's branch.
	Conflicts func(head.LogID, head.Tree) bool
	// Nearing reports whether the mirror will be able to judge a head once it has grown.
	Nearing func(head.Head) bool
	// Upstream names the auditors in touch or, if there are none, relays that are nearer to one.
	Upstream func() (auditors, relays []string)
	// Waits reports whether a head within its grace should stay for another crowd.
	Waits func(head.Head) bool
	// Almanac, if set, lets the road end replays.
	Almanac runner.Almanac
	// Receipted is given the verified receipt of an offer made after the entry's crowd.
	// It is not called for a head that is done without one.
	Receipted func(Entry, receipt.Receipt)
}

// Entry is one head of one hand-in.
type Entry = backlog.Entry

// Mix keeps a relay's heads in its backlog until the Core frees them, and runs the relay's part of the road.
type Mix struct {
	env      host.Env
	hooks    Hooks
	core     *Core
	follower *round.Follower
	backlog  *backlog.Backlog
	young    *young
	road     *runner.Runner
	roads    atomic.Pointer[Roads]
	upstream atomic.Pointer[[]string]
	// hasAuditors is set if upstream names auditors, and not relays.
	hasAuditors atomic.Bool
	public      chan runner.Pending
	gauge       *gauge
	watch       watch
	// stirred is raised by a crowd, and by news of a round.
	stirred  clock.Signal
	handedIn prometheus.Counter
	receipts prometheus.Counter
	// arriving keeps the backlog in the order of the times that the core gives.
	arriving sync.Mutex
	followed *directory.Directory
}

// New returns a relay's mix, which takes room bytes of heads. It registers its peer methods and its metrics.
func New(env host.Env, room int, hooks Hooks) *Mix {
	memory := env.MemoryFor(host.Road)
	m := &Mix{env: env, hooks: hooks, core: NewCore(time.Now()), young: newYoung(memory / 16), public: make(chan runner.Pending, publicAtOnce)}
	m.backlog = backlog.Open(env.Store, kv.Key(kv.SpaceMix, []byte("backlog")), room, memory/4)
	m.backlog.Saver = backlog.NewSaver(env.Store, kv.Key(kv.SpaceMix, []byte("saved")), memory/8, env.Key, env.OldKey)
	m.follower = round.NewFollower(env, m.core, hooks.Upstream)
	m.stirred = m.follower.Heard
	m.follow(env.Directory.Get())
	m.upstream.Store(new([]string))
	m.road = runner.New(env, runner.Options{
		Memory: memory, Allow: m.allow, Route: m.route, Conflicts: m.conflicts, Backlog: m.next, Waiting: m.waiting, Closed: m.isCutOff,
		Almanac: hooks.Almanac,
	})
	m.backlog.Congested = m.road.Congested
	m.openWatch()
	m.registerMetrics()
	return m
}

var noClient netip.Addr

func (m *Mix) arrive(addr netip.Addr, keep func(client uint64, came time.Time)) {
	m.arriving.Lock()
	defer m.arriving.Unlock()
	came, changed := m.core.Visit(addr, time.Now())
	if keep(m.core.crowd.hashOf(addr), came); changed {
		m.stirred.Raise()
		m.follower.Changed.Raise()
	}
}

// HandIn counts a client that brought a valid head, even if it left no entries, and says which
// entries the backlog had room for. That never depends on whether a head is pending.
func (m *Mix) HandIn(addr netip.Addr, entries []Entry) (taken []bool) {
	m.handedIn.Add(float64(len(entries)))
	var ahead []head.Head
	for _, e := range entries {
		if m.hooks.Nearing(e.Head) {
			ahead = append(ahead, e.Head)
		}
	}
	m.arrive(addr, func(client uint64, came time.Time) {
		for _, h := range ahead {
			m.young.add(client, h)
		}
		taken = m.backlog.Add(client, entries, came)
	})
	return taken
}

// Demote is the backlog's, for entries that HandIn was given.
func (m *Mix) Demote(entries []Entry) { m.backlog.Demote(entries) }

// Add keeps heads that came without a client, if they are not in the backlog and fit.
func (m *Mix) Add(heads []head.Head) { m.add(heads, false) }

// Inherit is Add for a lapsed relay's heads. Several heirs have each, and most have had a receipt, so they count as bulk.
func (m *Mix) Inherit(heads []head.Head) { m.add(heads, true) }

func (m *Mix) add(heads []head.Head, inherited bool) {
	entries := make([]Entry, 0, len(heads))
	for _, h := range heads {
		if m.isListed(h) {
			entries = append(entries, Entry{Head: h, Urgent: m.conflicts(h), Inherited: inherited})
		}
	}
	m.arrive(noClient, func(_ uint64, came time.Time) { m.backlog.Adopt(entries, came) })
}

// isListed is false for a head whose key the keeper has removed. It must not be passed on, nor
// stand for a copy that a listed key signed. Custody keeps it in case the key comes back.
func (m *Mix) isListed(h head.Head) bool { return listed.In(m.env.Directory.Get().Carried(), h) }

func (m *Mix) rules() round.Rules { return round.RulesOf(m.env.Directory.Get()) }

func (m *Mix) isDone(h head.Head) bool { return !m.isListed(h) || m.hooks.Done(h) }

func (m *Mix) conflicts(h head.Head) bool { return m.hooks.Conflicts(h.LogID(), h.Tree()) }

// Has reports whether the backlog has a head, by its subject. No answer to a client may depend on it.
func (m *Mix) Has(subject head.ID) bool { return m.backlog.Has(subject) }

// HasFewSpares is the backlog's.
func (m *Mix) HasFewSpares(most int) bool { return m.backlog.HasFewSpares(most) }

// Bytes is the size of the heads that were taken, and have not ended.
func (m *Mix) Bytes() int { return m.backlog.Bytes() }

// Run mixes until ctx ends.
func (m *Mix) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer must.Wait(&running)
	for _, run := range []func(context.Context){m.keepWatch, m.follower.Run, m.road.Run, m.backlog.Saver.Run, m.restore} {
		running.Go(func() { run(ctx) })
	}
	for busy := true; m.awaitStep(ctx, busy); {
		busy = m.step(time.Now())
	}
}

// awaitStep passes over the steps within a second in which nothing can leave.
func (m *Mix) awaitStep(ctx context.Context, busy bool) bool {
	if rules := m.rules(); !busy {
		next := time.Now().Add(clock.UntilBeat(max(min(rules.Step*round.StepsPerTick, time.Second.Truncate(rules.Step)), rules.Step)))
		if clock.SleepOrWake(ctx, time.Until(next), m.stirred); time.Until(next) <= 0 {
			return ctx.Err() == nil
		}
	}
	return clock.Sleep(ctx, m.rules().Until(0))
}

func (m *Mix) step(now time.Time) (busy bool) {
	m.follow(m.env.Directory.Get())
	counts := m.backlog.Counts()
	m.gauge.note(counts, m.backlog.LongestInLine(now), m.lookUpstream(), now)
	m.hurryRefuted(counts.Queued > 0)
	m.arriving.Lock()
	cutoff, alone := m.core.Step(m.rules(), now)
	m.arriving.Unlock()
	if alone {
		m.follower.Changed.Raise()
	}
	m.backlog.Release(cutoff, now)
	if busy = m.backlog.Counts().Queued+len(m.public) > 0; busy {
		m.road.Wake()
	}
	m.sweep()
	return busy || m.isCutOff() || m.core.HasCrowd()
}

func (m *Mix) sweep() {
	var pacer clock.Pacer
	m.backlog.Sweep(sweepPerStep, func(h head.Head) bool {
		pacer.Pace()
		return m.isDone(h)
	})
}
