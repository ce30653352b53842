// Package round tells all relays to release their heads at the same moment.
//
// A relay that holds a crowd says so. When more relays say so than can be liars, one auditor,
// the gatherer, closes a round, and every relay releases what came before it. So the time at
// which a head comes out says nothing of its relay, and a true crowd leaves in each batch. Only
// where rounds have stopped does less do: a true crowd that left after the head came.
//
//	relay ── ask ──▶ (upstream relays) ──▶ its auditor ──▶ the gatherer
//
// The gatherer is the first auditor on the ring that answers. It keeps nothing on disk, and
// nobody has to agree on it: each side of a partition has its own. Times travel as durations,
// so wrong clocks release nothing.
package round

import (
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	// StepsPerTick is how often in a tick heads move on.
	StepsPerTick = 4
	// A round needs two more crowds than there may be liars. Each more makes every round longer.
	relaysPerLiar = 20
	// largeNetwork is the size from which a crowd waits long for a round. Smaller networks,
	// which are mostly trials, get speed in place of that protection.
	largeNetwork = 40
	// A large network's lull is a tick for each relay, since more relays need more clients for a
	// round. It outlasts a night's round, and leaves a cut-off crowd time within the ten minutes.
	minLullTicks, maxLullTicks = 180, 360
	maxLull                    = 6 * time.Minute
	maxStep                    = 5 * time.Second
)

// Rules are what follows from a directory for its rounds.
type Rules struct {
	// Need is how many relays must have a crowd.
	Need int
	// Lull is how long after a round the network counts as having rounds. Until then, no lesser
	// crowd releases anything.
	Lull time.Duration
	// Step is the beat of the mix.
	Step time.Duration
}

// RulesOf returns a network's rules. The relays of a site count as one. Those that are leaving still report crowds, and may lie.
func RulesOf(d *directory.Directory) Rules {
	staying, leaving := d.CountSites()
	relays, tick := staying+leaving, d.Timing().Tick
	rules := Rules{Need: 2, Lull: time.Duration(relays) * tick / 2, Step: min(max(tick/StepsPerTick, time.Millisecond), maxStep)}
	switch {
	case relays >= largeNetwork:
		rules.Need = relays/relaysPerLiar + 2
	case relays == directory.MinRelays && len(d.Relays()) == staying:
		rules.Need = 1 // So small a network bears no liar anyway.
	}
	// A liar keeps a URL for each of its relays, so sites must not lower the need. But half of the sites must be enough.
	if all := len(d.Relays()) + len(d.Leavers(directory.Relay)); all >= largeNetwork {
		rules.Need = max(rules.Need, min(all/relaysPerLiar+2, staying/2))
		rules.Lull = time.Duration(min(max(all, minLullTicks), maxLullTicks)) * tick
	}
	// Clients go only to those that stay, and the others cannot leave without a round.
	rules.Need, rules.Lull = min(rules.Need, staying), min(rules.Lull, maxLull)
	return rules
}

// takesCrowdOf is false for a leaver if so few relays stay that the liars among the leavers could make a round.
func takesCrowdOf(d *directory.Directory, relay string) bool {
	staying, _ := d.CountSites()
	return !d.IsLeaving(d.Site(relay)) || RulesOf(d).Need < staying
}

// Until is the time until the next moment that lies a given part of the way through a step.
// Steps follow the wall clock: a relay with a beat of its own could be recognised by it.
func (r Rules) Until(part float64) time.Duration {
	return clock.UntilPhase(r.Step, time.Duration(part*float64(r.Step)))
}

// Report is what a relay says of its clients since the latest round.
type Report struct {
	// Round is the latest round that the relay knows.
	Round uint64 `cbor:",omitzero"`
	// Crowd is set if it has had a crowd since then.
	Crowd bool `cbor:",omitzero"`
	// Spread is set if that crowd came from many networks.
	Spread bool `cbor:",omitzero"`
	// Until is when the crowd left its relay, or until when the relay promises to hold it. It
	// is by the gatherer's clock, so a report that is kept back frees no later head.
	Until time.Duration `cbor:",omitzero"`
}

// News is the gatherer's answer to a report.
type News struct {
	// Round names the latest round. Names are random, and have no order.
	Round uint64 `cbor:",omitzero"`
	// Frees is false until a gatherer has closed its first round.
	Frees bool `cbor:",omitzero"`
	// Cutoff is the moment before which heads are free, counted from when the report arrived.
	// A relay counts from when it sent the report, so delay can only free less.
	Cutoff time.Duration `cbor:",omitzero"`
	// Clock is the time since the gatherer began. Delay can only make a relay read it too early.
	Clock time.Duration `cbor:",omitzero"`
}

// Lot is a round's name, which tells all relays the same carriers. Nobody knows it before the round's heads have come.
// Zero stands for no round, and any carrier.
type Lot uint64
