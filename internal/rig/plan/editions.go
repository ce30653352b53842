package plan

import (
	"crypto/ed25519"
	"fmt"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/directory"
)

// An Edition is a directory and the moment at which the keeper issues it.
type Edition struct {
	At        time.Duration
	Directory *directory.Directory
}

// DirectoryAt returns the newest directory at a moment.
func (p *Plan) DirectoryAt(at time.Duration) *directory.Directory {
	issued := filter(p.Editions, func(e Edition) bool { return e.At <= at })
	return issued[len(issued)-1].Directory
}

// LastEdition is the one with which the run ends.
func (p *Plan) LastEdition() Edition { return p.Editions[len(p.Editions)-1] }

func (p *Plan) signEditions() error {
	moments := []time.Duration{Always}
	for _, c := range p.Scenario.Changes {
		at := c.At.Duration
		moments = append(moments, at)
		if err := p.editTenures(c.Add, func(t *Tenure) { t.Joins = at }); err != nil {
			return fmt.Errorf("change.add: %w", err)
		}
		if err := p.editTenures(c.Remove, func(t *Tenure) { t.Leaves = at }); err != nil {
			return fmt.Errorf("change.remove: %w", err)
		}
		if err := p.editNodes(c.Leave, func(n *Node) { n.Retires = at }); err != nil {
			return fmt.Errorf("change.leave: %w", err)
		}
		if err := p.editNodes(c.Rekey, func(n *Node) { n.Rekeys = at; _, n.NewKey = p.key("new " + n.Name) }); err != nil {
			return fmt.Errorf("change.rekey: %w", err)
		}
	}
	public, private := p.key("keeper")
	p.Keeper = public
	for i, at := range moments {
		d, err := directory.Sign(p.specAt(at, uint64(i+1)), private)
		if err == nil && i > 0 {
			err = directory.CheckStep(p.LastEdition().Directory, d)
		}
		if err != nil {
			return fmt.Errorf("directory %d: %w", i+1, err)
		}
		p.Editions = append(p.Editions, Edition{at, d})
	}
	return nil
}

func (p *Plan) editTenures(patterns []string, edit func(*Tenure)) error {
	for _, pattern := range patterns {
		if l, err := p.log(pattern); err == nil {
			edit(&l.Tenure)
			l.Dedicated = true
			continue
		}
		if err := p.editNodes([]string{pattern}, func(n *Node) { edit(&n.Tenure) }); err != nil {
			return fmt.Errorf("%w, nor a log of that name", err)
		}
	}
	return nil
}

func (p *Plan) editNodes(patterns []string, edit func(*Node)) error {
	nodes, err := p.selectNodes(patterns, nil)
	for _, n := range nodes {
		edit(n)
	}
	return err
}

// entryAt is the node as the edition of a moment lists it.
func (n *Node) entryAt(at time.Duration) directory.Node {
	entry := n.Node
	if entry.Leaving = at >= n.Retires; at >= n.Rekeys {
		entry.Key = ed25519.PublicKey(n.NewKey[ed25519.SeedSize:])
	}
	if at == n.Rekeys {
		entry.OldKey = n.Key
	}
	return entry
}

func (p *Plan) specAt(at time.Duration, serial uint64) directory.Spec {
	network := p.Scenario.Network
	spec := directory.Spec{Serial: serial, Predictable: true, Timing: directory.Timing{
		Lease: network.Lease.Duration, Grace: network.Grace.Duration,
		Window: network.Window.Duration, Withholding: network.Withholding.Duration,
	}}
	if len(p.Editions) > 0 {
		spec.Placement = p.Editions[len(p.Editions)-1].Directory.Spec().Placement
	}
	for _, n := range p.Nodes {
		if n.Covers(at, 0) {
			spec.Nodes = append(spec.Nodes, n.entryAt(at))
		}
	}
	for _, l := range p.Logs {
		if l.Covers(at, 0) {
			sim := p.Simulate(l, time.Unix(0, 0))
			spec.Logs = append(spec.Logs, head.LogConfig{Origin: l.Origin, Key: sim.Key(), URL: l.URL, API: sim.API(), HeadsPerHour: l.HeadsPerHour})
		}
	}
	return spec
}
