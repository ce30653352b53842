package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/rig/scenario"
)

// repairTime separates random faults that destroy data. The promise covers two lost disks at once,
// so the network must be given time to replace the copies before the next two go.
const repairTime = 30 * time.Second

// slowestKbits is the least that a random slow link carries.
const slowestKbits = 32

// A Fault is a scenario's fault with its nodes chosen.
type Fault struct {
	Kind    string
	At, For time.Duration // For is Never if the fault is not undone
	Nodes   []*Node
	From    []*Node // the other end of the links
	Step    time.Duration
	Kbits   int
	InTurn  bool
}

// LosesData reports whether a kind of fault takes synced writes away.
func LosesData(kind string) bool {
	return kind == scenario.OldDisk || kind == scenario.EmptyDisk || kind == scenario.Damage
}

// OfLinks reports whether the fault cuts or slows links.
func (f Fault) OfLinks() bool { return scenario.OfLinks(f.Kind) }

// Blocks lists the callers that the fault keeps from reaching a node, or slows. In a one-way partition, From
// can still call Nodes.
func (f Fault) Blocks(callee *Node) []*Node {
	switch {
	case slices.Contains(f.From, callee):
		return f.Nodes
	case f.Kind != scenario.OneWay && slices.Contains(f.Nodes, callee):
		return f.From
	}
	return nil
}

func (f Fault) String() string {
	text := f.Kind + " " + abridge(f.Nodes)
	if f.OfLinks() {
		text += " from " + abridge(f.From)
	}
	if f.Step != 0 {
		text += fmt.Sprintf(" by %v", f.Step)
	}
	if f.Kbits != 0 {
		text += fmt.Sprintf(" to %d kbit/s", f.Kbits)
	}
	if f.InTurn {
		text += " in turn"
	}
	if f.For == Never {
		return text + " for good"
	}
	return fmt.Sprintf("%s for %v", text, f.For)
}

func abridge(nodes []*Node) string {
	const shown = 10
	if len(nodes) <= shown {
		return fmt.Sprint(Names(nodes))
	}
	return fmt.Sprintf("%v and %d more", Names(nodes[:3]), len(nodes)-3)
}

// AllFaults lists the timed faults, those that go in turn, and those aimed at acknowledgements.
func (p *Plan) AllFaults() []Fault {
	all := slices.Concat(p.Faults, p.Rolls)
	for _, fork := range p.Forks {
		all = append(all, fork.OnAck...)
	}
	return all
}

func (p *Plan) planFaults() error {
	for _, spec := range p.Scenario.Faults {
		f, err := p.resolveFault(spec)
		if err != nil {
			return fmt.Errorf("fault at %v: %w", spec.At, err)
		}
		switch {
		case !f.InTurn:
			p.Faults = append(p.Faults, f)
		case slices.ContainsFunc(f.Nodes, func(n *Node) bool { return n.Machine != p.Drivers[0] }):
			return fmt.Errorf("fault at %v: in_turn needs its nodes on the first driver's machine", spec.At)
		default:
			p.Rolls = append(p.Rolls, f)
		}
	}
	if p.Scenario.RandomFaults.MeanGap.Duration > 0 {
		p.drawFaults(p.Rand("faults"))
	}
	return nil
}

func (p *Plan) resolveFault(spec scenario.Fault) (f Fault, err error) {
	known, err := p.placesOf(spec.Of, spec.At.Duration)
	if err != nil {
		return f, err
	}
	f = Fault{Kind: spec.Kind, At: spec.At.Duration, For: spec.For.Duration, Step: spec.Step.Duration, Kbits: spec.Kbits, InTurn: spec.InTurn}
	if f.For == 0 {
		f.For = Never
	}
	if f.Nodes, err = p.selectNodes(spec.Nodes, known); err != nil || !f.OfLinks() {
		return f, err
	}
	other := p.Nodes
	if len(spec.From) > 0 {
		other, err = p.selectNodes(spec.From, known)
	}
	f.From = without(other, f.Nodes)
	return f, err
}

// drawFaults adds faults that overlap freely, and are all undone when the scenario's duration ends.
func (p *Plan) drawFaults(random *rand.Rand) {
	spec, end := p.Scenario.RandomFaults, p.Scenario.Duration.Duration
	kinds := spec.Kinds
	if len(kinds) == 0 {
		kinds = scenario.UsualKinds
	}
	between := func(low, high time.Duration) time.Duration {
		return (low + time.Duration(random.Int64N(int64(high-low)+1))).Round(time.Millisecond)
	}
	gap := func() time.Duration { return between(spec.MeanGap.Duration/2, spec.MeanGap.Duration*3/2) }
	repaired := Always
	for at := gap(); at < end-time.Second; at += gap() {
		f := Fault{Kind: kinds[random.IntN(len(kinds))], At: at, For: min(between(time.Second, spec.Longest.Duration), end-at)}
		if LosesData(f.Kind) {
			if at < repaired {
				continue
			}
			repaired = at + f.For + repairTime
		}
		if f.Kind == scenario.ClockStep {
			f.Step = between(-3*time.Hour, 3*time.Hour)
		}
		if f.Kind == scenario.SlowLink {
			f.Kbits = slowestKbits << random.IntN(6)
		}
		p.drawVictims(&f, random)
		p.Faults = append(p.Faults, f)
	}
}

// drawVictims often picks a relay with its first custodian, which is the pair that hurts most.
func (p *Plan) drawVictims(f *Fault, random *rand.Rand) {
	relay := p.Relays()[random.IntN(1+random.IntN(len(p.Relays())))]
	switch choice := random.IntN(4); {
	case choice == 0:
		f.Nodes = []*Node{p.Auditors()[random.IntN(len(p.Auditors()))]}
	case choice == 1:
		f.Nodes = []*Node{relay}
	case choice == 2 && f.OfLinks():
		f.Nodes = filter(p.Nodes, func(*Node) bool { return random.IntN(3) == 0 })
	default:
		f.Nodes = []*Node{relay, p.Custodians(relay)[0]}
	}
	if f.OfLinks() {
		f.From = without(p.Nodes, f.Nodes)
	}
}
