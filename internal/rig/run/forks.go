package run

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/procs"
	"keelstone.example/treepollen/internal/rig/observe"
	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/scenario"
	"keelstone.example/treepollen/internal/rig/simlog"
)

const (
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
	rival  []byte // the honest head that another client hands in, if one does
}

func (m *machine) forge(f plan.Fork) forgery {
	sim, at, random := m.logs[f.Log], m.zero.Add(f.At), m.Plan.Rand("shape of "+f.Name)
	for age := f.Age; age > 0; age /= 2 { // a young log's oldest forks are less old
		if then := at.Add(-age); sim.SizeAt(then) >= sim.SizeAt(at)/100 {
			at = then
			break
		}
	}
	size := sim.SizeAt(at)
	few := func(of int64) int64 { return 1 + random.Int64N(max(1, min(of/4, max(20, int64(5*f.Log.Growth))))) }
	forkedAt := func(common, size int64) forgery {
		branch := sim.Fork(f.Name, common)
		return forgery{branch: branch, victim: branch.SignAt(size, at)}
	}
	switch f.Shape {
	case scenario.Larger:
		return forkedAt(sim.SizeAt(at.Add(-mirrored))-few(size), size+few(size))
	case scenario.Rewritten:
		branch := sim.Rewrite(f.Name, size/2).Lead(1)
		return forgery{branch: branch, victim: branch.HeadAt(at)}
	case scenario.Split:
		common := sim.SizeAt(at.Add(-f.Log.SignEvery.Duration))
		return forkedAt(common, max(size, common+1))
	case scenario.Smaller, scenario.Old:
		size -= few(size)
	case scenario.Dark:
		size = sim.SizeAt(at.Add(-mirrored)) - 1
	case scenario.Rival:
		honest := sim.HeadAt(at.Add(-f.At - mirrored)) // signed before its client comes
		forged := forkedAt(honest.Size-few(honest.Size), honest.Size)
		forged.rival = honest.Note
		return forged
	}
	// The branches part before the public head that nodes already have, so that the victim's head
	// is the second of the two to arrive.
	return forkedAt(min(size, sim.SizeAt(m.zero.Add(f.At-mirrored)))-few(size), size)
}

func (m *machine) startLogChanges(c *crew) {
	for _, f := range m.Plan.Forks {
		if f.Log.Machine == m.Machine && plan.ChangesLog(f.Shape) && m.servesLogs() {
			c.start(func(ctx context.Context) { m.changeLog(ctx, f) })
		}
	}
}

func (m *machine) startForks(c *crew) {
	for _, f := range m.Plan.Forks {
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

// sourceAddresses lists the names and addresses by which a log knows these nodes.
func (m *machine) sourceAddresses(ctx context.Context, nodes []*plan.Node) (addresses []string) {
	for _, n := range nodes {
		if addresses = append(addresses, n.Name); n.DialFrom.IsValid() {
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
	if f.Shape == scenario.Rival && m.until(ctx, 0) {
		m.handInRival(ctx, f)
	}
	if !m.until(ctx, f.At-time.Second) {
		return
	}
	forged := m.forge(f)
	if !m.until(ctx, f.At) || f.OnceReady && !m.awaitAllReady(ctx) {
		return
	}
	lastPublic := m.logs[f.Log].SizeAt(m.zero.Add(m.Plan.Scenario.Duration.Duration))
	m.records[0].Fork(record.Fork{
		Name: f.Name, Shape: f.Shape, Age: f.Age, Victim: m.records[0].Ref(forged.victim.Note), Public: m.records[0].Ref(forged.rival), Common: forged.branch.Common(),
		Unprovable: f.Shape == scenario.Larger && lastPublic < forged.victim.Size || f.Log.Withholds() && f.Shape != scenario.Rival,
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

func (m *machine) awaitAllReady(ctx context.Context) bool {
	for _, n := range m.Plan.Nodes {
		if n.Malicious == nil && n.Covers(time.Since(m.zero), 0) && procs.WaitReady(ctx, n.URL) != nil {
			m.Log.Error("a victim waited in vain", "for", n.Name)
			return false
		}
	}
	m.Log.Info("all nodes are ready", "at", time.Since(m.zero).Round(time.Millisecond))
	return true
}

// handInRival has another client hand the honest head to another relay, until that acknowledges it.
func (m *machine) handInRival(ctx context.Context, f plan.Fork) {
	random, honest, note := m.Plan.Rand("rival of "+f.Name), m.Plan.HonestRelays(), m.forge(f).rival
	for range maxVisits {
		if m.clients.Once(honest[random.IntN(len(honest))], m.clients.Someone(random), note) == http.StatusOK || !clock.Sleep(ctx, 50*time.Millisecond) {
			return
		}
	}
}

// aheadUntil returns the second at which the public tree reaches the size of a larger victim's head.
func (m *machine) aheadUntil(f plan.Fork, size int64) (at time.Time) {
	if f.Shape != scenario.Larger {
		return at
	}
	for at = m.zero.Add(f.At); m.logs[f.Log].SizeAt(at) < size && at.Before(m.end().Add(Linger(m.Plan))); {
		at = at.Add(time.Second)
	}
	return at
}

// handInOnce stops at the first answer, whatever it is. Only a relay that is down sends the victim
// on to the next, and only a fault that awaits an acknowledgement makes it insist on one.
func (m *machine) handInOnce(ctx context.Context, f plan.Fork, head []byte) {
	random, relay, honest := m.Plan.Rand("victim of "+f.Name), f.Relay, m.Plan.HonestRelays()
	victim := m.clients.Someone(random)
	if f.FromFlooder {
		victim = m.flooder(0)
	}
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
	for _, f := range forks {
		if f.Shape == scenario.Rival {
			observer.Watch(m.forge(f).rival)
		}
	}
	slices.SortFunc(forks, func(a, b plan.Fork) int { return cmp.Compare(a.At, b.At) })
	for _, f := range forks {
		if !m.until(ctx, f.At-time.Second) {
			return
		}
		observer.Watch(m.forge(f).victim.Note)
	}
}
