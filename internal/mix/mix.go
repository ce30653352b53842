package mix

import (
	"context"
	"crypto/rand"
	"net/netip"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/peer"
)

const callTimeout = 3 * time.Second

// Mix runs a Core on the directory's tick and the peer network.
type Mix struct {
	env  host.Env
	core *Core
	// pacer belongs to Run.
	pacer clock.Pacer
}

// New returns a relay's mix, and registers its peer methods and its metric.
func New(env host.Env, hooks Hooks) *Mix {
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // It never fails.
	m, done := &Mix{env: env}, hooks.Done
	// A step asks this about every head that it handles.
	hooks.Done = func(h head.Head) bool {
		m.pacer.Pace()
		return done(h)
	}
	m.core = NewCore(ViewOf(env.Directory.Get(), env.Self), hooks, seed)
	Deal.Handle(env.Mux, func(_ context.Context, from string, part Part) (Receipt, error) {
		return Receipt{}, m.core.Receive(from, true, part)
	})
	Pass.Handle(env.Mux, func(_ context.Context, from string, part Part) (Receipt, error) {
		return Receipt{}, m.core.Receive(from, false, part)
	})
	env.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "treepollen_mix_seconds_since_crowd",
		Help: "Seconds since this relay's latest crowd, own or pooled. Heads wait until the next.",
	}, func() float64 { return float64(m.core.StepsSinceCrowd()) * stepOf(env.Directory.Get()).Seconds() }))
	return m
}

// HandIn counts a client that brought valid heads, and keeps the fresh ones.
// It reports false if the pool is full.
func (m *Mix) HandIn(client netip.Addr, fresh []head.Head, settled int) bool {
	return m.core.HandIn(client, fresh, settled)
}

// Add keeps heads that came without a client, until a crowd that starts after now.
func (m *Mix) Add(heads []head.Head) { m.core.Add(heads) }

// Run steps the mix until ctx ends.
func (m *Mix) Run(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	dir := m.env.Directory.Get()
	m.core.SetView(ViewOf(dir, m.env.Self))
	timer := time.NewTimer(m.untilStep())
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		}
		if current := m.env.Directory.Get(); current != dir {
			dir = current
			m.core.SetView(ViewOf(dir, m.env.Self))
		}
		m.pacer = clock.Pacer{}
		out := m.core.Step()
		for _, name := range out.Forgers {
			m.env.Bans.Forged(name)
		}
		for _, message := range out.Messages {
			calls.Go(func() { m.send(ctx, message) })
		}
		if len(out.Referral.Heads) > 0 {
			calls.Go(func() { m.sendReferral(ctx, out.Referral) })
		}
		timer.Reset(m.untilStep())
	}
}

func stepOf(d *directory.Directory) time.Duration {
	return max(d.Timing().Tick/StepsPerTick, time.Millisecond)
}

// untilStep aligns steps to the wall clock. A relay with a phase of its own
// could be recognised by the times at which its heads come out.
func (m *Mix) untilStep() time.Duration {
	step := stepOf(m.env.Directory.Get())
	return step - time.Duration(clock.Now().UnixNano())%step
}

// send ignores failure: a receipt would prove nothing either. The core offers a
// head again until the feeds show it.
func (m *Mix) send(ctx context.Context, message Message) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if message.Dealt {
		_, _ = Deal.Call(ctx, m.env.Net, message.To, message.Part)
	} else {
		_, _ = Pass.Call(peer.Brief(ctx), m.env.Net, message.To, message.Part)
	}
}
