package run

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/rig/observe"
	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/scenario"
	"keelstone.example/treepollen/internal/simlog"
)

const (
	week = 7 * 24 * time.Hour
	// ackLag is when other machines strike, after a hand-in whose acknowledgement they cannot see.
	ackLag = 300 * time.Millisecond
	// mirrored is an age at which nodes have polled a head.
	mirrored  = 5 * time.Second
	maxVisits = 20
)

// A forgery is a fork's branch and its victim's head. Every machine arrives at the same.
type forgery struct {
	branch *simlog.Branch
	victim simlog.Head
}

func (m *machine) forge(f plan.Fork) forgery {
	sim, at, random := m.logs[f.Log], m.zero.Add(f.At), m.Plan.Rand("shape of "+f.Name)
	size := sim.SizeAt(at)
	few := func(of int64) int64 { return 1 + random.Int64N(max(1, min(of/4, max(20, int64(5*f.Log.Growth))))) }
	forkedAt := func(common, size int64) forgery {
		branch := sim.Fork(f.Name, common)
		return forgery{branch, branch.SignAt(size, at)}
	}
	switch f.Shape {
	case scenario.Larger:
		return forkedAt(sim.SizeAt(at.Add(-mirrored))-few(size), size+few(size))
	case scenario.Rewritten:
		branch := sim.Rewrite(f.Name, size/2).Lead(1)
		return forgery{branch, branch.HeadAt(at)}
	case scenario.Split:
		common := sim.SizeAt(at.Add(-f.Log.SignEvery.Duration))
		return forkedAt(common, max(size, common+1))
	case scenario.Smaller:
		size -= few(size)
	case scenario.Dark:
		size = sim.SizeAt(at.Add(-mirrored)) - 1
	case scenario.Old:
		at = at.Add(-2*week - time.Duration(random.Int64N(int64(10*week))))
		size = max(size/8, sim.SizeAt(at)) - few(size/8)
	}
	// The branches part before the public head that nodes already have, so that the victim's head
	// is the second of the two to arrive.
	return forkedAt(min(size, sim.SizeAt(m.zero.Add(f.At-mirrored)))-few(size), size)
}

func (m *machine) startForks(c *crew) {
	for _, f := range m.Plan.Forks {
		if f.Log.Machine == m.Machine && plan.ChangesLog(f.Shape) {
			c.start(func(ctx context.Context) { m.changeLog(ctx, f) })
		}
		if f.Machine == m.Machine && time.Until(m.zero.Add(f.At)) > -time.Second {
			c.start(func(ctx context.Context) { m.playVictim(ctx, c, f) })
		} else {
			for _, fault := range f.OnAck {
				c.start(func(ctx context.Context) { m.fleet.Strike(ctx, fault, m.zero.Add(f.At+ackLag)) })
			}
		}
	}
}

func (m *machine) changeLog(ctx context.Context, f plan.Fork) {
	sim, at := m.logs[f.Log], f.At
	if f.Shape == scenario.Split {
		at -= f.Log.SignEvery.Duration
	}
	branch, side := m.forge(f).branch, m.sourceAddresses(ctx, f.Side)
	switch {
	case !m.until(ctx, at):
	case f.Shape == scenario.Dark:
		sim.Set(simlog.Dark)
	default:
		sim.Show(branch, side...)
	}
}

// sourceAddresses lists the addresses from which a log sees these nodes call.
func (m *machine) sourceAddresses(ctx context.Context, nodes []*plan.Node) (addresses []string) {
	for _, n := range nodes {
		if n.DialFrom.IsValid() {
			addresses = append(addresses, n.DialFrom.String())
			continue
		}
		found, err := net.DefaultResolver.LookupHost(ctx, m.Plan.Machines[n.Machine].Host)
		if err != nil {
			m.Log.Error("a node is left out of its side of a split", "node", n.Name, "err", err)
		}
		addresses = append(addresses, found...)
	}
	return addresses
}

func (m *machine) playVictim(ctx context.Context, c *crew, f plan.Fork) {
	if !m.until(ctx, f.At-time.Second) {
		return
	}
	forged := m.forge(f)
	if !m.until(ctx, f.At) {
		return
	}
	lastPublic := m.logs[f.Log].SizeAt(m.zero.Add(m.Plan.Scenario.Duration.Duration))
	m.records[0].Fork(record.Fork{
		Name: f.Name, Shape: f.Shape, Victim: m.records[0].Ref(forged.victim.Note), Common: forged.branch.Common(),
		Unprovable: f.Shape == scenario.Larger && lastPublic < forged.victim.Size || f.Log.Withholds(),
		Served:     f.Shape == scenario.Rewritten || f.Shape == scenario.Split,
		AheadUntil: m.aheadUntil(f, forged.victim.Size),
	})
	m.handInOnce(ctx, f, forged.victim.Note)
	now := time.Now()
	for _, fault := range f.OnAck {
		c.start(func(ctx context.Context) { m.fleet.Strike(ctx, fault, now) })
		c.start(func(ctx context.Context) { m.recordFault(ctx, fault, now) })
	}
}

// aheadUntil returns the second at which the public tree reaches the size of a larger victim's head.
func (m *machine) aheadUntil(f plan.Fork, size int64) (at time.Time) {
	if f.Shape != scenario.Larger {
		return at
	}
	for at = m.zero.Add(f.At); m.logs[f.Log].SizeAt(at) < size && at.Before(m.end().Add(Linger)); {
		at = at.Add(time.Second)
	}
	return at
}

// handInOnce stops at the first answer, whatever it is. Only a relay that is down sends the victim
// on to the next, and only a fault that awaits an acknowledgement makes it insist on one.
func (m *machine) handInOnce(ctx context.Context, f plan.Fork, head []byte) {
	random, relay, honest := m.Plan.Rand("victim of "+f.Name), f.Relay, m.Plan.HonestRelays()
	victim := m.clients.Someone(random)
	for range maxVisits {
		status := m.clients.Once(relay, victim, head)
		if status == http.StatusOK || status != 0 && len(f.OnAck) == 0 || !clock.Sleep(ctx, 50*time.Millisecond) {
			return
		}
		if len(f.OnAck) == 0 {
			relay = honest[random.IntN(len(honest))]
		}
	}
	m.Log.Error("a victim gave up", "fork", f.Name)
}

// watchForks tells the observer of each victim's head, whichever machine hands it in.
func (m *machine) watchForks(ctx context.Context, observer *observe.Observer) {
	forks := slices.Clone(m.Plan.Forks)
	slices.SortFunc(forks, func(a, b plan.Fork) int { return cmp.Compare(a.At, b.At) })
	for _, f := range forks {
		if !m.until(ctx, f.At) {
			return
		}
		observer.Watch(m.forge(f).victim.Note)
	}
}
