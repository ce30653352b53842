package directory

import (
	"slices"

	"keelstone.example/treepollen/internal/shared/placement"
)

// placedByName is the placement of an edition that writes none down. Every node and the keeper
// work it out alone, so it follows from the names and the salt, and must never change.
func placedByName(salt string, nodes []Node) Placement {
	p := Placement{salt: salt, places: make(placement.Places, len(nodes)), byName: true}
	for _, node := range nodes {
		p.places[node.Name] = p.seatOf(node.Name).place
	}
	spec := Spec{Nodes: nodes}
	auditors, relays := newRing(p, spec.withRole(Auditor)).all(), newRing(p, spec.withRole(Relay)).all()
	p.shards = map[Role]*placement.Table{Auditor: byArcs(auditors, copies(Auditor, len(auditors))), Relay: byArcs(relays, copies(Relay, len(relays)))}
	if len(auditors) < copies(Auditor, len(auditors)) { // The first relays made up for the missing auditors.
		for _, spare := range relays[:min(len(relays), copies(Relay, len(relays))-len(auditors))] {
			for shard := range p.shards[Relay] {
				addPrevious(&p.shards[Relay][shard], spare.Name)
			}
		}
	}
	return p
}

// byArcs gives a shard to the nodes that follow its middle, on a circle that they divide evenly. Stores of
// such editions went by a head's exact spot, so the nodes that follow any other part of it are previous holders.
func byArcs(ring []Node, copies int) *placement.Table {
	var table placement.Table
	n := len(ring)
	for shard := range table {
		holders := &table[shard]
		for i := range min(copies, n) {
			holders.Present = append(holders.Present, ring[((2*shard+1)*n/(2*placement.Shards)+i)%n].Name)
		}
		for i := shard * n / placement.Shards; n > 0 && i < ((shard+1)*n-1)/placement.Shards+copies; i++ {
			addPrevious(holders, ring[i%n].Name)
		}
	}
	return &table
}

func addPrevious(holders *placement.Holders, name string) {
	if !slices.Contains(holders.Present, name) && !slices.Contains(holders.Previous, name) {
		holders.Previous = append(holders.Previous, name)
	}
}
