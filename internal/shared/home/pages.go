package home

import (
	"slices"

	"keelstone.example/treepollen/internal/shared/directory"
)

// Relays chooses who keeps something that is no record, by the rules for records.
type Relays struct{ layout *layout }

// RelaysOf returns those of one edition.
func RelaysOf(d *directory.Directory) Relays { return Relays{newLayout(d, "")} }

// Suffice reports whether three of some holders are honest, and no zone or operator has all the honest ones.
func (r Relays) Suffice(spot Spot, holders []string) bool {
	return len(holders) >= r.layout.relaysFor(0) && r.layout.exposure(holders, r.layout.Shards(directory.Relay)[spot.Shard()].Present) == nil
}

// Next names the first usable relays that would suffice with those that there are.
func (r Relays) Next(spot Spot, holders []string, usable func(name string) bool) []string {
	return r.layout.more(spot.Shard(), directory.Relay, holders, r.layout.relaysFor(0), usable)
}

// Around names all that may have been chosen, under this edition or the last.
func (r Relays) Around(spot Spot) []string {
	return append(slices.Collect(walk(r.layout.Directory, spot.Shard(), directory.Relay)), r.layout.Shards(directory.Relay)[spot.Shard()].Previous...)
}
