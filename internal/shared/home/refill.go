package home

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// A deposit belongs in the Safes of the first live relays at its spot. So a Safe watches its
// neighbours. One that dies before it on the ring leaves it another arc. One that dies after it
// may have stood in for it.

// Probe is a method that every running relay answers.
type Probe = peer.Method[struct{}, struct{}]

const (
	// A neighbour is dead once it has missed so many probes in a row.
	deadAfter = 2
	// refillPause bounds how long a loss that no probe saw goes unmended.
	refillPause = 6 * time.Hour
)

// stayFilled refills the Safe after each start, new directory and death of a neighbour.
func (s *Safe) stayFilled(ctx context.Context) {
	var filledUnder *directory.Directory
	var filledAt time.Time
	missed := map[string]int{}
	for clock.Sleep(ctx, safePause/2+rand.N(safePause/2)) {
		if !s.Restored() { // The homes' heads could take the room of the neighbours'.
			continue
		}
		d := s.env.Directory.Get()
		var arcs int
		var died bool
		if arcs, missed, died = s.watch(ctx, d, missed); died || time.Since(filledAt) > refillPause {
			filledUnder = nil
		}
		if d != filledUnder && s.refill(ctx, d, arcs, s.hasRoom) {
			filledUnder, filledAt = d, time.Now()
		}
	}
}

// watch probes the neighbours on both sides, and counts the arcs that are now this relay's.
func (s *Safe) watch(ctx context.Context, d *directory.Directory, before map[string]int) (arcs int, missed map[string]int, died bool) {
	missed = map[string]int{}
	isDead := func(name string) bool {
		if _, probed := missed[name]; !probed {
			call, cancel := context.WithTimeout(ctx, callLimit)
			defer cancel()
			missed[name] = 0
			if _, err := s.probe.Call(call, s.env.Net, name, struct{}{}); err != nil {
				missed[name] = before[name] + 1
			}
			died = died || missed[name] == deadAfter
		}
		return missed[name] >= deadAfter
	}
	// reach counts the relays that come before the first one with whom this relay shares no deposit.
	reach := func(ring []directory.Node) (count int) {
		for live := 0; count < min(len(ring), maxWalk-1); count++ {
			if !isDead(ring[count].Name) {
				if live++; live == safesFor(d) {
					break
				}
			}
		}
		return count
	}
	ring := slices.Clone(d.After(s.env.Self, directory.Relay))
	reach(ring)
	slices.Reverse(ring)
	arcs = 1 + reach(ring)
	return arcs, missed, died
}

// refill fetches the deposits of this relay's arc and of those before it, and reports whether it got all.
func (s *Safe) refill(ctx context.Context, d *directory.Directory, arcs int, fits roomRule) bool {
	relays, auditors := len(d.Relays()), len(d.Auditors())
	if auditors == 0 {
		return false
	}
	self, all := slices.IndexFunc(d.Relays(), func(n directory.Node) bool { return n.Name == s.env.Self }), true
	for back := 0; back < arcs && self >= 0; back++ {
		own := (self + relays - back) % relays
		first, last := arcStart(own, relays), lastSpot(own, relays)
		for arc := arcOf(first, auditors); arc <= arcOf(last, auditors); arc++ {
			rest := spanOf(max(first, arcStart(arc, auditors)), min(last, lastSpot(arc, auditors)))
			for rest.From != nil {
				page, _, ok := askHomes(ctx, s, d, arc, unproven, rest)
				_, _ = s.take(page.Heads, fits) // One whose key is unlisted comes with a later directory.
				if rest.From, all = page.Next, all && ok; len(page.Next) > 0 && !clock.Sleep(ctx, pagePause) {
					return false
				}
			}
		}
	}
	return all
}

func spanOf(first, last Spot) span {
	if last+1 == 0 {
		return span{From: kv.Uint(first)}
	}
	return span{From: kv.Uint(first), To: kv.Uint(last + 1)}
}

func lastSpot(arc, arcs int) Spot {
	if arc+1 == arcs {
		return ^Spot(0)
	}
	return arcStart(arc+1, arcs) - 1
}
