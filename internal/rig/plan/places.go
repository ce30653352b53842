package plan

import (
	"fmt"
	"time"

	"keelstone.example/treepollen/internal/relay/custody"
	"keelstone.example/treepollen/internal/shared/directory"
)

// places name relays by what they are to one of them. A scenario that uses them keeps its aim
// whatever the seed, and however the directory orders its relays.
type places map[string][]*Node

// placesAround names an owner "relay", and the others "custodian-1" and "key-holder-1" and up, in
// the order in which it asks them.
func (p *Plan) placesAround(owner *Node, at time.Duration) places {
	d, known := p.DirectoryAt(at), places{"relay": {owner}}
	for place, entries := range map[string][]directory.Node{
		"custodian":  custody.Custodians(d, owner.Name),
		"key-holder": custody.KeyHolders(d, owner.Name),
	} {
		for i, entry := range entries {
			n, _ := p.node(entry.Name) // the directory was made from the plan
			known[fmt.Sprintf("%s-%d", place, i+1)] = []*Node{n}
			known[place+"s"] = append(known[place+"s"], n)
		}
	}
	return known
}

// placesOf returns no places if no owner is named.
func (p *Plan) placesOf(owner string, at time.Duration) (places, error) {
	if owner == "" {
		return nil, nil
	}
	n, err := p.node(owner)
	if err != nil || n.Role != directory.Relay {
		return nil, fmt.Errorf("of: there is no relay %q", owner)
	}
	return p.placesAround(n, at), nil
}

// Custodians lists the relays that a relay asks first to keep its parcels.
func (p *Plan) Custodians(relay *Node) []*Node { return p.placesAround(relay, 0)["custodians"] }
