package mix

import (
	"context"
	"crypto/rand"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/relay/listed"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/hop"
	"keelstone.example/treepollen/internal/shared/receipt"
	"keelstone.example/treepollen/internal/shared/round"
)

const (
	// Probe asks whether a relay answers.
	Probe      peer.Method[struct{}, struct{}] = "mix.probe"
	probeLimit                                 = 2 * time.Second
)

// Hooks connect the mix to its relay. They are called from any goroutine, with no lock held.
type Hooks struct {
	// Done reports whether a head is settled or covered as a tag, and needs no receipt.
	Done func(head.Head) bool
	// Conflicts reports whether a tree is off this relay's branch.
	Conflicts func(head.LogID, head.Tree) bool
	// Upstream names the auditors in touch or, if there are none, relays that are nearer to one.
	Upstream func() (auditors, relays []string)
	// Receipted is told of each head of this relay that has a verified receipt.
	Receipted func(head.Head, receipt.Receipt)
}

// Mix runs a Core on the directory's beat and the peer network, and carries other relays' heads.
type Mix struct {
	env        host.Env
	hooks      Hooks
	core       *Core
	follower   *round.Follower
	roads      atomic.Pointer[Roads]
	verifier   receipt.Verifier
	freshness  receipt.Freshness
	deal, pass *hop.Sender
	carrier    *stage
	exit       *exit
	watch      watch
	calls      sync.WaitGroup
	// doubted has the roads that are to be replaced at the next step.
	doubting sync.Mutex
	doubted  []road
	// pacer belongs to the goroutine that steps the core.
	pacer clock.Pacer
}

// New returns a relay's mix, and registers its peer methods and its metrics.
func New(env host.Env, hooks Hooks) *Mix {
	env.Net = loopback{env.Net, env.Self, env.Mux}
	m := &Mix{env: env, hooks: hooks, deal: hop.NewSender(env, hop.Deal), pass: hop.NewSender(env, hop.Pass)}
	m.core = NewCore(func(h head.Head) bool {
		m.pacer.Pace()
		return !m.isListed(h) || hooks.Done(h)
	}, time.Now())
	m.follower = round.NewFollower(env, m.core, hooks.Upstream)
	m.carrier, m.exit = newStage(m, hop.Deal), newExit(m)
	m.follow(env.Directory.Get())
	Probe.Handle(env.Mux, func(context.Context, string, struct{}) (struct{}, error) { return struct{}{}, nil })
	m.openWatch()
	return m
}

// HandIn counts a client that brought a valid head, even if it left no entries, and says which
// entries the pool had room for. That never depends on whether a head is pending.
func (m *Mix) HandIn(client netip.Addr, entries []Entry) (taken []bool) {
	taken, filled := m.core.HandIn(client, entries, time.Now())
	if filled {
		m.follower.Changed.Raise()
	}
	return taken
}

// Add keeps heads that came without a client, if they are not in the pool and fit.
func (m *Mix) Add(heads []head.Head) {
	entries := make([]Entry, 0, len(heads))
	for _, h := range heads {
		if m.isListed(h) {
			entries = append(entries, Entry{Head: h, Urgent: m.hooks.Conflicts(h.LogID(), h.Tree())})
		}
	}
	m.core.Add(entries, time.Now())
}

// isListed is false for a head whose key the keeper has removed. It must not be passed on, nor
// stand for a copy that a listed key signed. Custody keeps it in case the key comes back.
func (m *Mix) isListed(h head.Head) bool { return listed.In(m.env.Directory.Get().Logs(), h) }

func (m *Mix) rules() round.Rules { return round.RulesOf(m.env.Directory.Get()) }

// Run mixes until ctx ends.
func (m *Mix) Run(ctx context.Context) {
	defer m.calls.Wait()
	m.calls.Go(func() { m.keepWatch(ctx) })
	m.calls.Go(func() { m.follower.Run(ctx) })
	m.calls.Go(func() { m.carrier.run(ctx, CarryAt, m.carry) })
	m.calls.Go(func() { m.exit.run(ctx, ExitAt, m.exit.handOver) })
	for clock.Sleep(ctx, m.rules().Until(0)) {
		m.follow(m.env.Directory.Get())
		m.pacer = clock.Pacer{}
		flights, alone := m.core.Step(m.rules(), time.Now())
		if alone {
			m.follower.Changed.Raise()
		}
		m.offer(ctx, flights)
		for _, name := range m.roads.Load().Probes(time.Now()) {
			m.calls.Go(func() { m.probe(ctx, name) })
		}
	}
}

// follow lays new roads if the relays have changed.
func (m *Mix) follow(d *directory.Directory) {
	same := func(node directory.Node, name string) bool { return node.Name == name }
	if old := m.roads.Load(); old != nil && slices.EqualFunc(d.Relays(), old.relays, same) {
		return
	}
	var names []string
	for _, node := range d.Relays() {
		names = append(names, node.Name)
	}
	if !slices.Contains(names, m.env.Self) { // It has been removed, and has yet to stop.
		names = append(names, m.env.Self)
	}
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // It never fails.
	roads := NewRoads(names, slices.Index(names, m.env.Self), MaxColumns, seed)
	m.roads.Store(roads)
	m.core.SetCarriers(roads.Columns())
}

// offer sends this relay's own heads, each by roads of its own.
func (m *Mix) offer(ctx context.Context, flights []*Flight) {
	roads, parts, sender := m.roads.Load(), map[string][]hop.Item{}, m.deal
	if roads.OneRow() {
		sender = m.pass
	}
	take := func(f *Flight, avoid string) string {
		way := road{f, roads.Carrier(avoid)}
		if !m.isListed(f.Head) {
			m.settle(way, receipt.Receipt{}, false)
			return avoid
		}
		parts[way.carrier] = append(parts[way.carrier], hop.Item{
			Head: f.Head, Urgent: f.Urgent,
			Done:    func(r receipt.Receipt, ok bool) { m.settle(way, r, ok) },
			Noticed: func(notice receipt.Receipt) { m.notice(f, notice) },
		})
		return way.carrier
	}
	m.doubting.Lock()
	doubted := m.doubted
	m.doubted = nil
	m.doubting.Unlock()
	for _, old := range doubted {
		take(old.flight, old.carrier)
	}
	for _, f := range flights {
		to := ""
		for range f.Roads {
			to = take(f, to)
		}
	}
	m.sendAll(ctx, sender, parts)
}

type road struct {
	flight  *Flight
	carrier string
}

// settle ends one road of a flight. A bad receipt bans nobody: honest hops pass it on unread.
func (m *Mix) settle(way road, r receipt.Receipt, ok bool) {
	f := way.flight
	if !ok || !m.verifier.Verify(m.env.Directory.Get(), f.Head, r) {
		m.freshness.Missed(f.subject)
		m.core.Lost(f)
		return
	}
	switch m.freshness.Judge(f.subject, r, clock.Now()) {
	case receipt.Fresh:
		if m.core.Receipted(f, r, time.Now()) {
			m.hooks.Receipted(f.Head, r)
		}
	case receipt.Stale:
		m.core.Lost(f)
	case receipt.Doubtful:
		m.doubting.Lock()
		defer m.doubting.Unlock()
		m.doubted = append(m.doubted, way)
	}
}

func (m *Mix) notice(f *Flight, notice receipt.Receipt) {
	m.core.Noticed(f, time.Now(), func() bool {
		m.pacer.Pace()
		return m.verifier.VerifyID(m.env.Directory.Get(), hop.NoticeID(f.Head.Bytes()), notice)
	})
}

// carry passes other relays' heads to their exits.
func (m *Mix) carry(ctx context.Context, items []hop.Item) {
	roads, parts := m.roads.Load(), map[string][]hop.Item{}
	for _, item := range items {
		to := roads.Exit()
		parts[to] = append(parts[to], item)
	}
	m.sendAll(ctx, m.pass, parts)
}

func (m *Mix) sendAll(ctx context.Context, sender *hop.Sender, parts map[string][]hop.Item) {
	for to, items := range parts {
		m.calls.Go(func() {
			err := send(ctx, sender, to, items)
			m.roads.Load().Heard(to, err == nil, time.Now())
		})
	}
}

func (m *Mix) probe(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(peer.Brief(ctx), probeLimit)
	defer cancel()
	_, err := Probe.Call(ctx, m.env.Net, name, struct{}{})
	m.roads.Load().Heard(name, err == nil, time.Now())
}

// loopback lets a relay be a hop of its own heads in just the way that any other is.
type loopback struct {
	peer.Network
	self string
	mux  *peer.Mux
}

func (l loopback) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	if to == l.self {
		return peer.Exchange(ctx, l.mux, to, method, request)
	}
	return l.Network.Call(ctx, to, method, request)
}
