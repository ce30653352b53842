package plan

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/rig/scenario"
	"keelstone.example/treepollen/internal/shared/directory"
)

// minForkable is the smallest log that has room for every shape of fork.
const minForkable = 64

// A Fork is one conflicting head, and where and when its victim hands it in.
type Fork struct {
	Name        string
	Shape       string
	At          time.Duration
	Age         time.Duration // of the victim's head
	Log         *Log
	Relay       *Node
	Side        []*Node // the nodes that a split log shows the fork
	OnAck       []Fault
	OnceReady   bool
	FromFlooder bool
	// Machine plays the victim. For faults at the acknowledgement it is the relay's own, so that
	// no message has to travel between the answer and the blow.
	Machine int
}

// Tags is a stream of tags. Relay is nil if they go to all honest relays in turn.
type Tags struct {
	scenario.Tags
	Of    *Log
	Relay *Node
}

// Flood is a scenario's flood with its log and nodes chosen.
type Flood struct {
	scenario.Flood
	Of      *Log
	Targets []*Node
}

// ChangesLog reports whether a shape of fork alters what its log serves.
func ChangesLog(shape string) bool {
	return shape == scenario.Rewritten || shape == scenario.Split || shape == scenario.Dark
}

// HonestRelays lists the honest relays that the directory has all through the run.
func (p *Plan) HonestRelays() []*Node {
	return filter(p.Relays(), func(n *Node) bool { return n.Malicious == nil && n.Permanent() })
}

func (p *Plan) planTags() error {
	for _, t := range p.Scenario.Tags {
		log, err := p.log(t.Log)
		if err != nil {
			return fmt.Errorf("tags.log: %w", err)
		}
		relay, err := p.namedRelay(t.Relay)
		if err != nil {
			return fmt.Errorf("tags.relay: %w", err)
		}
		log.Dedicated = true
		p.Tags = append(p.Tags, Tags{t, log, relay})
	}
	return nil
}

func (p *Plan) planFloods() error {
	for _, spec := range p.Scenario.Floods {
		log, err := p.log(spec.Log)
		if err != nil {
			return fmt.Errorf("flood.log: %w", err)
		}
		targets, err := p.selectNodes(spec.Nodes, nil)
		if err != nil {
			return fmt.Errorf("flood.nodes: %w", err)
		}
		for _, n := range targets {
			if (n.Role == directory.Auditor) != (spec.Kind == scenario.Witness) {
				return fmt.Errorf("flood.nodes: %s takes no flood of the kind %q", n.Name, spec.Kind)
			}
		}
		log.Dedicated = log.Dedicated || spec.Kind != scenario.Replay
		p.Floods = append(p.Floods, Flood{spec, log, targets})
	}
	return nil
}

// namedRelay returns nil if the choice is left to the plan.
func (p *Plan) namedRelay(name string) (relay *Node, err error) {
	if len(p.HonestRelays()) == 0 {
		return nil, errors.New("no honest relay stays for the whole run")
	}
	if !isSpread(name) {
		if relay, err = p.node(name); err == nil && relay.Role != directory.Relay {
			err = fmt.Errorf("%s is not a relay", name)
		}
	}
	return relay, err
}

func isSpread(name string) bool { return cmp.Or(name, scenario.Spread) == scenario.Spread }

func (p *Plan) planForks() error {
	if err := p.dedicateLogs(); err != nil {
		return err
	}
	for _, series := range p.Scenario.Forks {
		for i := range max(1, series.Count) {
			f, err := p.planFork(series, i)
			if err != nil {
				return fmt.Errorf("fork at %v: %w", series.At, err)
			}
			p.Forks = append(p.Forks, f)
		}
	}
	return nil
}

func (p *Plan) dedicateLogs() error {
	changed := map[*Log]bool{}
	for _, series := range p.Scenario.Forks {
		if !slices.ContainsFunc(series.Shapes, ChangesLog) {
			continue
		}
		log, err := p.log(series.Log)
		if err != nil || series.Count > 1 || changed[log] {
			return fmt.Errorf("a fork of shape %q changes what its log serves, so it needs count 1 and a log of its own", series.Shapes)
		}
		log.Dedicated, changed[log] = true, true
	}
	return nil
}

func (p *Plan) planFork(series scenario.Fork, i int) (f Fork, err error) {
	serial := len(p.Forks)
	f = Fork{
		Name:        fmt.Sprintf("fork-%d", serial+1),
		Shape:       series.Shapes[i%len(series.Shapes)],
		At:          series.At.Duration + time.Duration(i)*series.Every.Duration,
		OnceReady:   series.OnceReady,
		FromFlooder: series.FromFlooder,
		Machine:     p.Drivers[serial%len(p.Drivers)],
	}
	if f.OnceReady && len(p.Machines) > 1 {
		return f, errors.New("once_ready needs a run on one machine")
	}
	f.Age = cmp.Or(series.Age.Duration, p.ageOf(f.Shape, serial))
	if f.Log, err = p.forkedLog(series.Log, f.Name); err != nil {
		return f, err
	}
	if f.Relay, err = p.namedRelay(series.Relay); err != nil {
		return f, err
	}
	if f.Relay == nil {
		f.Relay = p.spreadRelay(i, max(1, series.Count), len(series.Shapes))
	}
	if f.Side, err = p.selectNodes(series.Side, nil); err != nil {
		return f, err
	}
	for _, spec := range series.OnAck {
		spec.At.Duration, spec.Of = f.At, cmp.Or(spec.Of, f.Relay.Name)
		fault, err := p.resolveFault(spec)
		if err != nil {
			return f, err
		}
		f.OnAck, f.Machine = append(f.OnAck, fault), f.Relay.Machine
	}
	return f, nil
}

// ageOf steps through the ages that clients' heads have by the golden ratio, so that any few forks
// of one shape lie far apart. The other shapes are of the present by their nature.
func (p *Plan) ageOf(shape string, serial int) time.Duration {
	_, share := math.Modf(p.Rand("ages").Float64() + float64(serial)*math.Phi)
	switch shape {
	case scenario.SameSize, scenario.Smaller, scenario.Rival:
		return scenario.AgeAt(scenario.Youngest, share)
	case scenario.Old:
		return scenario.AgeAt(14*24*time.Hour, share)
	}
	return 0
}

func (p *Plan) forkedLog(name, fork string) (*Log, error) {
	if !isSpread(name) {
		log, err := p.log(name)
		if err == nil && log.Size < minForkable {
			err = fmt.Errorf("%s is too small to fork: it needs %d entries", name, minForkable)
		}
		return log, err
	}
	ordinary := filter(p.Logs, func(l *Log) bool { return !l.Dedicated })
	if len(ordinary) == 0 {
		return nil, errors.New("every log has a job of its own; name one")
	}
	return ordinary[p.Rand(fork).IntN(len(ordinary))], nil
}

// spreadRelay walks a series of forks from the quietest relay to the busiest. One round of shapes
// steps evenly through the ranks, which are mostly quiet, and the next evenly through their
// logarithms, which reaches the few busy ones.
func (p *Plan) spreadRelay(i, count, shapes int) *Node {
	relays := p.HonestRelays()
	quietness := 1 - float64(i)/float64(max(1, count-1))
	if i/shapes%2 == 0 {
		return relays[int(quietness*float64(len(relays)-1))]
	}
	return relays[int(math.Pow(float64(len(relays)), quietness))-1]
}
